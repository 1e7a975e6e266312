// @ts-nocheck
// The camera, the microphone and the loudspeaker: choosing them, opening them, and noticing when they go.

const WISHES = {
  videoinput: {width: {ideal: 1280}, height: {ideal: 720}, frameRate: {ideal: 30, max: 30}},
  audioinput: {echoCancellation: true, noiseSuppression: true, channelCount: 1},
};

/** One of the two inputs. It calls changed whenever its track or its trouble does. */
export class Input {
  track = null;
  /** Why it could not be opened, or null. */
  trouble = null;

  #kind;
  #select;
  #changed;
  #turn = 0;

  constructor(kind, changed) {
    this.#kind = kind;
    this.#changed = changed;
    this.#select = document.getElementById(kind);
    this.#select.onchange = () => this.track && this.open();
  }

  async open() {
    const turn = ++this.#turn, chosen = this.#select.value, media = this.#kind.slice(0, 5);
    this.track?.stop(); // a phone opens one camera at a time
    try {
      const [track] = (await navigator.mediaDevices.getUserMedia({[media]: {...WISHES[this.#kind], ...chosen && {deviceId: {exact: chosen}}}})).getTracks();
      if (turn != this.#turn) return track.stop();
      track.onended = () => this.#set(null, {name: 'NotFoundError'}); // unplugged
      await listDevices();
      if (turn != this.#turn) return track.stop();
      this.#select.value = track.getSettings().deviceId;
      this.#set(track, null);
    } catch (error) {
      if (turn == this.#turn) this.#set(null, error);
    }
  }

  /** Lets go of the device, so that its light goes out. */
  close() {
    this.#turn++;
    this.track?.stop();
    this.#set(null, null);
  }

  toggle() {
    return this.track ? this.close() : this.open();
  }

  #set(track, trouble) {
    Object.assign(this, {track, trouble});
    this.#changed();
  }
}

/** Fills the three lists, and hides any that offers no choice at all. */
export async function listDevices() {
  const all = await navigator.mediaDevices.enumerateDevices();
  for (const kind of ['videoinput', 'audioinput', 'audiooutput']) {
    const select = document.getElementById(kind), chosen = select.value;
    const devices = all.filter(device => device.kind == kind && device.deviceId);
    select.replaceChildren(...devices.map(({label, deviceId}, i) => new Option(label || `Device ${i + 1}`, deviceId, false, deviceId == chosen)));
    select.parentElement.hidden = !devices.length || kind == 'audiooutput' && !AudioContext.prototype.setSinkId;
  }
}
