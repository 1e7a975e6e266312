// The camera, the microphone and the loudspeaker: choosing them, and trying them.
import {Input} from '../src/index.js';
import {choices, remember} from './choices.js';
import {$} from './dom.js';

// The meter spans this many decibels, up to full scale.
const RANGE_DB = 60, METER_MS = 80;

/** One of the two inputs, with its list. */
export class Device extends Input {
  #name;

  /** @param {'audio' | 'video'} kind */
  constructor(kind) {
    super(kind);
    const select = $(this.#name = `${kind}input`, HTMLSelectElement);
    select.onchange = () => {
      remember(this.#name, {id: select.value});
      if (this.on) this.open(select.value);
    };
    this.addEventListener('change', async () => {
      await listDevices();
      if (this.track) select.value = this.track.getSettings().deviceId ?? '';
    });
  }

  /** Opens it, unless it was off when the page was last loaded. */
  start() {
    const {on = true, id} = choices()[this.#name] ?? {};
    if (on) this.open(id);
  }

  /** @override */
  async toggle() {
    if (this.on) this.close();
    else this.open(choices()[this.#name]?.id);
    remember(this.#name, {on: this.on});
  }
}

/** Fills the lists, and hides any that offers no choice at all. */
export async function listDevices() {
  const all = await navigator.mediaDevices.enumerateDevices();
  for (const id of ['videoinput', 'audioinput', 'audiooutput', 'second-videoinput', 'second-audioinput']) {
    const select = $(id, HTMLSelectElement), chosen = select.value, kind = id.replace('second-', '');
    const devices = all.filter(device => device.kind == kind && device.deviceId);
    select.replaceChildren(...kind == id ? [] : [new Option('Nothing', '')], ...devices.map(({label, deviceId}, i) => new Option(label || `Device ${i + 1}`, deviceId, false, deviceId == chosen)));
    select.closest('label')?.toggleAttribute('hidden', !devices.length || kind == 'audiooutput' && !AudioContext.prototype.setSinkId);
  }
}

/** @type {{track: MediaStreamTrack, stop(): void} | undefined} */
let metered;

/**
 * Shows a microphone's level. That takes a second way to the sound card, so give null whenever the meter is out of view.
 * @param {MediaStreamTrack | null} track
 */
export function meter(track) {
  if (track == metered?.track) return;
  metered?.stop();
  metered = undefined;
  const level = Object.assign($('level', HTMLMeterElement), {value: 0});
  if (!track) return;
  const context = new AudioContext(), ear = new AnalyserNode(context, {fftSize: 4096}), samples = new Float32Array(ear.fftSize);
  context.createMediaStreamSource(new MediaStream([track])).connect(ear);
  const timer = setInterval(() => {
    if (context.state == 'suspended') context.resume().catch(() => {});
    ear.getFloatTimeDomainData(samples);
    level.value = Math.max(1 + 20 * Math.log10(Math.max(...samples)) / RANGE_DB || 0, level.value - 0.1, 0);
  }, METER_MS);
  metered = {track, stop: () => (clearInterval(timer), context.close())};
}

/** Plays three rising notes on the chosen loudspeaker. */
export async function chime() {
  const context = new AudioContext(), id = $('audiooutput', HTMLSelectElement).value;
  await context.setSinkId?.(id == 'default' ? '' : id).catch(() => {});
  const tone = new OscillatorNode(context), gain = new GainNode(context, {gain: 0}), start = context.currentTime + 0.1;
  [523, 659, 784].forEach((hertz, i) => {
    tone.frequency.setValueAtTime(hertz, start + 0.3 * i);
    gain.gain.setTargetAtTime(0.3, start + 0.3 * i, 0.01).setTargetAtTime(0, start + 0.3 * i + 0.15, 0.03);
  });
  tone.connect(gain).connect(context.destination);
  tone.onended = () => context.close();
  tone.start();
  tone.stop(start + 1);
}
