// Who is sent AV1, how large its frames are, and which of them are decoded. Nothing here runs in real time.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {Agreement} from '../src/worker/video/agree.js';
import {QuantizerControl} from '../src/worker/video/quantizer.js';
import {codecOf, fits} from '../src/worker/video/size.js';

const H264 = 1, VP8 = 2, AV1 = 4;

function agreement(cores = 8) {
  const call = {others: H264 | VP8 | AV1}, all = ['av1', 'h264', 'vp8'];
  const endpoint = {decodable: () => call.others, call: (_, __, bits) => call.told = bits};
  return [new Agreement(endpoint, all.map(codec => ({codec})), all, cores), call];
}

test('a party sends the best codec that all the others decode', () => {
  const [ours, call] = agreement();
  const sent = others => (call.others = others, ours.encoder.codec);
  assert.deepEqual([H264 | VP8 | AV1, H264 | VP8, VP8, 0, VP8 | AV1].map(sent), ['av1', 'h264', 'vp8', 'h264', 'av1']);
  ours.decoderFailed('h264');
  assert.equal(call.told, VP8 | AV1);
});

test('a screen is never sent as AV1', () => {
  const [ours, call] = agreement();
  assert.deepEqual([H264 | VP8 | AV1, VP8 | AV1].map(others => (call.others = others, ours.screenEncoder.codec)), ['h264', 'vp8']);
});

test('a slow device neither sends nor takes AV1, for twice as long each time', t => {
  t.mock.timers.enable({apis: ['setTimeout']});
  const [ours, call] = agreement();
  for (const ms of [15000, 30000]) {
    ours.rest();
    t.mock.timers.tick(ms - 1);
    assert.deepEqual([ours.encoder.codec, call.told], ['h264', H264 | VP8]);
    t.mock.timers.tick(1);
    assert.deepEqual([ours.encoder.codec, call.told], ['av1', H264 | VP8 | AV1]);
  }
});

test('a device with two cores never tries AV1', () => {
  const [ours, call] = agreement(2);
  assert.deepEqual([ours.encoder.codec, call.told], ['h264', H264 | VP8]);
});

// Ten seconds through a model of an encoder, whose constants are not the control's. scene(tick) is {kbps, motion, detail}.
function film(scene) {
  const control = new QuantizerControl(), sent = [];
  for (let tick = 0, key = true, last; tick < 300; tick++) {
    const {kbps, motion = 3, detail = 18000} = scene(tick);
    if (control.skips(motion, tick) && !key) continue;
    const side = control.side(kbps, key);
    key ||= side != last;
    last = side;
    const plan = control.plan(kbps, key, side ** 2 * 16 / 9);
    const size = (side / 720) ** 1.3 * (key ? detail : 700 * motion * (1 + 0.3 * Math.sin(tick))) * Math.exp(-plan.quantizer / 65);
    const kept = control.made(plan, size, key);
    if (kept) sent.push({tick, side, key, orders: size / kbps});
    key = !kept;
  }
  return sent;
}
const mean = frames => frames.reduce((sum, {orders}) => sum + orders, 0) / frames.length;
const most = frames => Math.max(...frames.map(({orders}) => orders));

test('frames follow their orders through a cliff and a swing of the camera, at 720 lines', () => {
  const sent = film(tick => ({kbps: tick < 100 ? 1000 : 300, motion: tick > 200 && tick < 215 ? 25 : 3})).slice(10);
  assert.ok(Math.abs(mean(sent) - 1) < 0.1 && most(sent) < 3.5 && !sent.some(({key}) => key), `on average ${mean(sent)} orders, and at most ${most(sent)}`);
  assert.deepEqual(new Set(sent.map(({side}) => side)), new Set([720]));
});

test('a picture shrinks while even the coarsest step is too large, and grows again', () => {
  const sent = film(tick => ({kbps: tick < 150 ? 150 : 2000, motion: 20})), sideAt = at => sent.find(({tick}) => tick >= at).side;
  assert.deepEqual([sideAt(140), sideAt(200)], [360, 720]);
  assert.ok(sent.slice(1).every(({tick}, i) => tick - sent[i].tick <= 3), 'more than two frames in a row were left out');
});

test('a key frame that turns out huge is made again, unless none can be smaller', () => {
  assert.ok(most(film(() => ({kbps: 300, detail: 100000}))) <= 5);
  assert.ok(film(() => ({kbps: 150, detail: 1e7})).length > 200);
});

const unit = (type, body) => [type << 3 | 2, body.length, ...body];
const DELIMITER = unit(2, []), FRAME = unit(6, [0x10, 0, 0]);
const sequence = ({start = '0'.repeat(24), bits: [wide, high], deep = 0}) => unit(1, [
  start, '00101', ...[wide, high].map(n => (n - 1).toString(2).padStart(4, '0')), '0'.repeat(wide + high), '0', '0000000', '1', '00', '11', '110', '010', deep, '000000010000000',
].join('').match(/.{8}/g).map(byte => parseInt(byte, 2)));

test('AV1 is decoded only if no frame of it can be large', () => {
  const chromium = [...Buffer.from('12000a0e0000002d4cffb3c01a2020202080', 'hex'), ...FRAME], small = sequence({bits: [10, 9]}), large = sequence({bits: [16, 16]});
  assert.equal(codecOf(Uint8Array.from(chromium)), 'av1');
  for (const [name, units, want] of [
    ["Chromium's 720 lines", [chromium], true],
    ['720 lines upright', [DELIMITER, sequence({bits: [10, 11]}), FRAME], true],
    ['a later frame', [DELIMITER, FRAME], true],
    ['one pixel, whose frames may say 65,536 each way', [DELIMITER, large, FRAME], false],
    ['long and thin', [DELIMITER, sequence({bits: [16, 4]}), FRAME], false],
    ['too large behind a fit one', [DELIMITER, small, large, FRAME], false],
    ['too large behind a frame', [DELIMITER, FRAME, large], false],
    ['many pictures at once', [DELIMITER, FRAME, FRAME], false],
    ['10 bits', [DELIMITER, sequence({bits: [10, 9], deep: 1}), FRAME], false],
    ['4:4:4', [DELIMITER, sequence({start: '001'.padEnd(24, '0'), bits: [10, 9]}), FRAME], false],
    ['with no size', [DELIMITER, [1 << 3, ...large.slice(2)], FRAME], false],
    ['cut short', [DELIMITER, unit(1, small.slice(2, 8)), FRAME], false],
    ['empty', [], false],
  ]) assert.equal(fits('av1', Uint8Array.from(units.flat())), want, name);
});
