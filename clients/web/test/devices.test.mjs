// Cameras, microphones and codecs fail, and a call goes on.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {setTimeout as sleep} from 'node:timers/promises';
import {enter, eventually, inWorker, joinPage, open, plays, pluggable, press, says, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

const RAW = {echoCancellation: false, noiseSuppression: false, autoGainControl: false};
const shownAs = (page, state) => page.waitForFunction(state => Object.entries(state).every(([name, is]) => call.parties.get('tech')?.[name] == is), state);

test('a device that gives nothing is off to the others, and so does not count against the network', async t => {
  const clinic = await enter(cluster, t, 'unplugged', 'clinic'), tech = await enter(cluster, t, 'unplugged', 'tech', {audio: true, video: true, before: pluggable});
  const set = (name, value) => tech.evaluate(([name, value]) => self.opened.forEach(track => Object.defineProperty(track, name, {value, configurable: true})), [name, value]);
  await plays(clinic, 'video');
  for (const [name, off] of [['muted', true], ['enabled', false]]) {
    await set(name, off);
    await shownAs(clinic, {muted: true, cameraOff: true});
    await set(name, !off);
    await shownAs(clinic, {muted: false, cameraOff: false});
  }
  await tech.evaluate(() => ['audio', 'video'].forEach(self.unplug));
  await shownAs(clinic, {muted: true, cameraOff: true});
});

// The call page's camera is an Input, which gives the call null as soon as its device has gone.
for (const [how, fails, act] of [
  ['is unplugged', true, () => self.unplug('video')],
  ['is unplugged, and then set aside', true, () => (self.opened[0].stop(), call.setVideo(null), self.opened[0].dispatchEvent(new Event('ended')))],
  ['is stopped', false, () => self.opened[0].stop()],
  ['is set aside, and then unplugged', false, () => (call.setVideo(null), self.unplug('video'))],
  ['is disabled, and then unplugged', false, () => (self.opened[0].enabled = false, self.unplug('video'))],
]) test(`a camera that ${how} counts as ${fails ? 'frozen, by its device' : 'off'}`, async t => {
  const room = how.replace(/\W+/g, '-'), clinic = await enter(cluster, t, room, 'clinic'), tech = await enter(cluster, t, room, 'tech', {video: true, before: pluggable});
  await plays(clinic, 'video');
  await tech.evaluate(act);
  await shownAs(clinic, {cameraOff: true});
  await sleep(7000);
  const [{streams: [seen]}, {troubles = []}] = await Promise.all([clinic, tech].map(page => page.evaluate(() => call.hangup())));
  const off = seen.camera_off_seconds ?? 0, blamed = troubles.some(({cause}) => cause == 'device');
  assert.ok(fails ? seen.frozen_seconds >= 4 && blamed : off >= 4, JSON.stringify({seen, troubles}));
});

test('a device that goes is replaced by another, and with none left it stays off', async t => {
  const clinic = await enter(cluster, t, 'headset', 'clinic'), device = await cluster.device(t);
  await device.addInitScript(pluggable);
  const tech = await joinPage(device, cluster.link('headset', 'tech'));
  await press(tech, 'Devices');
  await tech.locator('#audioinput').selectOption({index: 1});
  const headset = await tech.locator('#audioinput').inputValue();
  await tech.waitForFunction(id => self.live('audio')[0]?.getSettings().deviceId == id, headset);
  await tech.evaluate(id => {
    self.opening = wish => wish.audio.deviceId?.exact == id && Promise.reject(new DOMException('', 'OverconstrainedError'));
    self.unplug('audio');
  }, headset);
  await says(tech, 'Your microphone has gone. Now using');
  await plays(clinic, 'audio');

  await tech.evaluate(() => {
    self.opening = () => Promise.reject(new DOMException('', 'NotFoundError'));
    self.unplug('audio');
  });
  await says(tech, 'The microphone is missing'); // once the last notice has passed
  await shownAs(clinic, {muted: true});
});

test('when the chosen loudspeaker goes, the usual one plays', async t => {
  const page = await enter(cluster, t, 'loudspeaker', 'tech', {before() {
    self.AudioContext = class extends AudioContext {
      constructor(options) { self.card = super(options); }
    };
  }});
  assert.ok(await page.evaluate(async () => {
    const devices = navigator.mediaDevices, all = await devices.enumerateDevices(), headset = all.findLast(({kind}) => kind == 'audiooutput');
    await call.setSpeaker(headset.deviceId);
    const chosen = self.card.sinkId;
    devices.enumerateDevices = async () => all.filter(device => device != headset);
    devices.dispatchEvent(new Event('devicechange'));
    return chosen;
  }));
  await page.waitForFunction(() => self.card.sinkId === '' && self.card.state == 'running');
});

test('the lobby shows the microphone\'s level, and plays a test sound', async t => {
  const device = await cluster.device(t);
  await device.addInitScript(() => {
    const {connect} = AudioNode.prototype;
    AudioNode.prototype.connect = function (to, ...rest) {
      if (to instanceof AudioDestinationNode) to.context.onstatechange = () => self.sounded ||= to.context.state == 'closed' && to.context.currentTime > 0.5;
      return connect.call(this, to, ...rest);
    };
  });
  const page = await open(device, cluster.link('check', 'tech'));
  await page.waitForFunction(() => document.getElementById('level').value > 0.3);
  await press(page, 'Play a test sound');
  await page.waitForFunction(() => self.sounded);
});

test('each party\'s sound is a track, with a volume of its own, and says when it speaks', async t => {
  const clinic = await enter(cluster, t, 'voices', 'clinic', {before() {
    const {connect} = AudioNode.prototype;
    AudioNode.prototype.connect = function (to, ...rest) {
      if (to instanceof AudioDestinationNode) connect.call(this, self.loudspeaker = new AnalyserNode(this.context, {fftSize: 8192}));
      return connect.call(this, to, ...rest);
    };
    self.peak = ear => {
      const samples = new Float32Array(ear.fftSize);
      ear.getFloatTimeDomainData(samples);
      return Math.max(...samples);
    };
  }});
  const [tech] = await Promise.all(['tech', 'guest'].map(party => enter(cluster, t, 'voices', party)));
  await clinic.waitForFunction(() => call.parties.size == 2);
  await clinic.evaluate(() => {
    const {context} = self.loudspeaker;
    for (const {name, audio} of call.parties.values()) context.createMediaStreamSource(new MediaStream([audio])).connect(self[name] = new AnalyserNode(context, {fftSize: 8192}));
  });
  await tech.evaluate(() => {
    const context = new AudioContext(), tone = new OscillatorNode(context);
    tone.start();
    call.setAudio(tone.connect(new MediaStreamAudioDestinationNode(context)).stream.getTracks()[0]);
  });
  await clinic.waitForFunction(() => self.peak(self.tech) > 0.5 && self.peak(self.loudspeaker) > 0.5 && call.parties.get('tech').speaking);
  assert.deepEqual(await clinic.evaluate(() => [self.peak(self.guest), call.parties.get('guest').speaking]), [0, false]);
  await clinic.evaluate(() => call.parties.get('tech').volume = 0);
  await clinic.waitForFunction(() => self.peak(self.tech) > 0.5 && self.peak(self.loudspeaker) == 0);
  await assert.rejects(clinic.evaluate(() => call.parties.get('tech').volume = NaN), /RangeError/);
  await tech.evaluate(() => call.setAudio(null));
  await shownAs(clinic, {speaking: false});
});

// Spoils each encoder or decoder for which the config is `bad`. One that holds frames gives each back only when 16 more have gone in.
function spoil({name, bad, how}) {
  self[name] = class extends self[name] {
    constructor({output, error}) {
      const held = [];
      super({error, output: made => this.bad ? held.push(made) > 16 && output(held.shift()) : output(made)});
    }

    configure(config) {
      this.bad = new RegExp(bad).test(`${config.codec} ${config.hardwareAcceleration}`);
      self.configured = `${config.codec} ${config.hardwareAcceleration}`;
      if (this.bad && how == 'throws') throw new DOMException('spoilt', 'InvalidStateError');
      super.configure(this.bad && how == 'fails' ? {...config, codec: 'none'} : config);
    }
  };
}

// Has a party take AV1 or do without it, whatever the machine's speed.
async function chooseAV1(wanted) {
  const {Endpoint} = await import('./endpoint.js'), {Agreement} = await import('./video/agree.js'), {decodable} = Endpoint.prototype, AV1 = 4;
  if (wanted) Agreement.prototype.rest = () => {};
  else Endpoint.prototype.decodable = function () { return decodable.call(this) & ~AV1; };
}
const meet = (t, room, av1) => Promise.all(['clinic', 'tech'].map(party => enter(cluster, t, room, party, {loaded: page => inWorker(page, chooseAV1, av1)})));

for (const [name, bad, how, good] of [
  ['VideoEncoder', 'av01', 'throws', 'avc|vp8'],
  ['VideoDecoder', 'av01', 'fails', 'avc|vp8'],
  ['VideoEncoder', 'avc.*no-preference', 'holds frames', 'avc.*software|vp8'],
  ['VideoEncoder', 'avc', 'throws', 'vp8'],
  ['VideoDecoder', 'avc.*no-preference', 'holds frames', 'avc.*software|vp8'],
  ['VideoDecoder', 'avc', 'fails', 'vp8'],
]) {
  test(`a ${name} that ${how} is replaced, and trouble says so`, async t => {
    const room = `${name}-${how.length}-${bad.length}`, [clinic, tech] = await meet(t, room, bad == 'av01');
    const [page, trouble] = name == 'VideoEncoder' ? [tech, 'encoder_failed'] : [clinic, 'decoder_failed'];
    await page.evaluate(() => (self.troubles = [], call.addEventListener('trouble', ({detail}) => self.troubles.push(detail))));
    await inWorker(page, spoil, {name, bad, how});
    await tech.evaluate(async () => call.setVideo((await navigator.mediaDevices.getUserMedia({video: {width: 320, height: 180}})).getTracks()[0]));
    await plays(clinic, 'video', 30);
    assert.match(await inWorker(page, () => self.configured), new RegExp(good));
    assert.ok(await page.evaluate(trouble => self.troubles.includes(trouble), trouble));
  });
}

test('a decoder is told that no picture is reordered, though the encoder did not say so', async t => {
  const [clinic, tech] = await meet(t, 'sps', false);
  await inWorker(tech, async () => { // as a phone's encoder may, it writes no VUI
    const [{Endpoint}, {Reader, readSize, units}] = await Promise.all([import('./endpoint.js'), import('./video/sps.js')]), {writeVideo} = Endpoint.prototype;
    const strip = data => {
      const [{at}, next] = units(data), r = new Reader(data.subarray(at));
      readSize(r), r.bits();
      if (r.bits()) r.skipNumbers(4);
      const bits = `${[...data.subarray(at, next.at)].map(byte => byte.toString(2).padStart(8, '0')).join('').slice(0, r.at)}010000000`;
      return Uint8Array.of(...data.subarray(0, at), ...bits.match(/.{8}/g).map(byte => parseInt(byte, 2)), ...data.subarray(next.at - 4));
    };
    Endpoint.prototype.writeVideo = function (captured, encodings) {
      writeVideo.call(this, captured, encodings.map(made => made.key ? {...made, data: strip(made.data)} : made));
    };
  });
  await inWorker(clinic, async () => {
    const {Reader, readSize, units} = await import('./video/sps.js');
    self.EncodedVideoChunk = class extends EncodedVideoChunk {
      constructor(chunk) {
        super(chunk);
        if (chunk.type != 'key') return;
        const [{at}] = units(chunk.data), r = new Reader(chunk.data.subarray(at));
        readSize(r), r.bits();
        if (r.bits()) r.skipNumbers(4);
        self.told ??= {flags: r.bits(11).toString(2), reordered: (r.skipNumbers(4), r.number())};
      }
    };
  });
  await tech.evaluate(async () => call.setVideo((await navigator.mediaDevices.getUserMedia({video: {width: 320, height: 180}})).getTracks()[0]));
  await plays(clinic, 'video');
  assert.deepEqual(await inWorker(clinic, () => self.told), {flags: '10000000011', reordered: 0});
});

test('sound goes both ways through a card that asks for 8,192 samples at a time', async t => {
  const {device} = await cluster.inRoom(t, ['--audio-buffer-size=8192']);
  const pages = [await enter(cluster, t, 'bursts', 'clinic', {audio: RAW}), await enter(cluster, t, 'bursts', 'tech', {audio: RAW, device})];
  assert.ok(await pages[1].evaluate(() => new AudioContext().baseLatency) > 0.16);
  // At least one frame in each burst was lost, so a second with none is enough, however busy the machine.
  await Promise.all(pages.map(page => eventually('a second of unbroken sound', () => page.evaluate(() => {
    const played = records.filter(({ev, kind}) => ev == 'play' && kind == 'audio').map(({frame}) => frame);
    return played.some((frame, i) => played[i + 50] == frame + 50);
  }))));
});

test('a device that is short of CPU blames itself, and not the network', async t => {
  const [tech] = await Promise.all([enter(cluster, t, 'busy', 'tech', {video: true}), enter(cluster, t, 'busy', 'clinic')]);
  await inWorker(tech, () => void setInterval(() => {
    for (const until = performance.now() + 120; performance.now() < until;);
  }, 150));
  await tech.waitForFunction(() => call.quality.why == 'processor');
});
