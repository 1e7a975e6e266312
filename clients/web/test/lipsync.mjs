// Not a test: `node test/lipsync.mjs` records a page that flashes and beeps at once, in each codec, and prints how late the sound is in the file.
import {execFileSync, spawn} from 'node:child_process';
import {once} from 'node:events';
import {join} from 'node:path';
import {test} from 'node:test';
import {setTimeout as sleep} from 'node:timers/promises';
import {enter, inWorker, start} from './harness.mjs';
import {decodes} from './recorded.mjs';

const SECONDS = 20;

function flashAndBeep() {
  const sound = new AudioContext(), microphone = sound.createMediaStreamDestination();
  const pen = Object.assign(document.createElement('canvas'), {width: 640, height: 360}).getContext('2d');
  for (let second = 1; second < 600; second++) {
    const tone = new OscillatorNode(sound);
    tone.connect(microphone);
    tone.start(second);
    tone.stop(second + 0.2);
  }
  setInterval(() => Object.assign(pen, {fillStyle: sound.currentTime % 1 < 0.2 ? '#fff' : '#000'}).fillRect(0, 0, 640, 360), 33);
  call.setAudio(microphone.stream.getTracks()[0]);
  call.setVideo(pen.canvas.captureStream().getTracks()[0]);
}

/** The milliseconds from each flash to its beep, in order. */
function lateness(file) {
  const times = (how, key) => [...String(execFileSync('ffmpeg', ['-v', 'error', '-copyts', '-i', file, ...how, '-f', 'null', '-'])).matchAll(`${key}=(\\S+)`)].map(found => 1000 * found[1]);
  const beeps = times(['-vn', '-af', 'silencedetect=n=0.2:d=0.5,ametadata=print:file=-'], 'silence_end');
  const flashes = times(['-an', '-vsync', '0', '-enc_time_base', '1/1000', '-vf', 'blackdetect=d=0,metadata=print:file=-'], 'black_end');
  return flashes.flatMap(flash => beeps.map(beep => Math.round(beep - flash)).filter(ms => Math.abs(ms) < 500)).sort((a, b) => a - b);
}

const cluster = await start();
for (const codec of ['av1', 'h264', 'vp8']) await test(codec, async t => {
  const loaded = page => inWorker(page, value => Object.defineProperty(navigator, 'hardwareConcurrency', {value}), codec == 'av1' ? 8 : 2);
  await (await enter(cluster, t, codec, 'nurse', {loaded, options: {codec}})).evaluate(flashAndBeep);
  const file = join(cluster.dir, `${codec}.mkv`);
  const recorder = spawn(join(cluster.dir, 'harborline'), ['record', '--url', cluster.url, '--outbox', 'outbox', '--out', file, cluster.run('token', '--recorder', codec, 'recorder')], {cwd: cluster.dir, stdio: 'inherit'});
  await sleep(1000 * SECONDS);
  recorder.kill();
  await once(recorder, 'exit');
  decodes(file);
  t.diagnostic(`late by ${lateness(file).join(' ')} ms`);
});
await cluster.stop();
