// Which size and bitrate H.264 is given, for a run of orders.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {BitrateControl} from '../src/worker/video/bitrate.js';

const TICK_MS = 1000 / 30;
const times = (count, kbps) => Array(count).fill(kbps);

// The size at each of some orders, which follow five seconds of a good link. The order at keyAt is for a key frame.
function sides(orders, keyAt) {
  const control = new BitrateControl(true), before = times(150, 2500);
  return [...before, ...orders].map((kbps, i) => control.side(kbps, i - before.length === keyAt, i * TICK_MS)).slice(before.length);
}

test('the few low orders that pay for a large frame do not shrink the picture', () => {
  const orders = [0, 1, 2].flatMap(() => [...times(4, 150), ...times(20, 2500)]);
  assert.deepEqual(sides(orders), times(orders.length, 720));
});

test('a link that has fallen shrinks the picture within a quarter of a second', () => {
  assert.equal(sides(times(8, 250)).at(-1), 360);
});

test('a key frame with a low order is made small at once', () => {
  assert.deepEqual(sides([2500, 250], 1), [720, 360]);
});

test('at 720 lines the encoder hears neither of one low order nor of its own small frames', () => {
  const control = new BitrateControl(true);
  const told = [...times(150, 2500), 100, ...times(10, 2500)].map((kbps, i) => {
    control.side(kbps, false, i * TICK_MS);
    const plan = control.plan(kbps, false);
    control.made(plan, i < 150 ? plan.kbps : 500, false);
    return plan.kbps;
  }).slice(150);
  assert.ok(told.every(kbps => kbps > 1500 && kbps <= 2500), `it was told ${told}`);
});
