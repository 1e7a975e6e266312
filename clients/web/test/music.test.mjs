// A stethoscope's sound arrives as it was, from a microphone that is PulseAudio's.
import assert from 'node:assert/strict';
import {spawn} from 'node:child_process';
import {writeFileSync} from 'node:fs';
import {join} from 'node:path';
import {after, before, test} from 'node:test';
import {enter, eventually, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

const TONES = [30, 60, 150, 1000, 4000, 12000], AMPLITUDE = 0.05;

// Each tone's level, in dB against what was played.
function levels({TONES, AMPLITUDE}) {
  const BLACKMAN_POWER = 0.3046, {ear} = self, bins = new Float32Array(ear.frequencyBinCount);
  ear.getFloatFrequencyData(bins);
  return TONES.map(hz => {
    const near = bins.filter((_, i) => Math.abs(i * ear.context.sampleRate / ear.fftSize - hz) < hz / 4);
    return 10 * Math.log10(near.reduce((sum, level) => sum + 10 ** (level / 10), 0) / BLACKMAN_POWER / (AMPLITUDE / 2) ** 2);
  });
}

test('a microphone that is marked as music is heard flat from 30 Hz, at its own level', async t => {
  const {device, env} = await cluster.inRoom(t, []), file = join(cluster.dir, 'tones');
  const [clinic, nurse] = await Promise.all([enter(cluster, t, 'heart', 'clinic'), enter(cluster, t, 'heart', 'nurse', {device})]);
  await clinic.waitForFunction(() => call.parties.size);
  await clinic.evaluate(() => {
    const context = new AudioContext();
    self.ear = new AnalyserNode(context, {fftSize: 32768, smoothingTimeConstant: 0});
    context.createMediaStreamSource(new MediaStream([call.parties.get('nurse').audio])).connect(self.ear);
  });
  const settings = await nurse.evaluate(async () => {
    const {Input} = await import('/src/index.js'), stethoscope = new Input('audio', {music: true});
    await stethoscope.open();
    call.setAudio(stethoscope.track);
    return stethoscope.track.getSettings();
  });
  assert.deepEqual([settings.echoCancellation, settings.noiseSuppression, settings.autoGainControl], [false, false, false]);

  const second = Int16Array.from({length: 48000}, (_, i) => TONES.reduce((sum, hz) => sum + 32768 * AMPLITUDE * Math.sin(2 * Math.PI * hz * i / 48000), 0));
  writeFileSync(file, Buffer.concat(Array(65).fill(Buffer.from(second.buffer))));
  const player = spawn('pacat', ['-d', 'room', '--format=s16le', '--rate=48000', '--channels=1', file], {env, stdio: 'ignore'});
  t.after(() => player.kill());
  let heard = [];
  await eventually('every tone to be within 1 dB', async () => (heard = await clinic.evaluate(levels, {TONES, AMPLITUDE})).every(level => Math.abs(level) < 1))
    .finally(() => t.diagnostic(`${heard.map(level => level.toFixed(1)).join(', ')} dB`));
});
