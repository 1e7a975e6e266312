// What the other parties are asked to send: what the application wants, within what this device can play and what anyone is looking at.
/** @import {Endpoint} from './frame.js' */

// Each picture keeps the floor of 150 kbit/s, with a margin for an encoder that falls short.
const LEAST_KBPS = 200;
// A hidden page keeps a small picture, so that one is there at once when it is shown. A glance at another tab is not worth two key frames.
const HIDDEN_KBPS = 250, HIDDEN_AFTER_MS = 3000;

/** @typedef {{on: boolean, kbps: number}} Want No limit is 0. */

export class Wants {
  #endpoint;
  /** The pictures that are published, as "party track", with what the application wants and what was last asked. @type {Map<string, {wanted: Want, asked: Want}>} */
  #pictures = new Map();
  #affords = Infinity;
  #hidden = false;
  #timer = 0;

  /** @param {Pick<Endpoint, 'call'>} endpoint */
  constructor(endpoint) {
    this.#endpoint = endpoint;
  }

  /** @param {number} kbps For all pictures together, or 0 for none. */
  set affords(kbps) {
    this.#affords = kbps;
    this.#ask();
  }

  /** @param {boolean} hidden */
  set hidden(hidden) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#hidden = hidden;
      this.#ask();
    }, hidden ? HIDDEN_AFTER_MS : 0);
  }

  /**
   * Notes a picture. Only a camera is sent unasked.
   * @param {string} from
   */
  add(from) {
    const first = {on: from.endsWith(' camera'), kbps: 0};
    if (!this.#pictures.has(from)) this.#pictures.set(from, {wanted: first, asked: first});
    this.#askSoon();
  }

  /** @param {string} party It has left. */
  forget(party) {
    for (const from of this.#pictures.keys()) if (from.startsWith(`${party} `)) this.#pictures.delete(from);
    this.#askSoon();
  }

  /** @type {(from: string, wanted: Want) => void} */
  want(from, wanted) {
    const picture = this.#pictures.get(from);
    if (!picture) return this.#endpoint.call('want', from, wanted.on, wanted.kbps);
    picture.wanted = wanted;
    this.#ask();
  }

  // To call the endpoint from one of its events would let later events overtake that one.
  #askSoon() {
    queueMicrotask(() => this.#ask());
  }

  #ask() {
    const count = [...this.#pictures.values()].filter(({wanted}) => wanted.on).length;
    const most = Math.min(Math.max(Math.floor(this.#affords / Math.max(count, 1)), LEAST_KBPS), this.#hidden ? HIDDEN_KBPS : Infinity);
    for (const [from, picture] of this.#pictures) {
      const on = picture.wanted.on && this.#affords > 0, least = Math.min(picture.wanted.kbps || Infinity, most), kbps = on && least < Infinity ? least : 0;
      if (on == picture.asked.on && kbps == picture.asked.kbps) continue;
      picture.asked = {on, kbps};
      this.#endpoint.call('want', from, on, kbps);
    }
  }
}
