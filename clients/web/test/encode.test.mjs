// What is sent from a machine that is short of CPU, in virtual time.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {Failure} from '../src/camera.js';
import {Video} from '../src/worker/video/encode.js';
import {now} from '../src/worker/endpoint.js';
import {Layer} from '../src/worker/video/layer.js';
import {needsFix} from './harness.mjs';

// Shares a still screen for 30 s, through an encoder that takes cost(height) ms for each picture, one after another.
// With lag, the screen moves, and its pictures are lag(ms) old as they come.
function share(t, cost, lag, {screen = true} = {}) {
  t.mock.timers.enable({apis: ['setTimeout']});
  let awake = performance.now(), date = Date.now(), longestQueue = 0;
  t.mock.method(performance, 'now', () => awake);
  t.mock.method(Date, 'now', () => date);
  Object.assign(globalThis, {VideoFrame: class {
    constructor(_, {timestamp}) { this.timestamp = timestamp; }
    close() {}
  }, VideoEncoder: class {
    encodeQueueSize = 0;
    #free = 0;
    constructor({output}) { this.output = output; }
    configure({height}) { Object.assign(this, {state: 'configured', height}); }
    close() { this.state = 'closed'; }
    encode({timestamp}, {keyFrame}) {
      longestQueue = Math.max(longestQueue, ++this.encodeQueueSize);
      this.#free = Math.max(this.#free, awake) + cost(this.height);
      setTimeout(() => {
        this.encodeQueueSize--;
        if (this.state == 'configured') this.output({timestamp, type: keyFrame ? 'key' : 'delta', byteLength: this.height, copyTo() {}});
      }, this.#free - awake);
    }
  }});
  const heights = []; // of the pictures that could still be shown, after the first 10 s
  const writeVideo = (captured, [made]) => made && now() - captured < 350 && heights.push(made.data.length);
  const encoder = {codec: 'vp8', obeys: true};
  const video = Object.assign(new Video({orders: () => [{layer: 0, kbps: 1500}], writeVideo}, {encoder, screenEncoder: encoder, rest() {}}), {screen});
  video.blank();
  const picture = {displayWidth: 1280, displayHeight: 720, clone: () => picture, close() {}};
  video.take(picture, now());
  for (let ms = 0; ms < 30000; ms++, awake++, date++) {
    if (ms == 10000) heights.length = 0;
    if (lag && ms % 33 == 0) video.take(picture, now() - lag(ms));
    t.mock.timers.tick(1);
  }
  video.stop();
  return {heights, longestQueue};
}

for (const ms of [140, 180, 250, 380]) {
  test(`a screen is seen though a picture of it takes ${ms} ms to encode`, t => {
    const {heights} = share(t, height => ms * (height / 720) ** 2);
    assert.ok(heights.length >= 200, `${heights.length} pictures were sent in time in 20 s`);
  });
}

test('a screen keeps its pixels while its pictures are few but in time', t => {
  assert.deepEqual(new Set(share(t, () => 80).heights), new Set([720]));
});

test('pictures do not pile up in an encoder that is slow at any size', t => {
  const {heights, longestQueue} = share(t, () => 300);
  assert.ok(longestQueue <= 5 && heights.length >= 10, `${longestQueue} pictures waited, and ${heights.length} were sent in time in 20 s`);
});

test('a screen keeps its pixels though its encoder is slow for 1.6 s', t => {
  let pictures = 0;
  assert.deepEqual(new Set(share(t, () => ++pictures > 100 && pictures <= 108 ? 200 : 20).heights), new Set([720]));
});

test('a camera keeps its pixels while its encoder keeps up', t => {
  assert.deepEqual(new Set(share(t, () => 20, () => 0, {screen: false}).heights), new Set([720]));
});

test('a camera has its pixels back 25 s after its encoder was slow for a second', needsFix('K84', t => {
  let pictures = 0;
  assert.equal(share(t, () => ++pictures > 100 && pictures <= 110 ? 100 : 20, () => 0, {screen: false}).heights.at(-1), 720);
}));

for (const held of [400, 4000]) {
  test(`a screen keeps its pixels though they reach the encoder late for ${held} ms`, t => {
    assert.deepEqual(new Set(share(t, () => 20, ms => ms > 5000 && ms < 5000 + held ? 400 : 0).heights), new Set([720]));
  });
}

// libvpx spends a second of its nominal bitrate before it heeds a fall, and takes each frame's share from when the frames end.
test('an encoder that takes no new bitrate is told of a cliff at once, and has little to spend', () => {
  const told = [];
  let nominal, ended = 0;
  Object.assign(globalThis, {VideoFrame: class {
    constructor(_, times) { Object.assign(this, times); }
    close() {}
  }, VideoEncoder: class {
    configure({bitrate}) { this.state = 'configured', nominal = bitrate / 1000; }
    encode({timestamp, duration}) {
      told.push(Math.round(nominal * (timestamp + duration - ended) * 30 / 1e6));
      ended = timestamp + duration;
    }
  }});
  const layer = new Layer({codec: 'vp8', obeys: false}, assert.fail), orders = [2500, 2500, 150, 150];
  orders.forEach((kbps, number) => layer.encode({displayWidth: 320, displayHeight: 180}, {kbps, mostSide: 720}, number, assert.fail));
  assert.deepEqual(told, orders);
  assert.ok(nominal <= 150);
});

// The codecs in which five pictures are sent, whose shapes flip in the third. texture gives a pixel's brightness from its level, its place and its picture's number.
async function flip(t, texture) {
  const codecs = [], [width, height] = [64, 32];
  t.mock.timers.enable({apis: ['setTimeout']});
  let awake = performance.now(), asked;
  t.mock.method(performance, 'now', () => awake);
  t.mock.method(Layer.prototype, 'encode', (_, __, ___, done) => (codecs.push(asked), done()));
  t.mock.method(Layer.prototype, 'close', () => {});
  globalThis.VideoEncoder = class {};
  const [av1, vp8] = [{codec: 'av1'}, {codec: 'vp8'}], agreement = {get encoder() { return asked = av1; }, get screenEncoder() { return asked = vp8; }};
  const video = new Video({orders: () => [{layer: 0, kbps: 1500}], writeVideo() {}}, agreement);
  video.blank();
  for (const [n, dark] of [0, 0, 1, 1, 1].entries()) {
    const copyTo = pixels => pixels.forEach((_, i) => pixels[i] = texture((i >> 4) % 2 == dark && i < width * 8 ? 16 : 235, i, n));
    const picture = {visibleRect: {width, height}, allocationSize: () => width * height * 1.5, copyTo, clone: () => picture, close() {}};
    awake += 33;
    video.take(picture, now());
    await new Promise(setImmediate);
  }
  video.stop();
  return codecs.map(({codec}) => codec).join(' ');
}

const leavesAV1 = texture => async t => assert.equal(await flip(t, texture), 'av1 av1 vp8 vp8');

test('a camera whose flat shapes flip, as a capture card\'s digits do, is sent no more as AV1', leavesAV1(level => level));
test('nor is one whose flipping shapes are dithered', leavesAV1((level, i) => level + i % 2));
test('nor is one whose shapes flip on a shaded background', leavesAV1((level, i) => level > 99 ? level - Math.floor(i % 64 / 6) : level));
test('nor is one whose flipping shapes have a noise of one level', needsFix('KF3', leavesAV1((level, i, n) => level + (i + n) % 2)));

test('a camera with a sensor\'s noise stays AV1 though its shapes flip', async t => {
  assert.equal(await flip(t, (level, i, n) => level + (i + n) % 2 * 3), 'av1 av1 av1 av1 av1');
});

test('of the tracks that end by themselves, only a camera\'s has failed', () => {
  for (const [settings, screen, fails] of [[{groupId: 'a'}, false, true], [{groupId: 'a'}, true, false], [{displaySurface: 'monitor'}, false, false], [{}, false, false]]) {
    const track = Object.assign(new EventTarget(), {enabled: true, getSettings: () => settings}), failure = new Failure();
    failure.watch(track, screen);
    track.dispatchEvent(new Event('ended'));
    assert.equal(failure.happened, fails, JSON.stringify([settings, screen]));
  }
});
