// Whether this device is short of CPU, and how much of the picture it must give up so that sound goes on. See journal/slow-devices.md.
// To the endpoint a shortage looks like a slow link, since its packets and their answers wait.

const EVERY_MS = 50, WEIGHT = 1 / 60;
// In a healthy call the Worker's timers are 3 to 6 ms late on average, and with four parties on four cores 17 to 20. One long pause, such as a sleep, is no shortage.
const HIGH_MS = 10, MOST_MS = 100;
// Timers that are late by more than a frame on average make the picture jerk, whatever its bitrate.
const SEVERE_MS = 33;

/**
 * What a device affords.
 * @typedef {object} Step
 * @property {number} side The short side of the pictures that it sends, or 0 for none.
 * @property {number} every It sends one picture in so many.
 * @property {number} sends The most that an encoder is told, in kbit/s at 30 pictures a second.
 * @property {number} takes The kbit/s of all the pictures that it asks for, or 0 for none.
 * @property {number} bearsMs How long sound may wait for the processor, in all but so many spells, before the next step is taken.
 * @property {number} but
 * @property {number} restMs How long it must be calm before the step is first taken back.
 */

/** Sharpness goes first, and easily. A picture goes only when sound would break up. @type {Step[]} */
export const STEPS = [
  {side: Infinity, every: 1, sends: Infinity, takes: Infinity, bearsMs: 30, but: 3, restMs: Infinity},
  {side: 360, every: 1, sends: 900, takes: 800, bearsMs: 40, but: 3, restMs: 30_000},
  {side: 240, every: 2, sends: 500, takes: 250, bearsMs: 75, but: 4, restMs: 20_000},
  {side: 240, every: 2, sends: 400, takes: 0, bearsMs: 75, but: 4, restMs: 10_000},
  {side: 0, every: 1, sends: 0, takes: 0, bearsMs: Infinity, but: 0, restMs: 10_000},
];

// Sound's buffer follows its longest waits, so each spell counts by its longest. A step is judged by so many spells.
const SPELL_MS = 250, SPELLS = 8;
// A call's start is busy, and a step takes a moment to tell.
const SETTLE_MS = 1000, FIRST_SETTLE_MS = 2500;
// Waits of so many times what a step bears are not worth trying the next step for.
const FAR_OVER = 4;
// It is calm while most spells' waits are under CALM_SHARE of what the last step bears. A step back that fails within HELD_MS is heard, so it doubles the rests, up to MOST_RESTS times.
const CALM_SHARE = 0.6, HELD_MS = 60_000, MOST_RESTS = 16;

/** Chooses the step from how long sound waits. It has no clock of its own. */
export class Ladder {
  #index = 0;
  /** The longest wait in each spell, the newest last. @type {number[]} */
  #peaks = [];
  #spellEnds;
  #calmSince;
  #rests = 1;
  #triedAt = -Infinity;
  #peak = 0;
  #settled;
  #last;

  /**
   * @param {number} now
   * @param {boolean} [keepPicture] Give up only sharpness, and no frames.
   */
  constructor(now, keepPicture) {
    this.#last = keepPicture ? 1 : STEPS.length - 1;
    this.#spellEnds = this.#calmSince = now;
    this.#settled = now + FIRST_SETTLE_MS;
  }

  get step() {
    return STEPS[this.#index];
  }

  /** @type {(now: number, ms: number) => void} */
  waited(now, ms) {
    if (now < this.#settled) return;
    this.#peak = Math.max(this.#peak, ms);
    if (now < this.#spellEnds) return;
    this.#peaks = [...this.#peaks.slice(1 - SPELLS), this.#peak];
    [this.#peak, this.#spellEnds] = [0, now + SPELL_MS];
    if (this.#peaks.length == SPELLS) this.#judge(now, this.#peaks.toSorted((a, b) => b - a));
  }

  /** @type {(now: number, longestFirst: number[]) => void} */
  #judge(now, longestFirst) {
    const {bearsMs, but, restMs} = this.step, usual = longestFirst[SPELLS / 2];
    if (usual > CALM_SHARE * STEPS[this.#index - 1]?.bearsMs) this.#calmSince = now;
    if (longestFirst[but] > bearsMs && this.#index < this.#last) {
      if (now < this.#triedAt + HELD_MS) this.#rests = Math.min(2 * this.#rests, MOST_RESTS);
      else if (!this.#index) this.#rests = 1;
      this.#triedAt = -Infinity;
      this.#move(now, !this.#index && usual > FAR_OVER * bearsMs ? 2 : 1);
    } else if (now > this.#calmSince + this.#rests * restMs) {
      this.#triedAt = now;
      this.#move(now, -1);
    }
  }

  /** @type {(now: number, by: number) => void} */
  #move(now, by) {
    this.#index = Math.min(this.#index + by, this.#last);
    [this.#peaks, this.#calmSince, this.#settled] = [[], now, now + SETTLE_MS];
  }
}

export class Strain {
  #late = 0;
  #short;
  #stepped;
  #ladder;

  /**
   * @param {() => void} [short] Called for as long as the device is short of CPU.
   * @param {(step: Step) => void} [stepped] Called with each new step.
   * @param {boolean} [keepPicture]
   */
  constructor(short, stepped, keepPicture) {
    this.#ladder = new Ladder(performance.now(), keepPicture);
    this.#short = short;
    this.#stepped = stepped;
    this.#wait();
  }

  get step() {
    return this.#ladder.step;
  }

  get high() {
    return this.#late > HIGH_MS || this.step != STEPS[0];
  }

  /** Whether the processor is what holds the picture back, whatever the link would carry. */
  get severe() {
    return this.#late > SEVERE_MS || this.step != STEPS[0];
  }

  /** Notes how long a codec of sound's, or a timer, waited for the processor. */
  waited = (/** @type {number} */ ms) => {
    const before = this.step;
    this.#ladder.waited(performance.now(), ms);
    if (this.step != before) this.#stepped?.(this.step);
  };

  #wait() {
    const due = performance.now() + EVERY_MS;
    setTimeout(() => {
      const late = performance.now() - due;
      this.#late += (Math.min(late, MOST_MS) - this.#late) * WEIGHT;
      this.waited(late);
      if (this.high) this.#short?.();
      this.#wait();
    }, EVERY_MS);
  }
}
