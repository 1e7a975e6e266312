import {CallError} from './http.js';

/** Reads a token, without checking its signature. */
export function claimsOf(token) {
  try {
    const json = Uint8Array.from(atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/')), c => c.charCodeAt(0));
    const claims = JSON.parse(new TextDecoder().decode(json));
    if (typeof claims.call == 'string' && typeof claims.sub == 'string') return claims;
  } catch {}
  throw new CallError('token_malformed', 'the token is not one for joining a call');
}
