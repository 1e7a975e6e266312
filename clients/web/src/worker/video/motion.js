// How much a picture differs from the last. It warns of a swing of the camera before the encoder has made a frame ten times its order.
import {Flips} from './flips.js';

// One byte in so many is looked at. It is prime, so as not to keep step with rows or colours.
const STRIDE = 211;

export class Motion {
  /** Whether any picture has changed as only one that is drawn does. */
  drawn = false;

  #flips = new Flips();
  #pixels = new Uint8Array();
  #samples = new Uint8Array();

  /**
   * Resolves to the mean difference of a byte, or to nothing if it cannot be known.
   * @param {VideoFrame} picture
   */
  async measure(picture) {
    let known = true;
    try {
      if (this.#pixels.length != picture.allocationSize()) {
        this.#pixels = new Uint8Array(picture.allocationSize());
        this.#samples = new Uint8Array(this.#pixels.length / STRIDE + 1);
        known = false;
      }
      await picture.copyTo(this.#pixels);
    } catch { // its format is one that a page cannot read
      return;
    }
    const {width = 0, height = 0} = picture.visibleRect ?? {};
    this.drawn ||= this.#flips.found(this.#pixels, width, height);
    let sum = 0;
    for (let i = 0, at = 0; at < this.#pixels.length; i++, at += STRIDE) {
      sum += Math.abs(this.#pixels[at] - this.#samples[i]);
      this.#samples[i] = this.#pixels[at];
    }
    return known ? sum / this.#samples.length : undefined;
  }
}
