// The Worker's players and links, and the page's films, against stand-ins for the browser.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {film} from '../src/camera.js';
import {AudioPlayer} from '../src/worker/audio/play.js';
import {now} from '../src/worker/endpoint.js';
import {Links} from '../src/worker/links.js';
import {Decoder} from '../src/worker/video/decode.js';
import {VideoPlayer} from '../src/worker/video/play.js';
import {needsFix} from './harness.mjs';

/** Returns a function that lets time pass, and does something at each step of 20 ms. */
function virtualTime(t) {
  t.mock.timers.enable({apis: ['setTimeout', 'setInterval']});
  let awake = performance.now(), date = Date.now();
  t.mock.method(performance, 'now', () => awake);
  t.mock.method(Date, 'now', () => date);
  return (ms, step) => {
    for (; ms > 0; ms -= 20, awake += 20, date += 20) {
      step();
      t.mock.timers.tick(20);
    }
  };
}

test('a relay that was long away is dialled at once when no other works', t => {
  const pass = virtualTime(t), up = [true, false], sockets = [];
  globalThis.self = globalThis;
  globalThis.WebSocket = class {
    constructor(url) { sockets.push(Object.assign(this, {relay: url.at(-1)})); }
    send() { this.onmessage({data: new ArrayBuffer(3)}); }
    close() {}
  };
  const heard = new Set(), links = new Links({postMessage() {}}, relay => heard.add(relay));
  up.forEach((_, index) => links.learn({index, ip: '127.0.0.1', port: index}));
  const step = () => {
    for (const socket of sockets) {
      if (!up[socket.relay]) socket.onclose();
      else if (!socket.tried) socket.onopen();
      socket.tried = true;
    }
    up.forEach((_, index) => links.send(index, true, new Uint8Array(1)));
  };
  pass(20000, step);
  up.reverse();
  pass(500, step);
  assert.ok(heard.has(1));
});

test('a decoder of sound that has fallen behind is given no more', t => {
  const pass = virtualTime(t);
  let queued = 0;
  Object.assign(globalThis, {EncodedAudioChunk: class {}, AudioDecoder: class {
    state = 'configured';
    configure() {}
    decode() { this.decodeQueueSize = ++queued; }
  }});
  const player = new AudioPlayer('a', {}, () => 0);
  pass(1500, () => player.take({at: now(), age: 50, captured: now() - 50}));
  assert.ok(queued < 20, `${queued} frames wait, which is beyond the deadline`);
});

test('a still screen is read afresh once it is enabled again', () => {
  let readers = 0;
  globalThis.self = globalThis;
  globalThis.MediaStreamTrackProcessor = class {
    readable = {getReader: () => (readers++, {read: () => new Promise(() => {})})};
  };
  const track = {enabled: true, getSettings: () => ({})}, {poll} = film(track, () => {});
  assert.deepEqual([true, false, true, true].map(enabled => (track.enabled = enabled, poll(), readers)), [1, 1, 2, 2]);
});

test('Firefox opens few WebSockets to a relay that is away, and one as soon as it is back', async t => {
  const pass = virtualTime(t);
  let opened = 0;
  Object.defineProperty(globalThis, 'navigator', {value: {userAgent: 'Firefox'}});
  Object.assign(globalThis, {self: globalThis, fetch: () => Promise.reject(new Error('refused')), WebSocket: class {
    constructor() { setTimeout(() => (opened++, this.onclose()), 1); }
    close() {}
  }});
  const links = new Links({postMessage() {}}), during = async seconds => {
    for (opened = 0; (seconds -= 0.1) > 0; await new Promise(setImmediate)) pass(100, () => links.send(0, true, new Uint8Array(1)));
    return opened;
  };
  links.learn({index: 0, ip: '127.0.0.1', port: 1});
  assert.ok(await during(55) < 6);
  globalThis.fetch = async () => {};
  assert.ok(await during(2) > 0);
});

test('Firefox does without knocks that are blocked, as on a page with an embedder policy', async t => {
  const pass = virtualTime(t), sockets = [];
  Object.assign(globalThis, {fetch: () => Promise.reject(new Error('blocked')), WebSocket: class {
    constructor() { setTimeout(() => sockets.push(this) == 1 && this.onopen(), 1); }
    send() {}
    close() {}
  }});
  const links = new Links({postMessage() {}});
  links.learn({index: 0, ip: '127.0.0.1', port: 1});
  for (let i = 0; i < 300; i++, await new Promise(setImmediate)) {
    pass(100, () => links.send(0, true, new Uint8Array(1)));
    sockets.at(-1)?.onclose();
  }
  assert.ok(navigator.userAgent == 'Firefox' && sockets.length > 10, `it opened ${sockets.length}`);
});

test('a picture that a page will not decode is a trouble', () => {
  const told = [];
  new Decoder({failed: why => told.push(why)}, new Set()).decode({key: true, data: new Uint8Array(20).fill(255)});
  assert.match(String(told), /a page decodes only/);
});

test('only a camera\'s pictures may be sent as AV1, and not if they are said to be text', async () => {
  globalThis.MediaStreamTrackProcessor = class {
    reads = [Promise.resolve({value: {}}), new Promise(() => {})];
    readable = {getReader: () => ({read: () => this.reads.shift()})};
  };
  const drawn = ([settings, contentHint]) => new Promise(resolve => film({contentHint, getSettings: () => settings}, (_, drawn) => resolve(drawn)));
  const sources = [[{groupId: 'a'}], [{groupId: 'a'}, 'text'], [{deviceId: 'a canvas'}], [{displaySurface: 'window'}]];
  assert.deepEqual(await Promise.all(sources.map(drawn)), [false, true, true, true]);
  const card = {getSettings: () => ({groupId: 'a'})}, later = new Promise(resolve => film(card, (_, drawn) => resolve(drawn)));
  card.contentHint = 'text';
  assert.ok(await later, 'a hint that is set afterwards is ignored');
});

test('from a hidden tab, the last picture that is sent is the one that stays', t => {
  const pass = virtualTime(t);
  let slide = 1, sent;
  delete globalThis.MediaStreamTrackProcessor;
  Object.assign(globalThis, {
    MediaStream: class {}, HTMLVideoElement: class {}, VideoFrame: class { slide = slide; }, document: {createElement: () => ({videoWidth: 1})},
    OffscreenCanvas: class { getContext = () => ({drawImage: () => slide = 1, getImageData: () => ({data: Uint32Array.of(slide)})}); },
  });
  const {beat} = film({enabled: true, getSettings: () => ({})}, picture => sent = picture.slide);
  pass(400, () => {});
  pass(40, beat);
  slide = 2; // until the next sample
  pass(1000, beat);
  assert.equal(sent, 1);
});

test('a late picture of another size leaves the canvas as it was, and one that cannot be drawn leaves no still', async t => {
  const pass = virtualTime(t);
  let output, shows, width = 0;
  const painter = {drawImage: picture => shows = picture.colour(), canvas: {get width() { return width; }, set width(to) { [width, shows] = [to, 'black']; }}};
  Object.assign(globalThis, {createImageBitmap: async () => shows, EncodedVideoChunk: class {
    constructor(fields) { Object.assign(this, fields); }
  }, VideoDecoder: class {
    state = 'configured';
    constructor(calls) { this.decode = ({timestamp}) => output = picture => calls.output({timestamp, ...picture}); }
    configure() {}
    close() {}
  }});
  const player = new VideoPlayer('a', {page: {postMessage() {}}, endpoint: {confirm() {}}}, () => 0);
  player.screen = {getContext: () => painter};
  const show = async (number, width, decodesIn, colour) => {
    player.take({key: true, data: Uint8Array.of(0x10, 0, 0, 0x9d, 1, 0x2a, width, 0, 64, 0), layer: 0, stay: 0, number, at: now(), age: 16, captured: now() - 16});
    pass(decodesIn, () => {});
    output({visibleRect: {width, height: 64}, codedWidth: width, codedHeight: 64, colour, close() {}});
    return (await player.freeze())?.picture;
  };
  assert.equal(await show(0, 64, 20, () => 'white'), 'white');
  assert.equal(await show(1, 80, 380, () => 'red'), 'white');
  assert.equal(await show(2, 96, 20, assert.fail), undefined);
});

test('sound must leave a slow card by its deadline', needsFix('W5', t => {
  virtualTime(t);
  Object.assign(globalThis, {EncodedAudioChunk: class {}, AudioDecoder: class {
    constructor({output}) { this.decode = () => output({numberOfFrames: 960, copyTo() {}, close() {}}); }
    configure() {}
  }});
  let block;
  AudioPlayer.outputLatency = 200;
  t.after(() => AudioPlayer.outputLatency = 0);
  new AudioPlayer('a', {speaker: {postMessage: sent => block = sent}}, () => 0).take({at: now(), age: 300, captured: now() - 300, data: Uint8Array.of(0xf8)});
  assert.ok(block.latest < block.given, 'it is played 500 ms after its capture');
}));

test('the checks of a connection are counted before it is known to be in trouble', async t => {
  const pass = virtualTime(t), asked = [];
  const links = new Links({postMessage: order => order.do == 'countChecks' && asked.push(order.id)});
  links.learn({index: 0, ip: '127.0.0.1', port: 1});
  links.send(0, false, new Uint8Array(1));
  pass(600, () => {});
  const [id] = asked.splice(0);
  links.attach({options: {id, sends: true}, readable: ReadableStream.from([{}]), writable: new WritableStream()});
  await new Promise(setImmediate);
  pass(2000, () => {});
  assert.ok(asked.length >= 3, `they were counted ${asked.length} times`);
});
