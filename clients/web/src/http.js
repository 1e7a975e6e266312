// @ts-nocheck
// Requests to a coordinator, whose API is in docs/openapi.yaml.

/** An error that a person can be told about: reason is a fixed name, listed in index.d.ts. */
export class CallError extends Error {
  constructor(reason, message = reason) {
    super(message);
    this.name = 'CallError';
    this.reason = reason;
  }
}

/** Resolves to {text, stored, bare}, where bare is a 204 from the network, or to a refusal's {status, reason, message, final, hint, comeBack}. With no answer, status is 0, and foreign says that some other server has that address. */
export async function request(method, url, token, body, how) {
  let foreign = false;
  try {
    const response = await fetch(url, {method, body, ...how, headers: {Authorization: `Bearer ${token}`}});
    const {ok, status} = response, text = await response.text();
    foreign = ok ? response.headers.get('Content-Type')?.startsWith('text/html') : status == 404 || status == 405;
    if (ok && !foreign) return {text, stored: response.headers.get('Harborline-Stored'), bare: status == 204 && response.type == 'cors'};
    const {reason, message, retry_after_ms: hint = 0, come_back_ms: comeBack} = JSON.parse(text); // or it is some proxy's, and no answer
    return {status, reason, message, hint, comeBack, final: !!reason && status < 500 && ![408, 429].includes(status)};
  } catch (error) {
    return {status: 0, foreign, message: foreign ? 'it is not a coordinator' : error.message, hint: 0};
  }
}

/** Reads a list of coordinators, and throws if a browser could never reach one of them. */
export function addresses(list) {
  return list.split(',').map(url => url.trim().replace(/\/$/, '')).map(url => {
    const relative = /^(\.*\/|$)/.test(url);
    if (relative || /^https?:/i.test(url) && URL.canParse(url)) return new URL(url || '/', location).href.replace(/\/$/, '');
    throw new CallError('no_coordinator', `"${url}" is not a coordinator's address for browsers, which begins with https://`);
  });
}

export const sleep = ms => new Promise(wake => setTimeout(wake, ms));

/** How long to wait after a run of failures: 0.1 s, doubling to 3, and never less than was asked. */
export const backoff = (failures, {hint}) => Math.max(Math.min(100 * 2 ** failures, 3000) * (0.5 + Math.random()), hint);
