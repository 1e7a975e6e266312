// From the endpoint to the screen and the loudspeaker, for one other party.
import {codecOf, CODECS, OPUS} from './codecs.js';
import {now} from './endpoint.js';

const DEADLINE_MS = 400;
// Time for sound to be decoded and to reach the card.
const CUSHION_MS = 15;
// Lips look right while the sound is under 45 ms early or 125 ms late (ITU-R BT.1359). Half of each is spent.
const SOUND_EARLY_MS = 20, SOUND_LATE_MS = 60;
// A picture that waits for its sound follows the last by no more than this, so that waiting never makes or lengthens a freeze.
const SLOWEST_MS = 50;
const FROZEN_MS = 2000;
// Until a key frame comes, asking again costs the sender one more.
const ASK_AGAIN_MS = 1000;

export class Player {
  /** How long the card takes to play what it is given, in milliseconds. */
  static outputLatency = 0;

  #layers = [];
  #sound;
  #sounds = [];
  #soundUntil = 0;
  #stay;
  #shown = -1;
  #asked = 0;
  #painter;
  #paintedAt = 0;
  #paintsAt = 0; // the newest picture, which may be waiting
  #frozen = true;
  // How old frames are when they are handed over: sound's recent peak, and the picture's mean.
  #soundAge = 0;
  #pictureAge = 0;

  /** trouble is told, with the codec, when video cannot be decoded at all. */
  constructor(from, {endpoint, page, speaker, record, trouble}) {
    Object.assign(this, {from, endpoint, page, speaker, record, trouble});
    setInterval(() => this.#noteFrozen(), FROZEN_MS / 4);
  }

  set canvas(canvas) {
    this.#painter = canvas.getContext('2d', {alpha: false});
    this.#frozen = true;
    this.#paintedAt = 0;
  }

  take(frame) {
    if (frame.stay != this.#stay) this.reset();
    this.#stay = frame.stay;
    frame.captured = frame.at - frame.age;
    if (frame.decodeOnly) this.record?.played(frame);
    else frame.expiry = setTimeout(() => this.#rule(frame, 'late'), DEADLINE_MS - frame.age);
    if (frame.kind == 'audio') this.#hear(frame);
    else this.#see(frame);
  }

  // A frame counts as played only if it was shown or sounded. The first ruling on it stands.
  #rule(frame, lost) {
    if (!frame.expiry) return;
    clearTimeout(frame.expiry);
    frame.expiry = null;
    const retracted = lost && this.endpoint?.call('retract', this.from, frame.stay, frame.kind == 'video', frame.number, frame.data.length, lost == 'late');
    if (!retracted || frame.kind == 'video') this.record?.played({...frame, decodeOnly: retracted});
  }

  reset() {
    for (const decoder of [this.#sound, ...this.#layers.map(layer => layer.decoder)]) if (decoder?.state == 'configured') decoder.close();
    this.#layers = [];
    this.#shown = -1;
    this.speaker.postMessage({from: this.from});
  }

  #noteFrozen() {
    const frozen = now() - this.#paintedAt > FROZEN_MS;
    if (frozen != this.#frozen) this.page.postMessage({do: 'frozen', from: this.from, frozen});
    this.#frozen = frozen;
  }

  // How long after its capture sound leaves the loudspeaker. It waits for a picture that runs behind.
  get #soundDelay() {
    const own = this.#soundAge + CUSHION_MS + Player.outputLatency;
    return Math.max(own, Math.min(this.#pictureAge, DEADLINE_MS) - SOUND_EARLY_MS);
  }

  #hear(frame) {
    this.#soundAge = Math.max(frame.age, this.#soundAge + (frame.age - this.#soundAge) / 15);
    this.#soundUntil = frame.at + DEADLINE_MS;
    if (this.#sound?.state != 'configured') {
      this.#sounds = [];
      this.#sound = new AudioDecoder({output: sound => this.#speak(sound), error() {}}); // the next frame stands alone
      this.#sound.configure(OPUS);
    }
    this.#sounds.push(frame);
    this.#sound.decode(new EncodedAudioChunk({type: 'key', timestamp: frame.number * 20000, data: frame.data}));
  }

  #speak(sound) {
    const samples = new Float32Array(sound.numberOfFrames);
    sound.copyTo(samples, {planeIndex: 0, format: 'f32-planar'});
    sound.close();
    const frame = this.#sounds.shift(), captured = Date.now() + frame.captured - now();
    const latest = captured + DEADLINE_MS, due = Math.min(captured + this.#soundDelay - Player.outputLatency, latest - CUSHION_MS);
    if (!frame.expiry || !samples.length || latest < Date.now()) return this.#rule(frame, 'late');
    this.speaker.postMessage({from: this.from, samples, due, latest}, [samples.buffer]);
    this.#rule(frame);
  }

  #see(frame) {
    if (!frame.decodeOnly) this.#pictureAge += (frame.age - this.#pictureAge) / (this.#pictureAge ? 30 : 1);
    const layer = this.#layers[frame.layer] ??= {frames: []};
    if (frame.key && (codecOf(frame.data) != layer.codec || layer.decoder?.state != 'configured')) this.#open(layer, codecOf(frame.data));
    if (layer.decoder?.state == 'configured') {
      layer.frames.push(frame);
      try {
        layer.decoder.decode(new EncodedVideoChunk({type: frame.key ? 'key' : 'delta', timestamp: frame.number, data: frame.data}));
      } catch { // it is not the key frame that it was said to be
        layer.decoder.close();
      }
      return;
    }
    queueMicrotask(() => this.#rule(frame, 'undecodable'));
    if (layer.codec && now() > this.#asked + ASK_AGAIN_MS) {
      this.#asked = now();
      this.endpoint.call('askForKey', this.from);
    }
  }

  #open(layer, codec) {
    if (layer.decoder?.state == 'configured') layer.decoder.close();
    Object.assign(layer, {codec, frames: [], decoder: null});
    if (!codec) return;
    layer.decoder = new VideoDecoder({
      output: picture => this.#decoded(layer, picture),
      error: error => error.name == 'NotSupportedError' && this.trouble(codec),
    });
    layer.decoder.configure({codec: CODECS[codec], optimizeForLatency: true});
  }

  #decoded(layer, picture) {
    while (layer.frames.length && layer.frames[0].number < picture.timestamp) layer.frames.shift();
    const frame = layer.frames.shift();
    if (!frame || frame.decodeOnly) return picture.close();
    const t = now(), inStep = t < this.#soundUntil ? frame.captured + Math.min(this.#soundDelay, DEADLINE_MS) - SOUND_LATE_MS : t;
    this.#paintsAt = Math.max(Math.min(inStep, this.#paintsAt + SLOWEST_MS), t);
    if (this.#paintsAt > t + 1) setTimeout(() => this.#paint(frame, picture), this.#paintsAt - t);
    else this.#paint(frame, picture);
  }

  #paint(frame, picture) {
    if (frame.expiry && frame.stay == this.#stay && frame.number > this.#shown && now() - frame.captured < DEADLINE_MS && this.#painter) {
      const {canvas} = this.#painter, {displayWidth: width, displayHeight: height} = picture;
      if (canvas.width != width || canvas.height != height) Object.assign(canvas, {width, height});
      this.#painter.drawImage(picture, 0, 0);
      this.#shown = frame.number;
      this.#paintedAt = now();
      this.#noteFrozen();
      this.#rule(frame);
      this.record?.painted(frame, canvas);
    }
    picture.close();
  }
}
