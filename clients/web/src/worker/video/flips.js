// Whether a camera's pictures are really drawn, as a capture card's are. AV1 would miss some of their changes: see journal/bugs/screen-shows-wrong-digits.md.

// The smallest shape that is missed is this many pixels each way.
const SIDE = 8;
// A smaller step in brightness makes no legible shape.
const LEAST_STEP = 24;
// Over a shaded background, a shape's steps differ by this much.
const SHADING = 2;

/** @type {(pixels: Uint8Array, at: number) => boolean} */
const flat = (pixels, at) => pixels.subarray(at, at + SIDE).every(level => level == pixels[at]);

/** Finds a shape that darkens by just as much as another lightens, where there is no sensor's noise: both are flat, or most of the picture has not changed at all. */
export class Flips {
  /** The rows that were looked at in the last picture. */
  #rows = new Uint8Array();

  /**
   * Says whether a picture has such a pair, against the last that it was given. Its pixels begin with the plane of brightness.
   * @type {(pixels: Uint8Array, width: number, height: number) => boolean}
   */
  found(pixels, width, height) {
    const last = this.#rows, across = width - width % SIDE, rows = this.#rows = new Uint8Array(across * Math.ceil(height / SIDE));
    for (let y = 0; y < height; y += SIDE) rows.set(pixels.subarray(y * width, y * width + across), y / SIDE * across);
    if (last.length != rows.length) return false;
    const evenSteps = new Set(), flatSteps = new Set();
    let unchanged = 0;
    for (let at = 0; at < rows.length; at += SIDE) {
      const step = rows[at] - last[at];
      let spread = 0;
      for (let i = at + 1; i < at + SIDE && spread <= SHADING; i++) spread = Math.max(spread, Math.abs(rows[i] - last[i] - step));
      if (!step && !spread) unchanged += SIDE;
      if (Math.abs(step) < LEAST_STEP || spread > SHADING) continue;
      for (let off = -SHADING; off <= SHADING; off++) evenSteps.add(step + off);
      if (!spread && flat(rows, at)) flatSteps.add(step);
    }
    const steps = 2 * unchanged >= rows.length ? evenSteps : flatSteps;
    return [...steps].some(step => steps.has(-step));
  }
}
