// @ts-nocheck
// From a camera to the endpoint, at the sizes that it orders.
import {leapt, now} from '../endpoint.js';
import {bytesOf} from '../frame.js';
import {Watchdog} from '../watchdog.js';
import {FPS, videoConfig} from './codecs.js';

const TICK_MS = 1000 / FPS;
// The short side of the picture, and the kbit/s that it suits. A new size costs a key frame, so it waits for one
// that is due anyway, or until the bitrate has been out of that range for RESIZE_MS. Under least an encoder overshoots.
const SIZES = [
  {side: 240, suits: [0, 600], least: 0},
  {side: 360, suits: [300, 1400], least: 0},
  {side: 720, suits: [1000, Infinity], least: 400},
];
const RESIZE_MS = 3000;
const RECENT_WEIGHT = 0.15, FIRST_KBPS = 600;
// The sender has already paid for a key frame by skipping, but an encoder pays again, with a second of frames at a third of their
// order. So its yield, made over asked for, is followed, and each order is divided by that. See journal/browser.md.
const YIELD_WEIGHT = 0.3, LEAST_YIELD = 0.5, MOST_YIELD = 2;
// An encoder that cannot take a new bitrate is left at this one, and told that its frames last longer or shorter.
const FIXED_KBPS = 1000;
// An encoder that has said nothing for this long has dropped the picture.
const ENCODE_MS = 600;
const MOST_STRAIN = 0.25, EASE_MS = 60000, MOST_MISSED_MS = 60000;
// A picture that is older than this once encoded can hardly be shown. A screen eases when the encoder has made most so for longer than a hitch does.
const SLOW_MS = 300, SLOW_WEIGHT = 1 / 6, MOST_SLOW = 0.5, LASTING_MS = 2000;
// A picture that takes under this share of its order for a second has all the bits that it can use.
const SATED_SHARE = 0.25;
// Within the endpoint's limits.
const MOST_BYTES = 1_000_000, OLDEST_REFERENCE = 2000;

const kbpsOf = ({byteLength}) => byteLength * FPS / 125;

// A picture that Chromium's H.264 scales down to exactly its own shape is a key frame at each new bitrate. Two pixels fewer avoid that.
function trim({visibleRect: {x, y, width, height}}, to) {
  return {x, y, width: width > to.width && width * to.height == height * to.width ? width - 2 : width, height};
}

// An encoder does not turn pixels. It says how they lie in its decoderConfig, which is not sent.
let easel;
function upright(picture) {
  if (!picture.rotation && !picture.flip) return picture;
  const {displayWidth: width, displayHeight: height, timestamp} = picture;
  if (easel?.width != width || easel.height != height) easel = new OffscreenCanvas(width, height);
  easel.getContext('2d', {alpha: false}).drawImage(picture, 0, 0, width, height);
  picture.close();
  return new VideoFrame(easel, {timestamp});
}

/** The camera's ticks, 30 a second whatever it really does. They are encoded side by side, and written in order. */
export class Video {
  /** Those that will do, best first. */
  encoders = [];
  /** A screen gives pictures only when it changes, and its text needs its pixels more than its frames do. */
  screen = false;
  /** Until then, the largest size is not used. */
  easeUntil = 0;
  /** The same for a screen, which eases only if it would otherwise not be seen. */
  easeScreenUntil = 0;

  #endpoint;
  #record;
  #failed;
  #layers = [];
  #ticks = []; // not yet written
  #number = 0;
  #next; // when the next tick is due
  #leapt; // by the last tick
  #timer;
  #strain = 0; // the share of recent pictures that found the encoders behind
  #slow = 0; // the share of a screen's recent pictures that took too long
  #slowSince; // when that became most of them
  #small = 0; // how many pictures in a row took little of their order
  #last;

  /** failed is told why, whenever an encoder is given up. */
  constructor(endpoint, record, failed) {
    this.#endpoint = endpoint;
    this.#record = record;
    this.#failed = failed;
  }

  /** Whether the picture is so still that a higher bitrate would not sharpen it. */
  get sated() {
    return this.#small >= FPS;
  }

  /** Takes a picture, which it closes. */
  take(picture, captured) {
    picture = upright(picture);
    this.#last?.close();
    this.#last = this.screen ? picture : null; // a camera has few to lend
    if (now() > this.#next - TICK_MS) this.#tick(picture, captured); // or the camera is faster than 30
    if (!this.screen) picture.close();
  }

  /** Forgets the last picture. Ticks go on, empty. */
  blank() {
    this.#last?.close();
    this.#last = null;
    if (!this.#timer) this.#tick(null, now());
  }

  stop() {
    clearTimeout(this.#timer);
    this.take = picture => picture.close();
    this.#ticks.forEach(tick => tick.awaited = 0);
    this.#write();
  }

  #tick(picture, captured) {
    // Ticks that were missed while the Worker was held up count as skipped. A leap has none, since it may be no time at all.
    const t = now();
    this.#next = Math.max(this.#next === undefined ? t : this.#next + leapt() - this.#leapt, t - MOST_MISSED_MS);
    this.#leapt = leapt();
    for (; this.#next < t - 2 * TICK_MS; this.#next += TICK_MS) this.#ticks.push({number: this.#number++, captured: Math.min(this.#next, captured), awaited: 0, encodings: []});
    this.#write();
    // A picture may come up to a tick early or late, so that a camera's jitter neither drops nor doubles one.
    this.#next = Math.max(this.#next + TICK_MS, now() - TICK_MS / 2);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#tick(this.screen ? this.#last : null, now()), this.#next + TICK_MS - now());

    const behind = this.#ticks.filter(tick => tick.awaited).length >= 3;
    if (picture) this.#noteStrain(behind);
    const orders = picture && !behind ? this.#endpoint.orders() : [];
    const tick = {number: this.#number++, captured, begun: t, awaited: orders.length, encodings: []};
    this.#ticks.push(tick);
    for (const order of orders) {
      const layer = this.#layers[order.layer] ??= new Layer((kind, why) => this.#replace(kind, why));
      layer.encode(picture, order, this, tick.number, encoding => {
        if (!this.#ticks.includes(tick)) return false;
        if (encoding) tick.encodings.push({...encoding, layer: order.layer, kbps: order.kbps});
        tick.awaited--;
        this.#write();
        return true;
      });
    }
    this.#write();
  }

  // A machine that cannot keep up does better with fewer pixels than with fewer pictures.
  #noteStrain(behind) {
    this.#strain += (behind - this.#strain) / FPS;
    if (this.#strain > MOST_STRAIN) this.easeUntil = now() + EASE_MS;
  }

  #noteDelay({captured, begun}) {
    const t = now(), slow = t - captured > SLOW_MS && t - begun > SLOW_MS / 2; // fewer pixels do not help one that came late
    this.#slow += (slow - this.#slow) * SLOW_WEIGHT;
    this.#slowSince = this.#slow > MOST_SLOW ? this.#slowSince ?? t : undefined;
    if (t - this.#slowSince > LASTING_MS) this.easeScreenUntil = t + EASE_MS;
  }

  #write() {
    while (this.#ticks.length && (this.#ticks[0].awaited == 0 || now() - this.#ticks[0].captured > ENCODE_MS)) {
      const tick = this.#ticks.shift();
      const [thinnest] = tick.encodings.sort((a, b) => a.kbps - b.kbps);
      if (thinnest) this.#small = kbpsOf(thinnest.data) < SATED_SHARE * thinnest.kbps ? this.#small + 1 : 0;
      if (this.screen && (thinnest || tick.awaited)) this.#noteDelay(tick);
      this.#record?.video(tick);
      this.#endpoint.writeVideo(tick.captured, tick.encodings);
    }
  }

  /** Gives up a codec that another party cannot decode, unless it is the last. */
  avoid(codec) {
    const others = this.encoders.filter(encoder => encoder.codec != codec);
    if (others.length) this.encoders = others;
  }

  // It goes to the back, since the others may be no better, and what ails it may pass.
  #replace(kind, why) {
    if (kind == this.encoders[0]) this.encoders = [...this.encoders.slice(1), kind];
    this.#failed?.(`${kind.codec}: ${why}`);
  }
}

// One encoding of the camera. Each picture is predicted from the last that this encoder made.
class Layer {
  #encoder;
  #kind; // its entry in Video.encoders
  #watchdog;
  #config = {};
  #jobs = [];
  #previous = null; // the frame that the next refers to, or null if that must be a key frame
  #size = 1;
  #suited = now(); // when the size last suited the bitrate
  #recent = FIRST_KBPS;
  #yield = 1;
  #timestamp = 0;
  #number = 0;
  #failed;
  #error;

  constructor(failed) {
    this.#failed = failed;
  }

  /** Calls done with the encoding, or with nothing. done says whether it was still of use. */
  encode(picture, {kbps, key}, {encoders: [kind], screen, easeUntil, easeScreenUntil}, number, done) {
    const {codec, obeys} = kind;
    if (kind != this.#kind || !this.#watchdog) this.#watchdog = new Watchdog();
    if (this.#watchdog.fed(now())) return this.#giveUp('it gives no picture back in time'), done();
    key = (key || this.#previous == null || number - this.#previous > OLDEST_REFERENCE) && !this.#jobs.some(job => job.key); // one may be on its way
    this.#recent += (kbps - this.#recent) * RECENT_WEIGHT;
    const side = Math.min(screen ? SIZES.at(-1).side : this.#chooseSize(kbps, key), now() < (screen ? easeScreenUntil : easeUntil) ? SIZES.at(-2).side : Infinity);
    const {displayWidth: w, displayHeight: h} = picture;
    const scale = Math.min(1, side / Math.min(w, h), side * 16 / 9 / Math.max(w, h)), fit = n => Math.max(8 * Math.round(n * scale / 8), 16);
    const old = this.#config, afresh = this.#encoder?.state != 'configured' || kind != this.#kind || fit(w) != old.width || fit(h) != old.height;
    // It is still at work on pictures that are late, and this one would only be later.
    if (!afresh && this.#encoder.encodeQueueSize && (number - this.#jobs[0]?.number) * TICK_MS > SLOW_MS) return done();
    if (!(key ||= afresh)) kbps /= this.#yield;
    const config = videoConfig(kind, fit(w), fit(h), obeys ? kbps : FIXED_KBPS);
    try {
      if (afresh) this.#restart(kind);
      if (this.#encoder.state != 'configured' || Math.abs(config.bitrate / old.bitrate - 1) > 0.04) this.#encoder.configure(this.#config = config);
      // Skipped ticks pass for the encoder too, or it would still be making up for a key frame after them.
      const duration = Math.round(1000 * TICK_MS * (obeys ? 1 : kbps / FIXED_KBPS)), timestamp = this.#timestamp += duration * (obeys ? number - this.#number : 1);
      // Left to work out the display size from a visibleRect, Chromium gets 0 for a camera that it scales.
      const frame = new VideoFrame(picture, {timestamp, duration, displayWidth: w, displayHeight: h, visibleRect: codec == 'h264' ? trim(picture, config) : undefined});
      this.#number = number;
      try {
        this.#encoder.encode(frame, {keyFrame: key});
      } finally {
        frame.close();
      }
      this.#jobs.push({timestamp, number, key, kbps, done, begun: now()});
    } catch (error) {
      this.#error = error; // the watchdog will tell, if it lasts
      done();
    }
  }

  #giveUp(why) {
    if (this.#encoder?.state == 'configured') this.#encoder.close();
    this.#failed(this.#kind, this.#error ?? why);
    this.#watchdog = this.#error = null;
  }

  #chooseSize(kbps, key) {
    const {suits: [low, high], least} = SIZES[this.#size], step = (this.#recent > high) - (this.#recent < low || kbps < least);
    const change = step && (key || kbps < least || now() - this.#suited > RESIZE_MS);
    if (change) this.#size += step;
    if (change || !step) this.#suited = now();
    return SIZES[this.#size].side;
  }

  #restart(kind) {
    this.#kind = kind;
    if (this.#encoder?.state == 'configured') this.#encoder.close();
    this.#jobs.splice(0).forEach(job => job.done());
    this.#previous = null;
    this.#encoder = new VideoEncoder({
      output: chunk => this.#output(chunk),
      error: error => this.#watchdog?.erred(now(), error) && this.#giveUp(error),
    });
  }

  #output(chunk) {
    while (this.#jobs.length && this.#jobs[0].timestamp < chunk.timestamp) this.#jobs.shift().done(); // dropped
    const job = this.#jobs.shift(), key = chunk.type == 'key', ref = this.#previous;
    if (!job) return;
    this.#watchdog?.gave(now() - job.begun, this.#encoder.encodeQueueSize > 0);
    this.#error = null;
    const yielded = Math.min(Math.max(kbpsOf(chunk) / job.kbps, LEAST_YIELD), MOST_YIELD);
    if (!key) this.#yield *= (yielded / this.#yield) ** YIELD_WEIGHT;
    const fit = (key || ref != null) && chunk.byteLength <= MOST_BYTES;
    this.#previous = job.number;
    if (!job.done(fit && {key, ref: key ? 0 : ref, data: bytesOf(chunk)}) || !fit) this.#previous = null;
  }
}
