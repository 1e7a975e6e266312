// A microphone that is read straight from its track. By way of the sound card's graph it is 40 ms later. See journal/page-on-a-good-link.md.
import {Microphone} from '../../worklet.js';
import {now} from '../endpoint.js';

// The least lag is forgotten at this rate, which is more than any two clocks drift.
const FORGET = 0.01;
// A track's clock counts its samples, so sound that the system lost shows as a lag that lasts. That of a backlog shrinks within so many pieces and so long.
const GAP_MS = 30, LASTS_PIECES = 10, LASTS_MS = 100;

/** How far our clock is ahead of a track's, by the sound that has waited least. */
export class Lag {
  ms = Infinity;
  /** Since when all has been late, how many pieces, and by how much the first was. @type {{since: number, pieces: number, ms: number} | undefined} */
  #late;

  /**
   * @param {number} now
   * @param {number} ended When a piece that has just come ended, by the track's clock.
   * @param {number} length
   */
  note(now, ended, length) {
    const seen = now - ended;
    this.ms = Math.min(this.ms + FORGET * length, seen);
    if (this.#late && seen < this.#late.ms - length) this.#late = undefined;
    const late = this.#late = seen > this.ms + GAP_MS ? this.#late ?? {since: now, pieces: 0, ms: seen} : undefined;
    if (!late) return;
    if (++late.pieces >= LASTS_PIECES && now >= late.since + LASTS_MS) [this.ms, this.#late] = [late.ms, undefined];
  }
}

/**
 * Gives blocks at Opus's rate, each with when it was full, until the track ends or the function that is returned is called.
 * @type {(readable: ReadableStream<AudioData>, give: (block: Float32Array<ArrayBuffer>, captured: number) => void) => () => void}
 */
export function listen(readable, give) {
  const reader = readable.getReader(), lag = new Lag();
  let microphone = new Microphone(48000), plane = new Float32Array(), mono = new Float32Array();
  let stopped = false;

  /** @param {AudioData} sound */
  function hear(sound) {
    const {numberOfFrames: count, numberOfChannels: channels, sampleRate: rate} = sound;
    if (rate != microphone.rate) microphone = new Microphone(rate);
    if (count != mono.length) [plane, mono] = [new Float32Array(count), new Float32Array(count)];
    mono.fill(0);
    for (let planeIndex = 0; planeIndex < channels; planeIndex++) {
      sound.copyTo(plane, {planeIndex, format: 'f32-planar'});
      for (let i = 0; i < count; i++) mono[i] += plane[i] / channels;
    }
    // Sound that waited for a busy Worker is dated by the track's clock, so that the wait counts toward its deadline.
    const ms = 1000 * count / rate, ended = sound.timestamp / 1000 + ms;
    lag.note(now(), ended, ms);
    let i = 0;
    const full = (/** @type {Float32Array<ArrayBuffer>} */ block) => give(block, ended + lag.ms - ms * (1 - i / count));
    while (i < count) microphone.hear(mono[i++], full);
  }

  (async () => {
    for (let sound; (sound = (await reader.read()).value); sound.close()) if (!stopped) hear(sound);
  })().catch(() => {}); // the page hears of a track that has ended
  return () => {
    stopped = true;
    reader.cancel().catch(() => {});
  };
}
