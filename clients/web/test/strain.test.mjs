// What a device gives up when it is short of CPU or hidden, and how it dates its microphone, in virtual time.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {Lag} from '../src/worker/audio/microphone.js';
import {Ladder, STEPS} from '../src/worker/strain.js';
import {Wants} from '../src/worker/wants.js';

// The step in each second, on a device whose sound waits wait(step, ms) for the processor.
function steps(seconds, wait, keepPicture) {
  const ladder = new Ladder(0, keepPicture), taken = [];
  for (let ms = 0; ms < 1000 * seconds; ms += 20) {
    ladder.waited(ms, wait(STEPS.indexOf(ladder.step), ms));
    taken[Math.floor(ms / 1000)] = STEPS.indexOf(ladder.step);
  }
  return taken;
}

test('a busy start, and a hitch now and then, cost no sharpness', () => {
  assert.equal(Math.max(...steps(120, (_, ms) => ms < 2000 || ms % 3000 < 200 ? 300 : 5)), 0);
});

test('a slow device gives up only what it must, and seldom tries for more', () => {
  const taken = steps(1200, step => [90, 50, 10, 5, 5][step]);
  assert.equal(taken[9], 2);
  assert.equal(Math.max(...taken), 2);
  assert.ok(taken.filter(step => step < 2).length < 40, 'sound was hurt for too long');
});

test('every picture goes before sound does, and all come back when the device is free', () => {
  const taken = steps(120, (step, ms) => ms < 30000 && step < 4 ? 200 : ms < 30000 ? 50 : 5);
  assert.deepEqual([taken[12], taken[29], taken.at(-1)], [4, 4, 0]);
  assert.equal(Math.max(...steps(30, () => 200, true)), 1);
});

test('pictures share what a device affords, within what is wanted, and a hidden page takes small ones', async t => {
  t.mock.timers.enable({apis: ['setTimeout']});
  const asked = {}, wants = new Wants({call: (_, from, on, kbps) => asked[from] = on && kbps});
  ['a camera', 'b camera', 'b screen'].forEach(from => wants.add(from));
  await null;
  assert.deepEqual(asked, {});
  wants.want('a camera', {on: true, kbps: 300});
  wants.affords = 800;
  assert.deepEqual(asked, {'a camera': 300, 'b camera': 400});
  wants.affords = 0;
  wants.want('b screen', {on: true, kbps: 0});
  wants.want('b microphone', {on: true, kbps: 0});
  assert.deepEqual(asked, {'a camera': false, 'b camera': false, 'b microphone': 0});
  wants.affords = Infinity;
  wants.hidden = true;
  assert.deepEqual(asked, {'a camera': 300, 'b camera': 0, 'b screen': 0, 'b microphone': 0});
  t.mock.timers.tick(3000);
  assert.deepEqual(asked, {'a camera': 250, 'b camera': 250, 'b screen': 250, 'b microphone': 0});
  wants.hidden = false;
  t.mock.timers.tick(0);
  assert.deepEqual(asked, {'a camera': 300, 'b camera': 0, 'b screen': 0, 'b microphone': 0});
});

test('sound that waited for the Worker keeps its age, and sound after a gap in the track does not gain one', () => {
  const lag = new Lag(), age = (now, ended) => (lag.note(now, ended, 10), now - ended - lag.ms);
  for (let ms = 0; ms < 1000; ms += 10) age(5000 + ms, ms);
  for (let ms = 1000; ms < 1500; ms += 10) assert.ok(age(6500, ms) > 1490 - ms, 'a backlog passed for new sound');
  for (let ms = 1500; ms < 2000; ms += 10) age(5000 + ms, ms);
  for (let ms = 2000; ms < 2120; ms += 10) age(5400 + ms, ms);
  assert.ok(age(7520, 2120) < 1);
});

test('sound keeps its age while a slow Worker works a backlog off', () => {
  for (const takesMs of [1, 2, 5, 8]) {
    const lag = new Lag();
    for (let ms = 0; ms < 1000; ms += 10) lag.note(ms, ms, 10);
    for (let ms = 1000, now = 2000; now > ms; ms += 10, now += takesMs) {
      lag.note(now, ms, 10);
      assert.ok(lag.ms < 60, `at ${takesMs} ms a piece, sound that was ${now - ms} ms old passed for ${now - ms - lag.ms}`);
    }
  }
});

test('a gap is found in a track that comes in bursts', () => {
  const lag = new Lag();
  for (let ms = 0; ms < 1500; ms += 10) lag.note(80 * Math.ceil(ms / 80) + (ms < 1000 ? 0 : 400), ms, 10);
  assert.ok(Math.abs(lag.ms - 400) < 15, `${lag.ms} ms`);
});
