// Whether this device is short of CPU. To the endpoint that looks like a slow link, since its packets and their answers wait.

const EVERY_MS = 50, WEIGHT = 1 / 60;
// In a healthy call the Worker's timers are 3 to 6 ms late on average, and with four parties on four cores 17 to 20. One long pause, such as a sleep, is no shortage.
const HIGH_MS = 10, MOST_MS = 100;
// Timers that are late by more than a frame on average make the picture jerk, whatever its bitrate.
const SEVERE_MS = 33;

export class Strain {
  #late = 0;
  #short;

  /** @param {() => void} [short] Called for as long as the strain is high. */
  constructor(short) {
    this.#short = short;
    this.#wait();
  }

  get high() {
    return this.#late > HIGH_MS;
  }

  get severe() {
    return this.#late > SEVERE_MS;
  }

  #wait() {
    const due = performance.now() + EVERY_MS;
    setTimeout(() => {
      this.#late += (Math.min(performance.now() - due, MOST_MS) - this.#late) * WEIGHT;
      if (this.high) this.#short?.();
      this.#wait();
    }, EVERY_MS);
  }
}
