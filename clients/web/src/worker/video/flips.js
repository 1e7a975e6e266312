// Whether a camera's pictures are really drawn, as a capture card's are. AV1 would miss some of their changes: see journal/bugs/screen-shows-wrong-digits.md.

// The smallest shape that is missed is this many pixels each way.
const SIDE = 8;
// A smaller step in brightness makes no legible shape.
const LEAST_STEP = 24;

/** Finds a flat shape that darkens by just as much as another lightens. A sensor's noise leaves nothing so flat. */
export class Flips {
  /** For each run of pixels that is looked at, its brightness if it was flat, or else -1. */
  #levels = new Int16Array();

  /**
   * Says whether a picture has such a pair, against the last that it was given. Its pixels begin with the plane of brightness.
   * @type {(pixels: Uint8Array, width: number, height: number) => boolean}
   */
  found(pixels, width, height) {
    const runs = Math.floor(width / SIDE) * Math.ceil(height / SIDE), steps = new Set();
    if (this.#levels.length != runs) this.#levels = new Int16Array(runs).fill(-1);
    for (let y = 0, i = 0; y < height; y += SIDE) {
      for (let at = y * width; at + SIDE <= (y + 1) * width; at += SIDE, i++) {
        let level = pixels[at];
        for (let x = 1; x < SIDE && level >= 0; x++) if (pixels[at + x] != level) level = -1;
        const was = this.#levels[i];
        if (Math.min(level, was) >= 0 && Math.abs(level - was) >= LEAST_STEP) steps.add(level - was);
        this.#levels[i] = level;
      }
    }
    return [...steps].some(step => steps.has(-step));
  }
}
