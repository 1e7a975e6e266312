// How long after its capture sound should be given to the card. The figures behind this are in journal/sound.md.

// Each change is heard. So the delay rises by HEADROOM_MS more than it must, and falls only when it is SPARE_MS over what recent frames needed.
const HEADROOM_MS = 5, SPARE_MS = 35;
// Recent is so many spells. The worst STALLS of them are left out once they are over, since one stall does not foretell another.
const SPELL_MS = 500, SPELLS = 20, STALLS = 1;
// A call's first frames waited for it to be set up, so what they need is soon forgotten.
const SETTLE_MS = 2000;

export class Delay {
  ms = 0;

  /** The most that was needed in each spell, the newest first. @type {number[]} */
  #peaks = [];
  #until = -Infinity;
  #settled = Infinity;

  /**
   * @param {number} now
   * @param {number} need The least delay at which a frame that has just come would play in time.
   */
  note(now, need) {
    this.#settled = Math.min(this.#settled, now + SETTLE_MS);
    if (now >= this.#until) {
      const usual = this.#peaks.toSorted((a, b) => b - a)[STALLS] ?? 0, recent = Math.max(usual, this.#peaks[0] ?? 0);
      if (this.ms > recent + SPARE_MS) this.ms = recent + HEADROOM_MS;
      this.#peaks = now < this.#settled ? [need] : [need, ...this.#peaks.slice(0, SPELLS - 1)];
      this.#until = now + SPELL_MS;
    }
    this.#peaks[0] = Math.max(this.#peaks[0], need);
    if (need > this.ms) this.ms = need + HEADROOM_MS;
  }
}
