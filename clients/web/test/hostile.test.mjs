// Another party cannot make a browser hold much memory.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, inWorker, open, press, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

// Notes the largest picture that any decoder makes.
function watchDecoders() {
  self.largest = 0;
  self.VideoDecoder = class extends VideoDecoder {
    constructor({output, error}) {
      super({error, output: picture => (largest = Math.max(largest, picture.codedWidth * picture.codedHeight), output(picture))});
    }
  };
}

// Has the camera's frames replaced by one large picture, which is called a key frame only when a real one is, or never.
async function sendLarge({codec, hidden}) {
  const [width, height] = [4096, 2048], {Endpoint} = await import('./endpoint.js');
  const make = (width, height) => new Promise((output, error) => {
    const encoder = new VideoEncoder({output, error});
    encoder.configure({codec, width, height, bitrate: 100000, avc: {format: 'annexb'}});
    encoder.encode(new VideoFrame(new Uint8Array(width * height * 1.5), {format: 'I420', codedWidth: width, codedHeight: height, timestamp: 0}));
    encoder.flush();
  }).then(chunk => {
    const data = new Uint8Array(chunk.byteLength);
    chunk.copyTo(data);
    return data;
  });
  const small = await make(320, 240), large = await make(width, height), {writeVideo} = Endpoint.prototype;
  let sent = 0;
  Endpoint.prototype.writeVideo = function (captured, encodings) {
    writeVideo.call(this, captured, encodings.map(made => sent++ % 10 == 0 || made.key ? {...made, key: true, data: hidden ? small : large} : {...made, data: sent % 10 == 2 ? large : small}));
  };
}

for (const codec of ['vp8', 'avc1.42e033', 'av01.0.12M.08']) {
  test(`a huge picture in ${codec} is never decoded, whether or not it is called a key frame`, async t => {
    for (const hidden of [false, true]) {
      const name = `huge-${codec.length}-${hidden}`, clinic = await enter(cluster, t, name, 'clinic');
      await inWorker(clinic, watchDecoders);
      const tech = await enter(cluster, t, name, 'tech', {video: true});
      await eventually('a picture', () => inWorker(clinic, () => largest > 0));
      await inWorker(tech, sendLarge, {codec, hidden});
      const count = () => clinic.evaluate(() => records.filter(({ev, kind}) => kind == 'video' && (ev == 'play' || ev == 'decode')).length), was = await count();
      await eventually('the large pictures', async () => await count() > was + 50);
      assert.ok(await inWorker(clinic, () => largest) <= 1920 * 1088);
      await Promise.all([tech, clinic].map(page => page.close()));
    }
  });
}

// Writes H.264's sequence parameters from their fields: a string is bits, and a number is an Exp-Golomb code.
function sequence(profile, ...fields) {
  const code = n => (n + 1).toString(2).padStart(2 * (n + 1).toString(2).length - 1, '0');
  const bits = fields.map(field => typeof field == 'string' ? field : code(field)).join('') + '1000000';
  return [0, 0, 0, 1, 0x67, profile, 0xe0, 0x1f, ...bits.match(/.{8}/g).map(byte => parseInt(byte, 2))];
}

test('the size of a picture is read from any frame', async () => {
  const {fits} = await import('../src/worker/video/size.js');
  const size = (wide, high, frames = '1') => [0, 2, 1, '0', wide - 1, high - 1, frames, '110'];
  const scaled = ['0', '1', '1', ...Array(16).fill(1), '00000', '1', 16, '0'];
  const hd = sequence(66, 0, ...size(120, 68));
  for (const [name, bytes, want] of [
    ['1080p', hd, true],
    ['1080p upright', sequence(77, 0, ...size(68, 120)), true],
    ['High, with scaling lists', sequence(100, 0, 1, 0, 0, ...scaled, ...size(120, 68)), true],
    ['a slice', [0, 0, 1, 0x41, 1, 2, 3], true],
    ['too large', sequence(66, 0, ...size(256, 128)), false],
    ['too large in fields', sequence(66, 0, ...size(120, 68, '0')), false],
    ['too large behind scaling lists', sequence(100, 0, 1, 0, 0, ...scaled, ...size(256, 128)), false],
    ['too large behind a fit one', [...hd, ...sequence(66, 1, ...size(512, 512)).slice(1)], false],
    ['4:4:4', sequence(100, 0, 3, '0', 0, 0, '00', ...size(120, 68)), false],
    ['cut short', hd.slice(0, 9), false],
    ['behind a length', [0, 0, 0, hd.length - 4, ...hd.slice(4)], false],
  ]) assert.equal(fits('h264', Uint8Array.from(bytes)), want, name);
});

test('a decoder that has fallen behind is given up, and not fed for ever', async t => {
  t.mock.timers.enable({apis: ['setInterval', 'setTimeout']});
  let held = 0, most = 0;
  Object.assign(globalThis, {EncodedVideoChunk: class {}, VideoDecoder: class {
    state = 'configured';
    configure() {}
    decode() { most = Math.max(most, ++held); }
    close() { this.state = 'closed', held = 0; }
  }});
  const [{Player}, {now}] = await Promise.all([import('../src/worker/play.js'), import('../src/worker/endpoint.js')]);
  const player = new Player('tech', {speaker: {postMessage() {}}, endpoint: {call() {}, confirm() {}}}), data = new Uint8Array(1e6);
  data.set([0, 0, 0, 0x9d, 0x01, 0x2a, 64, 1, 240, 0]);
  for (let number = 0; number < 1000; number++) player.take({kind: 'video', stay: 0, layer: 0, number, key: true, at: now(), age: 0, data});
  assert.ok(most < 20, `it held ${most} MB`);
});

// A Player whose time stands still, with decoders that give each frame to decode.
async function playerWith(t, decode) {
  t.mock.timers.enable({apis: ['setInterval', 'setTimeout']});
  const awake = performance.now(), date = Date.now(), made = [];
  t.mock.method(performance, 'now', () => awake);
  t.mock.method(Date, 'now', () => date);
  class Decoder {
    state = 'configured';
    constructor({output}) { made.push(Object.assign(this, {output})); }
    configure() {}
    decode(chunk) { decode(this, chunk); }
    close() { this.state = 'closed'; }
  }
  const Chunk = class { constructor(fields) { Object.assign(this, fields); } };
  Object.assign(globalThis, {EncodedVideoChunk: Chunk, EncodedAudioChunk: Chunk, VideoDecoder: Decoder, AudioDecoder: Decoder});
  const [{Player}, {now}] = await Promise.all([import('../src/worker/play.js'), import('../src/worker/endpoint.js')]);
  const player = new Player('tech', {speaker: {postMessage() {}}, endpoint: {call() {}, confirm() {}}});
  const data = Uint8Array.of(0, 0, 0, 0x9d, 0x01, 0x2a, 64, 1, 240, 0);
  const flood = (kind, age = 0) => {
    for (let number = 0; number < 1000; number++) player.take({kind, stay: 0, layer: 0, number, key: true, at: now(), age, data});
  };
  return {flood, made};
}

test('few decoded pictures wait for their sound, and little sound for its decoder', async t => {
  let sounds = 0, pictures = 0;
  const {flood} = await playerWith(t, () => sounds++);
  flood('audio', 300);
  VideoDecoder.prototype.decode = function ({timestamp}) { pictures++, this.output({timestamp, visibleRect: {}, close: () => pictures--}); };
  flood('video');
  assert.deepEqual([sounds, pictures], [150, 12]);
});

test('a decoder that every frame spoils is not made again for each', async t => {
  const {flood, made} = await playerWith(t, decoder => decoder.close());
  flood('audio');
  flood('video');
  assert.equal(made.length, 2);
});

test('the worklet keeps little sound for a card that has stopped', async () => {
  let Processor, held = 1000;
  Object.assign(globalThis, {sampleRate: 48000, AudioWorkletProcessor: class { port = {}; }, registerProcessor: (_, made) => Processor = made});
  await import('../src/worklet.js');
  const worker = {postMessage: () => held--};
  new Processor().port.onmessage({ports: [worker]});
  for (let id = 0; id < 1000; id++) worker.onmessage({data: {from: 'tech', id, samples: new Float32Array(960), given: 0}});
  assert.equal(held, 64);
});

test('the page keeps only the newest messages', async t => {
  const clinic = await open(await cluster.device(t), cluster.link('chatter', 'clinic'));
  await press(clinic, 'Join the call');
  const tech = await enter(cluster, t, 'chatter', 'tech');
  await eventually('the two to meet', () => tech.evaluate(() => call.parties.size));
  await tech.evaluate(async () => { for (let n = 1; n <= 1200; n++) await call.send(`${n}`); });
  await eventually('the last message', async () => await clinic.locator('#messages li').last().textContent() == 'tech1200');
  assert.equal(await clinic.locator('#messages li').count(), 1000);
});
