// What a person sends beside their camera and microphone: a screen, a second camera, and a stethoscope or another sound.
import {$} from './dom.js';
import {flash} from './status.js';
import {STATUS} from './words.js';
/** @import {Call, Publication, PublishOptions} from '../src/index.js' */

// What cleans up a voice would take a heartbeat for noise.
const UNTREATED = {echoCancellation: false, noiseSuppression: false, autoGainControl: false};

export class Extra {
  /** @type {MediaStreamTrack | null} */
  track = null;

  #call;
  #options;
  #changed;
  /** @type {Promise<Publication | void>} */
  #published = Promise.resolve();
  #turn = 0;
  #paused = false;

  /**
   * @param {Call} call
   * @param {PublishOptions} options
   * @param {() => void} changed
   */
  constructor(call, options, changed) {
    this.#call = call;
    this.#options = options;
    this.#changed = changed;
  }

  /**
   * Resolves to false if it could not be opened or sent.
   * @param {() => Promise<MediaStream>} open
   */
  async start(open) {
    const turn = this.#release();
    try {
      const [track] = (await open()).getTracks();
      await this.#published; // the last is closed by then
      if (turn != this.#turn) return track.stop(), true;
      track.enabled = !this.#paused;
      const published = this.#call.publish(this.track = track, this.#options);
      this.#published = published.catch(() => {});
      const publication = await published;
      if (publication.closed) throw new Error('it has ended already');
      publication.addEventListener('close', () => turn == this.#turn && this.stop());
      this.#changed();
      return true;
    } catch {
      if (turn == this.#turn) this.stop();
      return false;
    }
  }

  /** @param {boolean} paused This holds for its later tracks too. */
  pause(paused) {
    this.#paused = paused;
    if (this.track) this.track.enabled = !paused;
  }

  stop() {
    this.#release();
    this.#changed();
  }

  #release() {
    this.track?.stop();
    this.track = null;
    this.#published = this.#published.then(publication => publication?.close());
    return ++this.#turn;
  }
}

/**
 * One whose device is chosen from a list, of which the first is none.
 * @type {(call: Call, kind: 'audio' | 'video', options: PublishOptions, changed: () => void) => Extra}
 */
export function listed(call, kind, options, changed) {
  const select = $(`second-${kind}input`, HTMLSelectElement);
  const extra = new Extra(call, options, () => {
    if (!extra.track) select.value = '';
    changed();
  });
  const wishes = kind == 'audio' ? UNTREATED : {width: 1280, height: 720, frameRate: {max: 30}};
  select.disabled = !call.maySend(options.name) || call.noPicture && kind == 'video';
  select.onchange = async () => {
    const deviceId = {exact: select.value};
    if (!select.value) extra.stop();
    else if (!await extra.start(() => navigator.mediaDevices.getUserMedia({[kind]: {...wishes, deviceId}}))) flash(STATUS.unsent);
  };
  return extra;
}
