// The last pictures that were sent of one track, so that another party's mark can be shown on the very one. See journal/pointing.md.
import {decoderConfig, FPS} from './codecs.js';
import {codecOf} from './size.js';
import {unbuffered} from './sps.js';

/**
 * @typedef {{number: number, key: boolean, data: Uint8Array}} Sent
 * @typedef {{frame: number, stay: number, picture: ImageBitmap}} Found
 */

// Time for a picture to be shown, and for a mark to come back though it is lost several times.
const KEPT = 4 * FPS;
// A decoder that is this far behind is given up until the next key frame.
const MOST_BEHIND = 10 * KEPT;
// For a slow device to decode all that is kept, and for a camera to give its next picture.
const DECODE_MS = 10000, NEXT_MS = 1000;
// Which next picture is waited for.
const ANY = 0, TO_BE_SENT = 1;

/** @type {(picture: VideoFrame, frame: number) => Promise<Found | undefined>} */
const found = (picture, frame) => createImageBitmap(picture).then(picture => ({frame, stay: 0, picture}), () => undefined);

/**
 * Resolves to a function that makes the picture again. A decoder has few of its own to lend.
 * @param {VideoFrame} picture
 */
async function copy(picture) {
  const {format, timestamp, visibleRect, colorSpace} = picture, pixels = new Uint8Array(picture.allocationSize());
  const shape = {format, timestamp, codedWidth: visibleRect?.width, codedHeight: visibleRect?.height, colorSpace: colorSpace.toJSON(), layout: await picture.copyTo(pixels)};
  return () => new VideoFrame(pixels, /** @type {VideoFrameBufferInit} */ (shape));
}

/** Promises of pictures, by their numbers. */
class Awaited {
  /** @type {Map<number, PromiseWithResolvers<Found | undefined>>} */
  #all = new Map();

  /** @type {(number: number, ms: number) => Promise<Found | undefined>} */
  wait(number, ms) {
    const waiter = this.#all.get(number) ?? Promise.withResolvers(), timer = setTimeout(waiter.resolve, ms);
    this.#all.set(number, waiter);
    return waiter.promise.finally(() => (clearTimeout(timer), this.#all.delete(number)));
  }

  /** @type {(number: number, picture: VideoFrame, frame?: number) => void} */
  offer(number, picture, frame = number) {
    this.#all.get(number)?.resolve(found(picture, frame));
  }
}

/** One layer's newest frames as they were encoded, and a decoder that has had all those before them. */
class Trail {
  /** @type {Sent[]} */
  frames = [];

  #awaited = new Awaited();
  /** How many of the frames it has had too, on its way to a mark's. */
  #ahead = 0;
  /** Their pictures, until they are too old. @type {Map<number, Promise<(() => VideoFrame) | void>>} */
  #early = new Map();
  /** @type {VideoDecoder | undefined} */
  #decoder;

  /** @param {Sent} frame */
  add(frame) {
    if (this.frames.push(frame) <= KEPT) return;
    const [oldest] = this.frames.splice(0, 1);
    this.#early.delete(oldest.number);
    if (this.#ahead) this.#ahead--;
    else this.#decode(oldest);
  }

  /** @param {number} number */
  async find(number) {
    while (this.frames[this.#ahead]?.number <= number) this.#decode(this.frames[this.#ahead++]);
    if (!this.#early.has(number)) return this.#decoder?.state == 'configured' ? this.#awaited.wait(number, DECODE_MS) : undefined;
    const picture = (await this.#early.get(number))?.();
    return picture && found(picture, number).finally(() => picture.close());
  }

  close() {
    if (this.#decoder?.state == 'configured') this.#decoder.close();
  }

  /** @param {VideoFrame} picture */
  async #decoded(picture) {
    const number = picture.timestamp;
    this.#awaited.offer(number, picture);
    if (number >= this.frames[0].number) await this.#early.set(number, copy(picture).catch(() => {})).get(number);
    picture.close();
  }

  /** @param {Sent} frame */
  #decode({number, key, data}) {
    const codec = key && codecOf(data);
    if (codec || Number(this.#decoder?.decodeQueueSize) > MOST_BEHIND) this.close();
    if (codec) {
      this.#decoder = new VideoDecoder({output: picture => this.#decoded(picture), error() {}}); // an error closes it
      this.#decoder.configure(decoderConfig(codec, false));
    }
    if (this.#decoder?.state != 'configured') return;
    try {
      this.#decoder.decode(new EncodedVideoChunk({type: key ? 'key' : 'delta', timestamp: number, data: codec == 'h264' ? unbuffered(data.slice()) : data}));
    } catch { // it is not the key frame that it was said to be
      this.close();
    }
  }
}

export class History {
  /** @type {Trail[]} */
  #layers = [];
  #next = new Awaited();
  #keeping;

  /** @param {boolean} keeping Without it, only the next picture can be found. */
  constructor(keeping) {
    this.#keeping = keeping;
  }

  /** @param {import('./encode.js').Tick} tick */
  sent({number, encodings}) {
    if (!this.#keeping) return;
    for (const {layer, key, data} of encodings) (this.#layers[layer] ??= new Trail()).add({number, key, data});
  }

  /** @type {(picture: VideoFrame, number: number, toBeSent: boolean) => void} */
  captured(picture, number, toBeSent) {
    this.#next.offer(ANY, picture, number);
    if (toBeSent) this.#next.offer(TO_BE_SENT, picture, number);
  }

  /** The next picture that the others will get, so that word of it is there before they show it. With nobody to get one, any will do. */
  async freeze() {
    return await this.#next.wait(TO_BE_SENT, NEXT_MS) ?? this.#next.wait(ANY, NEXT_MS);
  }

  /**
   * If that picture is no longer kept, the next one stands in for it.
   * @param {number} number
   */
  async find(number) {
    const trail = this.#layers.find(trail => trail?.frames.some(frame => frame.number == number));
    return await trail?.find(number) ?? this.#next.wait(ANY, NEXT_MS);
  }

  close() {
    this.#layers.splice(0).forEach(trail => trail.close());
  }
}

/** Finds the picture for a mark: from a History if it is our own, and otherwise the one that is shown. */
export class Pictures {
  #party;
  #players;
  #keeping;
  /** @type {Map<string, History>} */
  #histories = new Map();

  /**
   * @param {string} party
   * @param {Map<string, import('../play.js').Player>} players
   * @param {boolean} keeping
   */
  constructor(party, players, keeping) {
    this.#party = party;
    this.#players = players;
    this.#keeping = keeping;
  }

  /** @param {string} track */
  keep(track) {
    return this.#histories.set(track, new History(this.#keeping)).get(track);
  }

  /** @param {{party: string, track: string, frame?: number}} name Without a frame, it is the present one. */
  async find({party, track, frame}) {
    const own = this.#histories.get(track);
    if (party == this.#party) return frame === undefined ? own?.freeze() : own?.find(frame);
    return this.#players.get(track == 'camera' ? party : `${party} ${track}`)?.video.freeze(frame);
  }
}
