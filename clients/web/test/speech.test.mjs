// What a listener hears when frames come unevenly. A player and the worklet run in simulated time, with a decoder that changes nothing.
import assert from 'node:assert/strict';
import {test} from 'node:test';

const CARD_RATE = 44100, QUANTUM = 128;
let time = 1e6, Processor, source;
Date.now = () => Math.floor(time);
performance.now = () => time;
Object.assign(globalThis, {
  sampleRate: CARD_RATE,
  AudioWorkletProcessor: class { port = {}; },
  registerProcessor: (_, made) => Processor = made,
  EncodedAudioChunk: class { constructor(fields) { Object.assign(this, fields); } },
  AudioDecoder: class {
    state = 'configured';
    constructor({output}) { this.output = output; }
    configure() {}
    decode({timestamp}) { this.output({numberOfFrames: 960, copyTo: out => out.set(out.map((_, i) => source(timestamp / 1e6 + i / 48000))), close() {}}); }
  },
});
const [{AudioPlayer}, {now}] = await Promise.all([import('../src/worker/audio/play.js'), import('../src/worker/endpoint.js'), import('../src/worklet.js')]);

const tone = hz => seconds => Math.sin(2 * Math.PI * hz * seconds);
const VOICE_HZ = 130, STEEPEST = 2 * Math.PI * VOICE_HZ / CARD_RATE;

/** Plays frames that are ageOf(number) old when they come, or never come if that is undefined. */
function listen(t, seconds, ageOf, {sound = tone(VOICE_HZ), music = false, pictureAge = 0} = {}) {
  t.mock.method(globalThis, 'setInterval', () => {});
  source = sound;
  const began = time, heard = new Float32Array(Math.ceil(seconds * CARD_RATE / QUANTUM) * QUANTUM), delays = new Map();
  const processor = new Processor(), worker = {postMessage: word => word.samples || player.sounded(word)};
  const confirm = (frame, verdict) => verdict == 'played' && delays.set(frame.number, now() - frame.captured);
  const player = new AudioPlayer('tech', {speaker: {postMessage: data => worker.onmessage({data})}, page: {postMessage() {}}, endpoint: {confirm}}, () => pictureAge);
  processor.port.onmessage({ports: [worker]});
  for (let at = 0, number = 0; at < heard.length; at += QUANTUM, time += 1000 * QUANTUM / CARD_RATE) {
    for (let age; (age = time - began - 20 * number) >= (ageOf(number) ?? 0); number++) {
      if (ageOf(number)) player.take({number, at: now(), age, captured: now() - age, data: new Uint8Array(music ? 160 : 80).fill(0xf8)});
    }
    processor.process([[]], [[heard.subarray(at, at + QUANTUM)]]);
  }
  return {delays, player, between: (from, to) => heard.subarray(from * CARD_RATE, to * CARD_RATE)};
}

const decibels = samples => 10 * Math.log10(2 * samples.reduce((sum, sample) => sum + sample * sample, 0) / samples.length);
const steepest = samples => samples.reduce((most, sample, i) => i ? Math.max(most, Math.abs(sample - samples[i - 1])) : 0, 0);
const near = (got, want, within) => assert.ok(Math.abs(got - want) <= within, `${got} is not within ${within} of ${want}`);

function pitch(samples) {
  const rises = [...samples.keys()].filter(i => samples[i - 1] < 0 && samples[i] >= 0);
  return (rises.length - 1) * CARD_RATE / (rises.at(-1) - rises[0]);
}

test('the delay keeps still while a frame in each second comes 50 ms late', t => {
  const {delays} = listen(t, 8, number => number % 50 == 10 ? 100 : 50), settled = [...delays.values()].slice(100);
  assert.ok(settled.length > 280);
  near(Math.min(...settled), 115, 15);
  near(Math.max(...settled), Math.min(...settled), 4);
});

test('a rare resend makes no gap in sound, if the picture already waits that long', t => {
  const {delays} = listen(t, 5, number => number == 200 ? 220 : 70, {pictureAge: 210});
  near(delays.get(200), delays.get(199), 4);
});

test("a call's first frames, which are old, do not set its delay", t => {
  near(listen(t, 5, number => Math.max(350 - 5 * number, 50)).delays.get(230), 65, 45);
});

test('after a stall speech catches up, at its own pitch, with no click and no frame dropped', t => {
  const {delays, between} = listen(t, 5, number => number == 100 ? 250 : 50);
  assert.ok(delays.get(100) >= 250);
  near(delays.get(230), 65, 45);
  assert.deepEqual([...delays.keys()].slice(0, 230), [...Array(230).keys()]);
  near(pitch(between(2.4, 5)), VOICE_HZ, 0.1);
  assert.ok(steepest(between(0, 5)) < 1.5 * STEEPEST);
});

test('noise, which has neither periods nor pauses, catches up too', t => {
  const {delays} = listen(t, 5, number => number == 100 ? 250 : 50, {sound: seconds => Math.sin(1e9 * seconds * seconds)});
  near(delays.get(230), 65, 80);
});

test('a lost frame is concealed, moves no other, and does not count as played', t => {
  const {delays, between} = listen(t, 2, number => number == 50 ? undefined : 50);
  assert.deepEqual([49, 50, 51].map(number => delays.has(number)), [true, false, true]);
  near(delays.get(51), delays.get(49), 4);
  for (let from = 1; from < 1.2; from += 0.005) near(decibels(between(from, from + 1 / VOICE_HZ)), 0, 4);
  assert.ok(steepest(between(0, 2)) < 1.5 * STEEPEST);
});

test('a long gap is silent', t => {
  assert.equal(decibels(listen(t, 2, number => number < 50 ? 50 : undefined).between(1.15, 2)), -Infinity);
});

test('sound that comes just in time plays, and none after its deadline', t => {
  const {delays} = listen(t, 5, number => number % 40 == 39 ? 365 : 50);
  assert.deepEqual([...delays.keys()].slice(0, 220), [...Array(220).keys()]);
  assert.ok(Math.max(...delays.values()) <= 400);
});

test('sound waits for a picture that is far behind, and tells the picture its true delay', t => {
  const {delays, player} = listen(t, 2, () => 50, {pictureAge: 250});
  near(delays.get(80), 250, 45);
  near(player.delay, delays.get(80), 4);
});

test('music has no period cut or repeated, and no gap filled', t => {
  const {delays, between} = listen(t, 6, number => number == 100 ? 130 : 50, {music: true});
  assert.equal(decibels(between(2.08, 2.13)), -Infinity);
  near(delays.get(280), delays.get(100) - 7, 6);
  near(pitch(between(2.4, 6)), VOICE_HZ, 0.4);
});

test('music that is far behind skips once', t => {
  const {delays} = listen(t, 6, number => number == 100 ? 300 : 50, {music: true});
  near(delays.get(280), 65, 45);
  assert.equal([...delays.keys()].filter(number => number && !delays.has(number - 1)).length, 1);
});

test('sound is flat from 30 Hz to 16 kHz, to and from a card with a rate of its own', t => {
  for (const hz of [30, 1000, 16000]) {
    near(decibels(listen(t, 1, () => 50, {sound: tone(hz), music: true}).between(0.5, 1)), 0, 0.1);
    const processor = new Processor(), blocks = [];
    processor.port.onmessage({ports: [{postMessage: ({samples, track}) => track == 1 && blocks.push(...samples)}]});
    processor.port.onmessage({data: {track: 1, music: true}, ports: []});
    for (let at = 0; at < CARD_RATE; at += QUANTUM) {
      processor.process([[], [Float32Array.from({length: QUANTUM}, (_, i) => tone(hz)((at + i) / CARD_RATE))]], [[new Float32Array(QUANTUM)]]);
    }
    near(decibels(blocks.slice(-24000)), 0, 0.1);
  }
});
