// The ways to the relays.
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
  const clinic = await enter(cluster, t, 'narrow', 'clinic');
  const pictures = () => clinic.evaluate(() => records.filter(({ev}) => ev == 'paint').length);
  await eventually('a picture', pictures);
  await inWorker(tech, dropLarge);
  await eventually('the WebSocket to be in use', () => tech.evaluate(async () => (await call.stats()).received.webSocket > 100));
  const before = await pictures();
  await eventually('pictures', async () => await pictures() > before + 30);
});
