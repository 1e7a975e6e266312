import {CallError} from './http.js';

/**
 * Reads a token, without checking its signature.
 * @param {string} token
 * @returns {{call: string, sub: string, iat: number, exp?: number, long_link?: boolean, direct?: boolean, long_delay_ms?: number, party_name?: string, may_send?: string[], no_picture?: boolean, telephone?: boolean}}
 */
export function claimsOf(token) {
  try {
    const json = Uint8Array.from(atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/')), c => c.charCodeAt(0));
    const claims = JSON.parse(new TextDecoder().decode(json));
    if (typeof claims.call == 'string' && typeof claims.sub == 'string') return claims;
  } catch { /* it is not three parts of base64, or not JSON */ }
  throw new CallError('token_malformed', 'the token is not one for joining a call');
}
