// A first visit on a thin link, and a second.
import assert from 'node:assert/strict';
import {once} from 'node:events';
import {createServer, get} from 'node:http';
import {buffer} from 'node:stream/consumers';
import {test} from 'node:test';
import {joinPage, says, start} from './harness.mjs';

test('the page says how far its download has got, and a second visit has none', async t => {
  const cluster = await start(), sent = [];
  let release;
  const released = new Promise(resolve => release = resolve);
  const proxy = createServer(async ({url, headers}, response) => {
    const [answer] = await once(get(new URL(url, cluster.links[0]), {headers}), 'response'), body = await buffer(answer), half = body.length >> 1;
    response.writeHead(answer.statusCode, answer.headers).write(body.subarray(0, half));
    if (url.endsWith('.wasm')) sent.push(answer.statusCode), await released;
    response.end(body.subarray(half));
  }).listen(0, '127.0.0.1');
  await once(proxy, 'listening');
  const device = await cluster.withProfile(t);
  t.after(() => (proxy.closeAllConnections(), proxy.close(), cluster.stop()));
  const visit = party => joinPage(device, `http://127.0.0.1:${proxy.address().port}/#${cluster.run('token', party, party)}`);

  const first = await visit('tech');
  await says(first, /Loading… [3-6]\d%/);
  release();
  await says(first, 'Nobody else is here yet');
  await says(await visit('clinic'), 'Nobody else is here yet');
  assert.deepEqual(sent, [200, 304]);
});
