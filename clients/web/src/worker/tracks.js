// The encoders of the tracks that a page publishes beside its camera and microphone.
import {Audio} from './audio/encode.js';
import {STEPS} from './strain.js';
import {Video} from './video/encode.js';
/** @import {Endpoint} from './frame.js' */

export class Encoders {
  #endpoint;
  #agreement;
  #failed;
  #step = STEPS[0];
  /** By the page's ids. @type {Map<number, Video | Audio>} */
  #all = new Map();
  /** By the worklet's inputs. @type {Map<number, {id: number, music: boolean}>} */
  #sounds = new Map();

  /**
   * @param {Endpoint} endpoint
   * @param {import('./video/agree.js').Agreement} agreement
   * @param {(why: string) => void} failed
   */
  constructor(endpoint, agreement, failed) {
    this.#endpoint = endpoint;
    this.#agreement = agreement;
    this.#failed = failed;
  }

  /**
   * Takes a track that the endpoint has published.
   * @param {{id: number, content: string, input?: number}} track
   * @param {import('./video/history.js').History} [history]
   */
  open({id, content, input}, history) {
    const endpoint = this.#endpoint, open = () => this.#all.has(id);
    if (input) {
      /** @type {Pick<Endpoint, 'call'>} */
      const writer = {call: (name, data, captured) => open() && endpoint.call(name, data, captured, id)};
      this.#all.set(id, new Audio(writer, undefined, this.#failed));
      this.#sounds.set(input, {id, music: content == 'music'});
    } else {
      /** @type {Pick<Endpoint, 'orders' | 'writeVideo'>} */
      const writer = {orders: () => open() ? endpoint.orders(id) : [], writeVideo: (captured, made) => open() && endpoint.writeVideo(captured, made, id)};
      this.#all.set(id, Object.assign(new Video(writer, this.#agreement, undefined, this.#failed), {screen: content == 'detail', history, step: this.#step}));
      this.setGives(id, false); // which starts its ticks
    }
  }

  /** @param {import('./strain.js').Step} step */
  set step(step) {
    this.#step = step;
    for (const encoder of this.#all.values()) if (encoder instanceof Video) encoder.step = step;
  }

  /** @type {(id: number, gives: boolean) => void} */
  setGives(id, gives) {
    const encoder = this.#all.get(id);
    if (encoder instanceof Audio) encoder.muted = !gives;
    else if (!gives) encoder?.blank();
  }

  /** @type {(id: number, picture: VideoFrame, captured: number, drawn: boolean) => void} */
  takePicture(id, picture, captured, drawn) {
    const encoder = this.#all.get(id);
    if (encoder instanceof Video) encoder.take(picture, captured, drawn);
    else picture.close();
  }

  /** @type {(input: number, samples: Float32Array<ArrayBuffer>, captured: number) => void} */
  takeSound(input, samples, captured) {
    const sound = this.#sounds.get(input), encoder = sound && this.#all.get(sound.id);
    if (encoder instanceof Audio) encoder.take(samples, captured, sound?.music);
  }

  /** @param {number} id */
  close(id) {
    this.#all.get(id)?.stop();
    if (this.#all.delete(id)) this.#endpoint.call('closeTrack', null, id);
  }

  stop() {
    for (const id of this.#all.keys()) this.close(id);
  }
}
