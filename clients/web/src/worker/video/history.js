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
    this.#all.get(number)?.resolve(createImageBitmap(picture).then(picture => ({frame, stay: 0, picture}), () => undefined));
  }
}

/** One layer's newest frames as they were encoded, and a decoder that has had all those before them. */
class Trail {
  /** @type {Sent[]} */
  frames = [];

  #awaited = new Awaited();
  /** @type {VideoDecoder | undefined} */
  #decoder;

  /** @param {Sent} frame */
  add(frame) {
    if (this.frames.push(frame) > KEPT) this.#decodeOldest();
  }

  /** @param {number} number */
  async find(number) {
    while (this.frames[0]?.number <= number) this.#decodeOldest();
    if (this.#decoder?.state == 'configured') return this.#awaited.wait(number, DECODE_MS);
  }

  close() {
    if (this.#decoder?.state == 'configured') this.#decoder.close();
  }

  #decodeOldest() {
    const [{number, key, data}] = this.frames.splice(0, 1), codec = key && codecOf(data);
    if (codec || Number(this.#decoder?.decodeQueueSize) > MOST_BEHIND) this.close();
    if (codec) {
      const output = (/** @type {VideoFrame} */ picture) => (this.#awaited.offer(picture.timestamp, picture), picture.close());
      this.#decoder = new VideoDecoder({output, error() {}}); // an error closes it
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

  /** @type {(picture: VideoFrame, number: number) => void} */
  captured(picture, number) {
    this.#next.offer(0, picture, number);
  }

  /**
   * If that picture is no longer kept, the next one stands in for it.
   * @param {number} number
   */
  async find(number) {
    const trail = this.#layers.find(trail => trail?.frames.some(frame => frame.number == number));
    return await trail?.find(number) ?? this.#next.wait(0, NEXT_MS);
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

  /** @param {{party: string, track: string, frame: number}} name */
  async find({party, track, frame}) {
    if (party == this.#party) return this.#histories.get(track)?.find(frame);
    return this.#players.get(track == 'camera' ? party : `${party} ${track}`)?.video.freeze();
  }
}
