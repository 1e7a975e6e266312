// Reports that no coordinator has acknowledged yet, kept in localStorage so that they outlive the tab.
// Several tabs may send one at once, since sending a report twice is harmless.
import {backoff, CallError, request, sleep} from './http.js';

const PREFIX = 'harborline.report.';
// A request is given time to finish on a link that loses half of its packets, but the next coordinator is not made to wait for it.
const ATTEMPT_MS = 20000, HEDGE_MS = 1500;

/** Saves a letter, {urls, token, report}, in place of any with the same name. */
export function keep(name, letter) {
  try {
    localStorage.setItem(PREFIX + name, JSON.stringify(letter));
  } catch (error) { // it can still be sent
    console.warn('harborline: the report could not be saved:', error);
  }
}

function forget(name) {
  try {
    localStorage.removeItem(PREFIX + name);
  } catch {} // it is only sent again
}

const idOf = ({call, party, issued, stay}) => `${call}/${party}~${issued}-${stay}`;
const submit = (url, token, report, how) => request('PUT', `${url}/v1/reports/${idOf(report)}`, token, JSON.stringify(report), how);

/** Offers a letter once, from a tab that is closing. Nobody will hear the answer, so the letter is kept all the same. */
export function toss({urls, token, report}) {
  submit(urls[Math.floor(Math.random() * urls.length)], token, report, {keepalive: true});
}

/** Resolves to the report as it was stored, however long that takes, or rejects if every coordinator refuses it for good. */
export function deliver(name, {urls, token, report}) {
  const refused = new Set();
  return new Promise(async (acked, reject) => {
    let over = false;
    const end = (settle, outcome) => {
      over = true;
      if (settle == acked) forget(name); // one that is refused is offered again by the next page
      settle(outcome);
    };
    const attempt = async url => {
      const answer = await submit(url, token, report, {signal: AbortSignal.timeout(ATTEMPT_MS)});
      // A conflict is with another draft of this stay's report.
      if ('text' in answer || answer.reason == 'conflict') end(acked, {...report, id: idOf(report)});
      else if (answer.final && refused.add(url).size == urls.length) end(reject, new CallError('report_refused', answer.message));
      return answer;
    };
    for (let turn = 0, first = Math.floor(Math.random() * urls.length); !over; turn++) {
      const answer = await Promise.race([attempt(urls[(first + turn) % urls.length]), sleep(HEDGE_MS)]);
      if (!over) await sleep(backoff(turn / 2, {hint: 0, ...answer}));
    }
  });
}

/** Marks a letter as still being written, until the function that it returns is called or the tab goes. */
export function hold(name) {
  let release;
  const released = new Promise(resolve => release = resolve);
  navigator.locks.request(PREFIX + name, () => released).catch(() => {});
  return release;
}

/** Sends what closed tabs left behind, and resolves to the reports that were acknowledged. */
export async function resubmit() {
  let keys = [];
  try {
    keys = Object.keys(localStorage).filter(key => key.startsWith(PREFIX));
  } catch {} // storage is forbidden, so nothing was left
  const outcomes = await Promise.allSettled(keys.map(key => navigator.locks.request(key, {ifAvailable: true},
    free => free && deliver(key.slice(PREFIX.length), JSON.parse(localStorage.getItem(key))))));
  return outcomes.map(outcome => outcome.value).filter(Boolean);
}

/** The secret, in base64, by which this browser is known again when it redials. */
export function device() {
  const fresh = btoa(crypto.randomUUID());
  try {
    return localStorage['harborline.device'] ??= fresh;
  } catch { // a redial then has to wait until its old stay has been silent for 5 s
    return fresh;
  }
}
