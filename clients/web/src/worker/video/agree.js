// Which codec a party sends: the best that it has and that every other party decodes. See journal/av1.md.
/** @import {Endpoint} from '../frame.js' */
/** @import {Codec, Kind} from './codecs.js' */

// As in internal/endpoint/codecs.go.
const BITS = {h264: 1, vp8: 2, av1: 4};
// How long a device that was short of CPU does without AV1. It doubles each time, since to find that out again costs a few pictures.
const FIRST_REST_MS = 15_000, LONGEST_REST_MS = 3_600_000;
// A call in AV1 takes up to two cores, so a device with no more does not try.
const LEAST_CORES = 3;

export class Agreement {
  #endpoint;
  #encoders;
  #decoders;
  #resting = false;
  #restMs = FIRST_REST_MS;

  /**
   * @param {Endpoint} endpoint
   * @param {Kind[]} encoders Best first.
   * @param {Codec[]} decoders
   */
  constructor(endpoint, encoders, decoders, cores = navigator.hardwareConcurrency) {
    this.#endpoint = endpoint;
    this.#encoders = encoders;
    this.#decoders = decoders.reduce((bits, codec) => bits | BITS[codec], 0);
    if (cores < LEAST_CORES) this.rest(Infinity);
    this.#announce();
  }

  get encoder() {
    return this.#best(this.#affordable(this.#endpoint.decodable()));
  }

  /** Chromium's real-time AV1 can take a change in flat shapes for none, and so show a clean but wrong digit. See journal/bugs/screen-shows-wrong-digits.md. */
  get screenEncoder() {
    return this.#best(this.#endpoint.decodable() & ~BITS.av1);
  }

  /**
   * If no codec suits everyone, it is one that a native party expects.
   * @param {number} wanted
   */
  #best(wanted) {
    return /** @type {Kind} */ (this.#encoders.find(({codec}) => wanted & BITS[codec]) ?? this.#encoders.find(({codec}) => codec != 'av1'));
  }

  /**
   * It goes to the back, since the others may be no better, and what ails it may pass.
   * @param {Kind} failed
   */
  encoderFailed(failed) {
    this.#encoders = [...this.#encoders.filter(kind => kind != failed), failed];
  }

  /** @param {Codec} codec */
  decoderFailed(codec) {
    this.#decoders &= ~BITS[codec];
    this.#announce();
  }

  /** This device is short of CPU, so for a while it neither sends AV1 nor takes it. */
  rest(ms = this.#restMs) {
    if (this.#resting) return;
    this.#resting = true;
    this.#announce();
    if (ms == Infinity) return;
    setTimeout(() => {
      this.#resting = false;
      this.#announce();
    }, ms);
    this.#restMs = Math.min(2 * ms, LONGEST_REST_MS);
  }

  /** @param {number} bits */
  #affordable(bits) {
    return this.#resting ? bits & ~BITS.av1 : bits;
  }

  #announce() {
    this.#endpoint.call('setDecoders', null, this.#affordable(this.#decoders));
  }
}
