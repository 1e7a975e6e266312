// Which coordinator a page talks to. Its token check, its Hellos and its report all go to one, so that they share connections.
import {request, sleep} from './http.js';

// A coordinator that answers within HEAD_START_MS is within 60 ms, and near enough. Until one has answered, another is asked each NEXT_MS.
const HEAD_START_MS = 250, NEXT_MS = 100;

/** @typedef {{text?: string, status?: number, reason?: string, message?: string}} Answer */

let favoured = '';

/**
 * Returns the index of the coordinator to ask first: the last that answered soonest, or else any, and then the same each time.
 * @param {string[]} urls
 */
export function firstOf(urls) {
  if (!urls.includes(favoured)) favoured = urls[Math.floor(Math.random() * urls.length)];
  return urls.indexOf(favoured);
}

/**
 * Has a token checked, which opens a connection and gets the browser's leave to send it. That saves the first Hello two to four round trips.
 * It resolves to the answers of all that were asked, which is every coordinator if none takes the token or is busy.
 * @param {string[]} urls
 * @param {string} token
 * @param {number} withinMs
 * @param {() => boolean} wanted says that it is still worth asking another
 * @param {(former: string[]) => void} [learn] is told the cluster's former names, by each that takes the token
 * @returns {Promise<Answer[]>}
 */
export async function warm(urls, token, withinMs, wanted, learn) {
  const first = firstOf(urls), asked = [];
  let quickest = Infinity, busy = false;
  for (let n = 0; n < urls.length && quickest == Infinity && (!n || wanted() && !busy); n++) {
    const url = urls[(first + n) % urls.length], began = performance.now();
    const answered = request('GET', `${url}/v1/hello`, token, null, {signal: AbortSignal.timeout(withinMs)}).then((/** @type {Answer} */ answer) => {
      const took = performance.now() - began;
      if (answer.text && took < quickest && wanted()) favoured = url;
      busy ||= answer.reason == 'busy'; // the others will be too
      if (answer.text) quickest = Math.min(quickest, took);
      return answer;
    });
    answered.then(({text = ''}) => learn?.(JSON.parse(text).former ?? [])).catch(() => {});
    asked.push(answered);
    await Promise.race([answered, sleep(n ? NEXT_MS : HEAD_START_MS)]);
  }
  return Promise.all(asked);
}
