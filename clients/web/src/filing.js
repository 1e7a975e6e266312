// One stay's report, from its first draft until the coordinators have all of it.
import {sleep} from './http.js';
import {deliver, hold, keep, toss} from './outbox.js';
import {claim} from './writer.js';

/** @typedef {{urls: string[], token: string, report: {part?: number}, signature: string}} Letter */

// Firefox asks the person whether a site may keep data for good, so that waits until the coordinators have had their chance.
const ASK_AFTER_MS = 3000;

export class Filing {
  /** In the outbox. */
  name = crypto.randomUUID();

  #unlock = hold(this.name);
  #unclaim = () => {};
  /** @type {Promise<void>} */
  #released = new Promise(resolve => this.#unclaim = resolve);
  /** @type {Letter | undefined} */
  #newest;
  #writing = false;
  /** The parts of a long report, and then the final one. @type {{kept: Promise<boolean>, stored: Promise<unknown>}[]} */
  #posted = [];

  get begun() {
    return !!this.#newest;
  }

  /** @param {Letter} letter */
  async draft(letter) {
    this.#newest = letter;
    if (this.#writing) return; // or a slow disk would fall ever further behind
    this.#writing = true;
    if (await keep(this.name, letter) == 'new') claim(this.name, this.#released); // as it is again once the site's data has been cleared
    this.#writing = false;
  }

  /** Lets other tabs send what is in the outbox. */
  release() {
    this.#unlock();
    this.#unclaim();
  }

  /** @param {Letter} letter */
  part(letter) {
    this.#post(`${this.name}.${letter.report.part}`, letter);
  }

  /** For a tab that is closing. */
  toss() {
    toss(this.#newest);
  }

  /**
   * Settles once every letter is stored, or is refused and in the outbox.
   * @param {Letter} letter
   * @param {() => void} saved Called as soon as they would all outlive this window, if ever.
   */
  async finish(letter, saved) {
    this.#post(this.name, this.#newest = letter);
    const all = this.#posted.map(({stored}) => stored), answered = Promise.allSettled(all), lasts = persistent(answered);
    const safe = this.#posted.map(({kept, stored}) => Promise.any([stored, kept.then(async kept => kept && await lasts || Promise.reject())]));
    const told = Promise.all(safe).then(saved, () => {});
    await answered;
    this.release();
    const reports = await Promise.all(all);
    await told;
    return reports.at(-1);
  }

  /** @type {(name: string, letter: Letter) => void} */
  #post(name, letter) {
    let isKept = false;
    const kept = keep(name, letter).then(kept => isKept = !!kept), stored = deliver(name, letter, () => isKept);
    stored.catch(() => {}); // until finish asks
    this.#posted.push({kept, stored});
  }
}

/**
 * Whether the browser promises to keep this site's data. Without that, a page cannot tell a disk from a private window's memory.
 * @param {Promise<unknown>} answered
 */
async function persistent(answered) {
  try {
    return await navigator.storage.persisted() || !await Promise.race([answered, sleep(ASK_AFTER_MS)]) && await navigator.storage.persist();
  } catch {
    return false;
  }
}
