// The ways to the relays.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, inWorker, start} from './harness.mjs';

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
  await inWorker(tech, dropLarge);
  await tech.evaluate(() => dispatchEvent(new Event('online'))); // a new network
  const clinic = await enter(cluster, t, 'narrow', 'clinic'), received = page => page.evaluate(async () => (await call.stats()).received);
  await eventually('pictures', () => clinic.evaluate(() => records.filter(({ev, kind, bytes}) => ev == 'play' && kind == 'video' && bytes > 500).length > 30));
  assert.ok((await received(tech)).webSocket > 0);
});
