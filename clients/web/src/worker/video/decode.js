// Decodes one layer of one party's picture, in whichever codec its key frames are.
import {now} from '../endpoint.js';
import {MOST_FRAMES, REOPEN_MS} from '../frame.js';
import {Watchdog} from '../watchdog.js';
import {decoderConfig} from './codecs.js';
import {codecOf, fits} from './size.js';
import {unbuffered} from './sps.js';
/** @import {Frame, Host} from '../frame.js' */
/** @import {Codec} from './codecs.js' */

// What one party can make us hold in a decoder that is behind.
const MOST_BYTES = 8 << 20;

export class Decoder {
  #host;
  #inSoftware;
  #output;
  /** @type {VideoDecoder | undefined} */
  #decoder;
  /** Nothing, if the stream is one that we will not decode. @type {Codec | undefined} */
  codec;
  #software = false;
  /** @type {Frame[]} */
  #frames = [];
  /** @type {Map<Codec, number>} */
  #opened = new Map();
  #watchdog = new Watchdog();

  /**
   * @param {Host} host
   * @param {Set<Codec>} inSoftware The codecs whose usual decoder has failed.
   * @param {(frame: Frame, picture: VideoFrame) => void} output Must close the picture.
   */
  constructor(host, inSoftware, output) {
    this.#host = host;
    this.#inSoftware = inSoftware;
    this.#output = output;
  }

  get #working() {
    return this.#decoder?.state == 'configured' ? this.#decoder : undefined;
  }

  /**
   * Says whether there was a decoder to take the frame.
   * @param {Frame} frame
   */
  decode(frame) {
    const codec = frame.key ? codecOf(frame.data) : this.codec;
    if (!codec || !fits(codec, frame.data)) this.#refuse(frame.key && (codec ?? 'an unknown codec'));
    else if (frame.key && (codec != this.codec || !this.#working)) this.#open(codec);
    if (this.#frames.length >= MOST_FRAMES || this.#frames.reduce((bytes, {data}) => bytes + data.length, 0) > MOST_BYTES) this.close();
    if (this.#working && this.#watchdog.fed(frame.at)) this.#giveUp('it gives no picture back in time');
    if (!this.#working) return false;
    this.#frames.push(frame);
    try {
      const data = frame.key && codec == 'h264' ? unbuffered(frame.data) : frame.data;
      this.#working.decode(new EncodedVideoChunk({type: frame.key ? 'key' : 'delta', timestamp: frame.number, data}));
    } catch { // it is not the key frame that it was said to be
      this.close();
    }
    return true;
  }

  close() {
    this.#working?.close();
  }

  /** @param {string | false} keyFrameIn */
  #refuse(keyFrameIn) {
    this.#open();
    if (keyFrameIn) this.#host.failed?.(`${keyFrameIn}: a page decodes only AV1, H.264 and VP8, in 8-bit 4:2:0, up to about 1920 by 1080`);
  }

  /** @param {Codec} [codec] */
  #open(codec) {
    this.close();
    this.codec = codec;
    this.#frames = [];
    if (!codec || now() < (this.#opened.get(codec) ?? 0) + REOPEN_MS) return;
    this.#opened.set(codec, now());
    this.#decoder = new VideoDecoder({
      output: picture => this.#decoded(picture),
      error: error => this.#watchdog.erred(now(), error) && this.#giveUp(error),
    });
    this.#software = this.#inSoftware.has(codec);
    this.#decoder.configure(decoderConfig(codec, this.#software));
  }

  /**
   * The usual decoder gives way to one in software, and that to another codec. If the sender has none, they take turns.
   * @param {unknown} why
   */
  #giveUp(why) {
    if (!this.codec) return;
    this.close();
    this.#watchdog = new Watchdog();
    this.#inSoftware[this.#software ? 'delete' : 'add'](this.codec);
    if (this.#software) this.#host.undecodable(this.codec);
    this.#host.failed?.(`${this.codec}: ${why}`);
  }

  /** @param {VideoFrame} picture */
  #decoded(picture) {
    while (this.#frames.length && this.#frames[0].number < picture.timestamp) this.#frames.shift();
    const frame = this.#frames.shift();
    if (!frame) return picture.close();
    this.#watchdog.gave(now() - frame.at, this.#software && !!this.#decoder?.decodeQueueSize);
    this.#output(frame, picture);
  }
}
