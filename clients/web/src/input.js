// A camera or a microphone that stays open while it is wanted, though devices come and go. ../index.d.ts documents it.

const WISHES = {
  video: {width: {ideal: 1280}, height: {ideal: 720}, frameRate: {ideal: 30, max: 30}},
  audio: {echoCancellation: true, noiseSuppression: true, channelCount: 1, latency: 0.01},
};
// Each of these filters takes a steady or a low sound for noise.
const UNPROCESSED = {echoCancellation: false, noiseSuppression: false, autoGainControl: false, voiceIsolation: false};

export class Input extends EventTarget {
  /** @type {MediaStreamTrack | null} */
  track = null;
  /** @type {Error | null} */
  error = null;
  on = false;

  #kind;
  #music;
  #wishes;
  #chosen = '';
  #turn = 0;
  #enabled = true; // a track that takes the place of a disabled one must not unmute its party

  /**
   * @param {'audio' | 'video'} kind
   * @param {MediaTrackConstraints & {music?: boolean}} [wishes]
   */
  constructor(kind, {music = false, ...wishes} = {}) {
    super();
    this.#kind = kind;
    this.#music = music;
    this.#wishes = {...WISHES[kind], ...music && UNPROCESSED, ...wishes};
  }

  async open(deviceId = this.#chosen) {
    this.#chosen = deviceId;
    this.#reset(true); // a phone opens one camera at a time
    const turn = this.#turn;
    try {
      const track = await this.#first(deviceId, () => turn == this.#turn);
      if (turn != this.#turn) return track.stop();
      track.onended = () => this.track == track && this.#replace();
      if (this.#music) track.contentHint = 'music';
      this.track = Object.assign(track, {enabled: this.#enabled});
    } catch (error) {
      if (turn != this.#turn) return;
      // It stays off, so that nobody who was shown as muted is heard when a device turns up.
      Object.assign(this, {on: false, error});
    }
    this.dispatchEvent(new Event('change'));
  }

  close() {
    this.#reset(false);
  }

  async toggle() {
    return this.on ? this.close() : this.open();
  }

  /** @type {(on: boolean, error?: Error | null) => void} */
  #reset(on, error = null) {
    this.#turn++;
    this.#enabled = !on || (this.track?.enabled ?? this.#enabled);
    this.track?.stop();
    Object.assign(this, {on: on && !error, track: null, error});
    this.dispatchEvent(new Event('change'));
  }

  // The room's microphone is no stand-in for a stethoscope.
  async #replace() {
    if (this.#music) return this.#reset(true, new DOMException('the device has gone', 'NotFoundError'));
    await this.open();
    if (this.track) this.dispatchEvent(new Event('replaced'));
  }

  /**
   * Opens the chosen device, or else the usual one, or else any. One that has just gone may still be listed.
   * @param {string} chosen
   * @param {() => boolean} wanted
   */
  async #first(chosen, wanted) {
    const listed = async () => (await navigator.mediaDevices.enumerateDevices()).filter(({kind}) => kind == `${this.#kind}input`);
    const left = new Set([chosen, '']);
    let failure;
    for (const id of left) {
      try {
        return (await navigator.mediaDevices.getUserMedia({[this.#kind]: {...this.#wishes, ...id && {deviceId: {exact: id}}}})).getTracks()[0];
      } catch (error) {
        failure = /** @type {Error} */ (error);
      }
      if (failure.name == 'NotAllowedError' || this.#music) break;
      if (!id) for (const {deviceId} of await listed()) left.add(deviceId);
      if (!wanted()) break;
    }
    throw failure;
  }
}
