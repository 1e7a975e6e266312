// The two things that a stream of pictures can be shown on.
import {now} from '../endpoint.js';

/**
 * @typedef {object} Screen
 * @property {(picture: VideoFrame) => boolean} show Says whether it did. The picture stays the caller's.
 * @property {() => Promise<ImageBitmap> | undefined} copy What it shows, if anything.
 * @property {() => void} close
 */

/**
 * A picture's own pixels. Its displayWidth rests on an aspect ratio, which a stream may make anything.
 * @param {VideoFrame} picture
 */
export const sizeOf = picture => /** @type {DOMRectReadOnly} */ (picture.visibleRect);

// Drawing holds up sound and packets, which share the Worker. Where it usually takes longer than this, as in WebKitGTK, it gets a quarter of the time.
const SLOW_DRAW_MS = 12, DRAW_WEIGHT = 0.1, REST = 3;

/** @implements {Screen} */
export class Canvas {
  #painter;
  #cleared = true;
  #drawnAt = 0;
  #drawMs = 0;

  /** @param {OffscreenCanvas} canvas */
  constructor(canvas) {
    this.#painter = canvas.getContext('2d', {alpha: false});
    canvas.oncontextlost = () => this.#cleared = true;
  }

  /** @param {VideoFrame} picture */
  show(picture) {
    const {width, height} = sizeOf(picture), painter = this.#painter, t = now();
    if (!painter || painter.isContextLost?.()) return false;
    if (this.#drawMs > SLOW_DRAW_MS && t < this.#drawnAt + (1 + REST) * this.#drawMs) return false;
    try {
      this.#cleared = true;
      if (painter.canvas.width != width || painter.canvas.height != height) Object.assign(painter.canvas, {width, height});
      painter.drawImage(picture, 0, 0, width, height);
      this.#cleared = false;
      this.#drawnAt = t;
      this.#drawMs += (Math.min(now() - t, 4 * SLOW_DRAW_MS) - this.#drawMs) * DRAW_WEIGHT;
      return true;
    } catch {
      return false;
    }
  }

  copy() {
    return this.#painter && !this.#cleared ? createImageBitmap(this.#painter.canvas) : undefined;
  }

  close() {}
}

/**
 * The track of a video element. The browser's compositor takes each picture as it is, with no help from the page's thread.
 * @implements {Screen}
 */
export class Element {
  #writer;
  /** @type {VideoFrame | undefined} */
  #last;

  /** @param {WritableStream<VideoFrame>} writable */
  constructor(writable) {
    this.#writer = writable.getWriter();
  }

  /** @param {VideoFrame} picture */
  show(picture) {
    if (!this.#writer.desiredSize) return false; // it would wait, or the track has been stopped
    const {width: displayWidth, height: displayHeight} = sizeOf(picture);
    this.#last?.close();
    this.#last = new VideoFrame(picture, {displayWidth, displayHeight, timestamp: Math.round(1000 * performance.now())});
    const lent = this.#last.clone();
    this.#writer.write(lent).catch(() => lent.close());
    return true;
  }

  copy() {
    return this.#last && createImageBitmap(this.#last);
  }

  close() {
    this.#last?.close();
    this.#last = undefined;
  }
}
