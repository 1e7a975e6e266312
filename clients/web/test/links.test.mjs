// The ways to the relays.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {setTimeout as sleep} from 'node:timers/promises';
import {enter, eventually, inWorker, plays, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

function dropLarge() {
  const {write} = WritableStreamDefaultWriter.prototype;
  WritableStreamDefaultWriter.prototype.write = async function (frame) {
    if (frame.data.byteLength < 500) return write.call(this, frame);
  };
}

test('a browser that drops only large envelopes turns to the WebSocket', async t => {
  const tech = await enter(cluster, t, 'narrow', 'tech', {video: true});
  const clinic = await enter(cluster, t, 'narrow', 'clinic');
  const pictures = () => clinic.evaluate(() => records.filter(({ev}) => ev == 'paint').length);
  await eventually('a picture', pictures);
  await inWorker(tech, dropLarge);
  await eventually('the WebSocket to be in use', () => tech.evaluate(async () => (await call.stats()).received.webSocket > 100));
  assert.equal(await tech.evaluate(async () => (await call.stats()).estimated), true, 'a page cannot see what TCP sends again, and must say so');
  const before = await pictures();
  await eventually('pictures', async () => await pictures() > before + 30);
});

test('two pages whose tokens allow it go direct, and talk on with no relay', async t => {
  const [clinic] = await Promise.all(['clinic', 'tech'].map(party => enter(cluster, t, 'direct', party, {audio: true, claims: ['--direct']})));
  const played = () => clinic.evaluate(() => records.filter(({ev}) => ev == 'play').length);
  await plays(clinic, 'audio', 100);
  await eventually('a direct path', () => clinic.evaluate(() => records.some(({ev, state, path}) => ev == 'path' && state == 'open' && path == 'direct')));
  for (const pid of cluster.pids('relay')) {
    process.kill(pid, 'SIGSTOP');
    t.after(() => process.kill(pid, 'SIGCONT'));
  }
  await sleep(2000);
  const before = await played();
  await sleep(3000);
  assert.ok(await played() > before + 75, 'the sound has stopped');
});

test('a page whose token does not allow it makes no connection to another', async t => {
  const noteServers = () => {
    const Real = RTCPeerConnection;
    self.asked = [];
    self.RTCPeerConnection = function (config) {
      self.asked.push(...config.iceServers);
      return new Real(config);
    };
  };
  const pages = await Promise.all([['--direct'], []].map((claims, i) => enter(cluster, t, 'hidden', `party${i}`, {audio: true, claims, before: noteServers})));
  for (const page of pages) {
    await plays(page, 'audio', 50);
    assert.deepEqual(await page.evaluate(async () => [self.asked, (await call.stats()).received.direct]), [[], 0]);
  }
});
