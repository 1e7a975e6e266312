// Says when an encoder or a decoder is no use, and another must be tried.

// Ample for a slow phone to start one.
const PATIENCE_MS = 2000;
// A longer gap between two frames is our own pause, and not the codec's.
const LONGEST_STEP_MS = 700;
// A codec that takes longer than this for every frame leaves no time for the network.
const PROMPT_MS = 200;
// One error may be the system taking the hardware back, or one bad frame.
const AGAIN_MS = 5000;

export class Watchdog {
  #waited = 0;
  /** @type {number | undefined} */
  #fedAt;
  #erredAt = -Infinity;

  /**
   * Notes that it was given a frame, and says whether it has long given nothing back in time.
   * @param {number} now
   */
  fed(now) {
    this.#waited += Math.min(now - (this.#fedAt ?? now), LONGEST_STEP_MS);
    this.#fedAt = now;
    return this.#waited > PATIENCE_MS;
  }

  /**
   * Notes that it gave a frame back.
   * @param {number} took
   * @param {boolean} busy It is short of CPU, and not holding frames back, so another would do no better.
   */
  gave(took, busy) {
    if (took < PROMPT_MS || busy) [this.#waited, this.#fedAt] = [0, undefined];
  }

  /**
   * Notes an error, and says whether that is the end of it.
   * @param {number} now
   * @param {Error} error
   */
  erred(now, error) {
    const again = now - this.#erredAt < AGAIN_MS;
    this.#erredAt = now;
    return again || error.name == 'NotSupportedError';
  }
}
