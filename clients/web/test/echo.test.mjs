// Nobody hears their own voice come back from a room with a loudspeaker. The room is PulseAudio's.
import assert from 'node:assert/strict';
import {spawn} from 'node:child_process';
import {after, before, test} from 'node:test';
import {enter, eventually, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

/** Resolves to a browser in a room, and a meter of the room's power. */
async function room(t) {
  const {env, device} = await cluster.inRoom(t, ['--allow-loopback-in-peer-connection']);
  const listener = spawn('parec', ['-d', 'room.monitor', '--format=s16le', '--channels=1', '--latency-msec=20'], {env, stdio: ['ignore', 'pipe', 'ignore']});
  t.after(() => listener.kill());
  let sum = 0, count = 0;
  listener.stdout.on('data', bytes => {
    for (let i = 0; i + 1 < bytes.length; i += 2, count++) sum += (bytes.readInt16LE(i) / 32768) ** 2;
  });
  const power = () => [sum / count, sum = count = 0][0];
  return {device, power};
}

// Speaks in syllables of buzz whose pitch wanders, and sums the power of that and of what comes back.
function speak() {
  const context = new AudioContext(), buzz = new OscillatorNode(context, {type: 'sawtooth'}), mouth = new GainNode(context, {gain: 0});
  for (let at = context.currentTime; at < 120; at += 0.25) {
    buzz.frequency.linearRampToValueAtTime(100 + 150 * Math.random(), at);
    mouth.gain.setTargetAtTime(0.1 + 0.2 * Math.random(), at, 0.01).setTargetAtTime(0, at + 0.05 + 0.15 * Math.random(), 0.01);
  }
  buzz.start();
  call.setAudio(buzz.connect(mouth).connect(new MediaStreamAudioDestinationNode(context)).stream.getTracks()[0]);
  const back = context.createMediaStreamSource(new MediaStream([call.parties.get('field').audio]));
  const ears = [mouth, back].map(source => source.connect(new AnalyserNode(context, {fftSize: 32768})));
  self.listen = async () => {
    const powers = [0, 0], samples = new Float32Array(32768);
    for (let n = 0; n < 3; n++) {
      await new Promise(wake => setTimeout(wake, 700));
      ears.forEach((ear, i) => (ear.getFloatTimeDomainData(samples), powers[i] += samples.reduce((sum, sample) => sum + sample * sample, 0) / 3 / samples.length));
    }
    return powers;
  };
}

const decibels = ratio => 10 * Math.log10(ratio + 1e-12);

test('the echo is under -40 dB with the canceller that hears only WebRTC tracks', async t => {
  const {device, power} = await room(t);
  const [desk, field] = await Promise.all([enter(cluster, t, 'echo', 'desk'), enter(cluster, t, 'echo', 'field', {device})]);
  await desk.waitForFunction(() => call.parties.size);
  await desk.evaluate(speak);

  // Each measurement counts only if the room was loud, and the field's sound was playing at the desk.
  const measure = async () => {
    const frames = () => desk.evaluate(() => records.filter(({ev}) => ev == 'play').length), before = await frames();
    power();
    const [said, back] = await desk.evaluate(() => self.listen()), loud = decibels(power() / said) > -6;
    const echo = loud && await frames() - before > 80 ? decibels(back / said) : NaN;
    t.diagnostic(`${echo.toFixed(1)} dB`);
    return echo;
  };
  for (const [echoCancellation, right] of [[false, echo => echo > -10], ['remote-only', echo => echo < -40]]) {
    assert.equal(await field.evaluate(async echoCancellation => {
      self.microphone?.stop();
      [self.microphone] = (await navigator.mediaDevices.getUserMedia({audio: {echoCancellation, noiseSuppression: false, autoGainControl: false}})).getTracks();
      call.setAudio(self.microphone);
      return self.microphone.getSettings().echoCancellation;
    }, echoCancellation), echoCancellation);
    await eventually(`the echo that goes with ${echoCancellation}`, async () => right(await measure()));
  }
});
