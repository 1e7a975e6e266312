// Someone else in the call. ../index.d.ts documents this.

export class Party {
  video = document.createElement('canvas');
  muted = false;
  cameraOff = false;
  screen = false;
  reachable = true;
  frozen = true;
  speaking = false;

  #voice;
  #volume = 1;

  /**
   * @param {string} name
   * @param {ReturnType<import('./sound.js').Sound['voice']>} voice
   */
  constructor(name, voice) {
    this.name = name;
    this.#voice = voice;
  }

  get audio() {
    return this.#voice.track();
  }

  get volume() {
    return this.#volume;
  }

  set volume(volume) {
    if (!(volume >= 0 && volume <= 1)) throw new RangeError('a volume is from 0 to 1');
    this.#voice.volume.value = this.#volume = Number(volume);
  }
}
