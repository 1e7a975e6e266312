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

/** Resolves to {text}, or to a refusal's {status, reason, message, final, hint}. With no answer, status is 0. */
export async function request(method, url, token, body, how) {
  try {
    const response = await fetch(url, {method, body, ...how, headers: {Authorization: `Bearer ${token}`}});
    const {ok, status} = response, text = await response.text();
    if (ok) return {text};
    const {reason, message, retry_after_ms: hint = 0} = JSON.parse(text); // or it is some proxy's, and no answer
    return {status, reason, message, hint, final: status < 500 && status != 408 && status != 429};
  } catch (error) {
    return {status: 0, message: error.message, hint: 0};
  }
}

/** Opens the connection and gets the browser's leave to send a token, which saves a first request two to four round trips. */
export const warm = url => request('OPTIONS', url, 'none');

export const sleep = ms => new Promise(wake => setTimeout(wake, ms));

/** How long to wait after a run of failures: 0.1 s, doubling to 3, and never less than was asked. */
export const backoff = (failures, {hint}) => Math.max(Math.min(100 * 2 ** failures, 3000) * (0.5 + Math.random()), hint);
