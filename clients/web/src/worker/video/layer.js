// One encoding of a camera. Each picture is predicted from the last that this encoder made.
import {now} from '../endpoint.js';
import {bytesOf} from '../frame.js';
import {Watchdog} from '../watchdog.js';
import {BitrateControl} from './bitrate.js';
import {encoderConfig, FPS, frameOptions} from './codecs.js';
import {Converter, suitsVP8} from './colour.js';
import {QuantizerControl} from './quantizer.js';
/** @import {Kind} from './codecs.js' */

/**
 * How an encoder is brought to make frames of the size that is ordered.
 * @typedef {object} Control
 * @property {(motion: number | undefined, tick: number) => boolean} [skips] Takes the next picture's motion, and says whether to leave it out.
 * @property {(kbps: number, key: boolean, now: number) => number} side The short side that the next picture should have.
 * @property {(kbps: number, key: boolean, pixels: number) => Plan} plan
 * @property {(plan: Plan, kbps: number, key: boolean) => boolean} made Takes what came of a plan, and says whether to send it.
 *
 * @typedef {object} Plan
 * @property {number} kbps
 * @property {number} [quantizer] If set, the encoder is told this and no bitrate.
 * @property {number} [ofDetail] The size expected of a key frame, as a share of the belief that it rests on.
 * @property {number} [ofChange] The same for any other frame.
 *
 * @typedef {{key: boolean, ref: number, data: Uint8Array}} Encoding
 * @typedef {(encoding?: Encoding) => boolean} Done Takes the encoding, or nothing, and says whether it was still of use.
 */

export const TICK_MS = 1000 / FPS;
/** A picture that is older than this once encoded can hardly be shown. */
export const SLOW_MS = 300;
// An encoder that cannot take a new bitrate is left at this one, and told that its frames last longer or shorter.
// It is low since libvpx overshoots a fall by a second of it. See journal/bugs/firefox-froze-at-a-cliff.md.
const FIXED_KBPS = 120;
// A smaller change of bitrate is not passed on.
const LEAST_CHANGE = 0.04;
// Within the endpoint's limits.
const MOST_BYTES = 1_000_000, OLDEST_REFERENCE = 2000;

/** @param {{byteLength: number}} frame */
export const kbpsOf = ({byteLength}) => byteLength * FPS / 125;

/**
 * A picture that Chromium's H.264 scales down to exactly its own shape is a key frame at each new bitrate. Two pixels fewer avoid that.
 * @type {(picture: VideoFrame, to: {width: number, height: number}) => DOMRectInit}
 */
function trim({visibleRect}, to) {
  const {x, y, width, height} = /** @type {DOMRectReadOnly} */ (visibleRect);
  return {x, y, width: width > to.width && width * to.height == height * to.width ? width - 2 : width, height};
}

/** @type {(picture: VideoFrame, side: number) => number[]} */
function scaled({displayWidth: width, displayHeight: height}, side) {
  const scale = Math.min(1, side / Math.min(width, height), side * 16 / 9 / Math.max(width, height));
  return [width, height].map(pixels => Math.max(8 * Math.round(pixels * scale / 8), 16));
}

export class Layer {
  /** @type {VideoEncoder | undefined} */
  #encoder;
  /** @type {VideoEncoderConfig | undefined} */
  #config;
  /** @type {Control} */
  #control;
  #watchdog = new Watchdog();
  /** @type {{timestamp: number, number: number, key: boolean, plan: Plan, done: Done, begun: number}[]} */
  #jobs = [];
  /** The frame that the next refers to, or null if that must be a key frame. @type {number | null} */
  #previous = null;
  #ended = 0; // the last frame, by the encoder's clock
  #number = 0;
  #failed;
  /** @type {Converter | undefined} */
  #converter;
  /** @type {unknown} */
  #error;

  /**
   * @param {Kind} kind
   * @param {(why: unknown) => void} failed Told that this Layer is no more use.
   */
  constructor(kind, failed) {
    this.kind = kind;
    this.#control = kind.codec == 'av1' ? new QuantizerControl() : new BitrateControl(kind.codec == 'h264' && !!kind.obeys);
    this.#failed = failed;
  }

  /** @type {(picture: VideoFrame, order: {kbps: number, key: boolean, screen: boolean, mostSide: number, motion?: number}, number: number, done: Done) => void} */
  encode(picture, {kbps, key, screen, mostSide, motion}, number, done) {
    if (this.#watchdog.fed(now())) return this.#failed(this.#error ?? 'it gives no picture back in time'), void done();
    key ||= this.#previous == null || number - this.#previous > OLDEST_REFERENCE;
    key &&= !this.#jobs.some(job => job.key); // one may be on its way
    if (this.#control.skips?.(motion, number) && !key) return void done();
    const [width, height] = scaled(picture, Math.min(screen ? mostSide : this.#control.side(kbps, key, now()), mostSide));
    const afresh = this.#encoder?.state != 'configured' || width != this.#config?.width || height != this.#config.height;
    // It is still at work on pictures that are late, and this one would only be later.
    if (!afresh && this.#encoder?.encodeQueueSize && (number - this.#jobs[0]?.number) * TICK_MS > SLOW_MS) return void done();
    key ||= afresh;
    const {codec, obeys} = this.kind, plan = this.#control.plan(kbps, key, width * height);
    const config = encoderConfig(this.kind, width, height, plan.quantizer ? undefined : obeys ? plan.kbps : FIXED_KBPS);
    try {
      const encoder = afresh || !this.#encoder ? this.#restart() : this.#encoder;
      if (afresh || Math.abs((config.bitrate ?? 1) / (this.#config?.bitrate ?? 1) - 1) > LEAST_CHANGE) encoder.configure(this.#config = config);
      // Skipped ticks pass for the encoder too, or it would still be making up for a key frame after them.
      // libvpx takes its frame rate from the frames' ends, so none may begin before the last has ended.
      const duration = Math.round(1000 * TICK_MS * (obeys ? 1 : plan.kbps / FIXED_KBPS));
      const timestamp = this.#ended + (obeys ? duration * Math.max(number - this.#number - 1, 0) : 0);
      this.#ended = timestamp + duration;
      // Left to work out the display size from a visibleRect, Chromium gets 0 for a camera that it scales.
      const source = this.#converter?.convert(picture, width, height) ?? picture, {displayWidth, displayHeight} = source;
      const frame = new VideoFrame(source, {timestamp, duration, displayWidth, displayHeight, visibleRect: codec == 'h264' ? trim(picture, config) : undefined});
      if (source != picture) source.close();
      this.#number = number;
      try {
        encoder.encode(frame, frameOptions(key, plan.quantizer));
      } finally {
        frame.close();
      }
      this.#jobs.push({timestamp, number, key, plan, done, begun: now()});
    } catch (error) {
      this.#error = error; // the watchdog will tell, if it lasts
      done();
    }
  }

  close() {
    if (this.#encoder?.state == 'configured') this.#encoder.close();
    this.#jobs.splice(0).forEach(job => job.done());
  }

  #restart() {
    this.close();
    this.#previous = null;
    return this.#encoder = new VideoEncoder({
      output: (chunk, about) => this.#output(chunk, about?.decoderConfig?.colorSpace),
      error: error => this.#watchdog.erred(now(), error) && this.#failed(error),
    });
  }

  /** @type {(chunk: EncodedVideoChunk, colours?: VideoColorSpaceInit) => void} */
  #output(chunk, colours = {}) {
    if (this.kind.codec == 'vp8' && !this.#converter && !suitsVP8(colours)) {
      this.#converter = new Converter();
      return this.close();
    }
    while (this.#jobs.length && this.#jobs[0].timestamp < chunk.timestamp) this.#jobs.shift()?.done(); // dropped
    const job = this.#jobs.shift(), key = chunk.type == 'key', ref = key ? 0 : this.#previous;
    if (!job) return;
    this.#watchdog.gave(now() - job.begun, !!this.#encoder?.encodeQueueSize);
    this.#error = null;
    const fit = this.#control.made(job.plan, kbpsOf(chunk), key) && ref != null && chunk.byteLength <= MOST_BYTES;
    this.#previous = job.number;
    if (!job.done(fit ? {key, ref, data: bytesOf(chunk)} : undefined) || !fit) this.#previous = null;
  }
}
