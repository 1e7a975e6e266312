// Steers AV1 by giving each frame its quantizer, so that a new order is obeyed at once. The constants are from journal/av1.md.
// A frame's size is in kbit/s, as if every frame were as large.
/** @import {Control} from './layer.js' */

// Any finer, and the bits go on the camera's noise.
const FINEST = 40, COARSEST = 255;
// A frame shrinks by a factor of e for so many steps of the quantizer. It grows as this power of its pixels.
const STEPS = 45, KEY_STEPS = 70, PIXELS_POWER = 0.7;
// A finer step than the picture has also sharpens all that stood still. That costs this share of the difference between their key frames.
const SHARPENING = 0.7;
// What a key frame of 720 lines takes at step 0, and what any other does with no motion, until some have been made.
const FIRST_DETAIL = 28000, FIRST_CHANGE = 2000, FIRST_MOTION = 2, CHANGE_WEIGHT = 0.35;

// A receiver's delay follows the slowest frame for many seconds, so these are tight. All are in orders.
// A key frame aims for KEY_ORDERS, and one takes the place of any frame that is over MOST_ORDERS.
const KEY_ORDERS = 2.5, MOST_ORDERS = 5;
// Each frame makes up for a share of what the last few took too much or too little. Beyond MOST_DEBT, up to two are left out.
const REPAID = 0.2, MOST_CREDIT = 0.6, MOST_DEBT = 1.2, MOST_SKIPPED = 1.9;
// The sender tries a link with a sudden high order. A frame aims for at most this many times the last few's, so that a wrong guess costs little.
const MOST_RISE = 2, RECENT_WEIGHT = 0.2;
// The cost of a finer step is the least certain part, since noise suddenly takes bits. So a frame sharpens by at most this many.
const MOST_FINER = 15;

// The short side of the picture, and the quantizers at which it looks better than its neighbours would with the same bits.
const SIZES = [
  {side: 240, suits: [185, Infinity]},
  {side: 360, suits: [180, 245]},
  {side: 720, suits: [-Infinity, 245]},
];
// A new size costs a key frame. So it waits for one that is due anyway, or until the steps by which frames were out of that range add up to this.
const RESIZE_AFTER = 900;

/** @type {(value: number, least: number, most: number) => number} */
const clamp = (value, least, most) => Math.min(Math.max(value, least), most);
/** @param {number} pixels */
const scaleOf = pixels => (pixels / (1280 * 720)) ** PIXELS_POWER;

/** @implements {Control} */
export class QuantizerControl {
  #detail = FIRST_DETAIL;
  #change = FIRST_CHANGE;
  #motion = FIRST_MOTION;
  #scale = 1;
  #sharpness = COARSEST; // the step that most of the picture was last coded with
  #recent = 0; // what frames have lately aimed for
  #debt = 0;
  #dropped = false;
  #tick = 0; // of the last frame
  #size = SIZES.length - 1;
  #tooCoarse = 0;
  #tooFine = 0;

  /** @type {NonNullable<Control['skips']>} */
  skips(motion, tick) {
    this.#motion = motion ?? this.#motion;
    const debt = this.#debt - clamp(this.#debt, 0, Math.max(tick - this.#tick - 1, 0));
    if (debt > MOST_DEBT) return true;
    [this.#debt, this.#tick] = [debt, tick];
    return false;
  }

  /** @type {Control['side']} */
  side(kbps, key) {
    const [finest, coarsest] = SIZES[this.#size].suits, steady = this.#steady(kbps);
    this.#tooCoarse = Math.max(this.#tooCoarse + steady - coarsest, 0);
    this.#tooFine = clamp(this.#tooFine + finest - steady, 0, RESIZE_AFTER);
    const shrink = key ? steady > coarsest || !this.#keyFits(this.#size, kbps) : this.#tooCoarse >= RESIZE_AFTER;
    const grow = (key ? steady < finest : this.#tooFine >= RESIZE_AFTER) && this.#keyFits(this.#size + 1, kbps);
    const step = shrink && this.#size ? -1 : Number(grow);
    if (step) this.#tooCoarse = this.#tooFine = 0;
    return SIZES[this.#size += step].side;
  }

  /** @type {Control['plan']} */
  plan(ordered, key, pixels) {
    this.#recent ||= ordered;
    const kbps = Math.min(ordered, MOST_RISE * this.#recent);
    this.#recent += (kbps - this.#recent) * RECENT_WEIGHT;
    this.#scale = scaleOf(pixels);
    const room = kbps * (key ? KEY_ORDERS : 1 - REPAID * Math.min(this.#debt, MOST_DEBT));
    const sizeAt = (/** @type {number} */ step) => key ? this.#keyAt(step) : this.#deltaAt(step);
    let quantizer = key ? Math.min(Math.round(this.#steady(kbps)), COARSEST) : Math.max(Math.round(this.#sharpness) - MOST_FINER, FINEST);
    while (quantizer < COARSEST && sizeAt(quantizer) > room) quantizer++;
    const expected = sizeAt(quantizer), renewed = quantizer < this.#sharpness ? 1 : Math.min(expected / this.#keyAt(quantizer), 1);
    this.#sharpness += (quantizer - this.#sharpness) * renewed;
    return {kbps, quantizer, ofDetail: this.#keyAt(quantizer) / this.#detail, ofChange: expected / this.#change};
  }

  /** @type {Control['made']} */
  made({kbps: ordered, ofDetail = 1, ofChange = 1}, kbps, key) {
    if (key) this.#detail = kbps / ofDetail;
    else this.#change += (kbps / ofChange - this.#change) * CHANGE_WEIGHT;
    const keyIsSmaller = key ? !this.#dropped : kbps > 2 * this.#keyAt(COARSEST);
    this.#dropped = kbps > MOST_ORDERS * ordered && keyIsSmaller;
    if (this.#dropped) return false;
    this.#debt = clamp(this.#debt + kbps / ordered - 1, -MOST_CREDIT, MOST_DEBT + MOST_SKIPPED);
    return true;
  }

  /** @param {number} step */
  #keyAt(step, scale = this.#scale) {
    return this.#detail * scale * Math.exp(-step / KEY_STEPS);
  }

  /** @type {(size: number, kbps: number) => boolean} */
  #keyFits(size, kbps) {
    return this.#keyAt(COARSEST, scaleOf(SIZES[size].side ** 2 * 16 / 9)) <= MOST_ORDERS * kbps;
  }

  /** @param {number} step */
  #deltaAt(step) {
    return this.#moved * Math.exp(-step / STEPS) + SHARPENING * Math.max(this.#keyAt(step) - this.#keyAt(this.#sharpness), 0);
  }

  /** What the parts that have moved would take at step 0. */
  get #moved() {
    return this.#change * this.#scale * (1 + this.#motion);
  }

  /**
   * The step at which a run of frames would meet an order. It may be beyond the coarsest.
   * @param {number} kbps
   */
  #steady(kbps) {
    return Math.max(STEPS * Math.log(this.#moved / kbps), FINEST);
  }
}
