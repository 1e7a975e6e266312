// The self-test: its page, and its arithmetic.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {measure, verdictOn} from '../page/selftest-figures.js';
import {open, press, says, start} from './harness.mjs';

test('a device calls itself, and is given a result to paste', async t => {
  const cluster = await start(), device = await cluster.device(t);
  t.after(() => cluster.stop());
  const tokens = cluster.run('token', 'self', 'a', 'b').split('\n'), page = await open(device, new URL(`selftest.html#${tokens}`, cluster.links[0]).href);
  await press(page, 'Start');
  await says(page, 'Copy the result');
  const result = await page.locator('#result').textContent();
  assert.match(result, /Picture: (av1|h264|vp8), [1-9]\d+ lines[^]*Sound: [1-9]\d*% played[^]*Verdict: /);
  assert.ok(!result.includes(tokens[0].slice(-20)) && !result.includes('127.0.0.1'));

  for (const other of [tokens[0], cluster.run('token', 'another', 'b')]) { // the link is to blame, and not the device
    const wrong = await open(device, new URL(`selftest.html#${tokens[0]},${other}`, cluster.links[0]).href);
    await press(wrong, 'Start');
    await says(wrong, 'Copy the result');
    assert.match(await wrong.locator('#verdict').textContent(), /^This link needs/);
  }
});

test('the verdict goes by the frames that were played, of all that should have been', () => {
  const each = (count, line) => Array.from({length: count}, (_, frame) => ({frame, ...line(frame)}));
  const sent = [...each(100, n => ({ev: 'capture', kind: 'audio', t_us: 20000 * n})), ...each(60, n => ({ev: 'capture', kind: 'video', codec: 'vp8', t_us: 33334 * n}))];
  const sounds = each(100, n => ({ev: 'play', kind: 'audio', t_us: 0, begun_us: 20000 * n + 90000})), pictures = each(60, n => ({ev: 'paint', height: 720, t_us: 33334 * n + 70000}));
  const judge = (...got) => verdictOn(measure(sent, got.flat(), 0, 2e6));
  assert.deepEqual(measure(sent, [...sounds, ...pictures], 0, 1e6), {codec: 'vp8', lines: 720, fps: 30, pictureMs: 70, soundPercent: 100, soundMs: 90});
  assert.equal(judge(sounds, pictures), 'Yes.');
  assert.match(judge(sounds, pictures.slice(30)), /jerky/);
  assert.match(judge(sounds), /sound only/);
  assert.match(judge(sounds.slice(10), pictures), /breaks up/);
  assert.match(judge(pictures), /^No/);
});
