// A call outlives what a phone does to a page.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, joinPage, plays, says, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

// While self.held is set the card cannot be resumed, as during a phone call or before any click.
function interruptible() {
  self.AudioContext = class extends AudioContext {
    constructor(options) {
      super(options);
      if (options) self.card = this;
    }

    async resume() {
      if (!self.held) return super.resume();
    }
  };
}

test('sound comes back by itself after an interruption, and pictures go on through a long one', async t => {
  const clinic = await enter(cluster, t, 'rung', 'clinic', {audio: true}), tech = await enter(cluster, t, 'rung', 'tech', {audio: true, video: true, before: interruptible});
  const both = () => Promise.all([plays(tech, 'audio'), plays(clinic, 'audio'), plays(clinic, 'video')]);
  await both();
  await tech.evaluate(() => (self.held = true, self.card.suspend()));
  await tech.waitForFunction(() => call.trouble == 'sound_blocked');
  await clinic.waitForFunction(() => call.parties.get('tech').muted);

  // The envelopes come from the card. Once they are spent the link is dead, though it is still heard. Believing in it froze the picture for 19 s.
  await eventually('the WebSocket', () => tech.evaluate(async () => (await call.stats()).received.webSocket > 100));
  await plays(clinic, 'video');
  const paints = await clinic.evaluate(() => records.filter(({ev}) => ev == 'paint').map(({t_us}) => t_us / 1e6));
  const freeze = Math.max(...paints.slice(1).map((at, i) => at - paints[i]));
  t.diagnostic(`the longest freeze was ${freeze.toFixed(2)} s`);
  assert.ok(freeze < 10, `the picture froze for ${freeze} s`);

  await tech.evaluate(() => self.held = false);
  await both();
  await clinic.waitForFunction(() => !call.parties.get('tech').muted);
  await tech.waitForFunction(() => call.trouble != 'sound_blocked');
  const byRTP = () => tech.evaluate(async () => (await call.stats()).received.rtp), before = await byRTP();
  await eventually('RTP again', async () => await byRTP() > before + 100);
});

test('the page asks for a tap when its sound is blocked, and any tap starts it', async t => {
  const device = await cluster.device(t);
  await device.addInitScript(interruptible);
  const page = await joinPage(device, cluster.link('tap', 'tech'));
  await says(page, 'Nobody else');
  await page.evaluate(() => {
    self.held = true;
    addEventListener('click', () => self.held = false, {capture: true}); // only while the click lasts
    addEventListener('click', () => self.held = true);
    return self.card.suspend();
  });
  await says(page, 'Tap anywhere');
  await page.locator('#alone').click();
  await page.waitForFunction(() => self.card.state == 'running' && !document.getElementById('status').textContent.includes('Tap'));
});

test('the screen is kept on again when the page comes back into view, until the call ends', async t => {
  const page = await enter(cluster, t, 'awake', 'tech', {before() {
    self.locks = [];
    navigator.wakeLock.request = async () => self.locks[self.locks.length] = {released: false, release() { this.released = true; }};
  }});
  assert.deepEqual(await page.evaluate(async () => {
    const held = () => self.locks.filter(lock => !lock.released).length, first = held();
    self.locks[0].release();
    await document.dispatchEvent(new Event('visibilitychange'));
    const again = held(), ended = new Promise(resolve => call.addEventListener('state', () => call.state == 'ended' && resolve()));
    await Promise.all([call.hangup(), ended]);
    return [first, again, held()];
  }), [1, 1, 0]);
});

test('where pictures come from a video element, they go on after it has been paused', async t => {
  const clinic = await enter(cluster, t, 'paused', 'clinic'), tech = await enter(cluster, t, 'paused', 'tech', {video: true, before() {
    delete self.MediaStreamTrackProcessor;
    const {play} = HTMLMediaElement.prototype;
    HTMLMediaElement.prototype.play = function () { return play.call(self.element = this); };
  }});
  await plays(clinic, 'video');
  await tech.evaluate(() => self.element.pause());
  await tech.waitForFunction(() => !self.element.paused);
  await plays(clinic, 'video');
});
