// A first visit on a thin link, and a second.
import assert from 'node:assert/strict';
import {once} from 'node:events';
import {createServer, get} from 'node:http';
import {buffer} from 'node:stream/consumers';
import {test} from 'node:test';
import {joinPage, open, says, start} from './harness.mjs';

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

test('a call downloads nothing that a waiting page has fetched ahead', async t => {
  const cluster = await start(), asked = [];
  const proxy = createServer(async ({url}, response) => {
    asked.push(url);
    if (url == '/waiting') return response.writeHead(200, {'Content-Type': 'text/html'}).end('<link rel="icon" href="data:,">');
    const [answer] = await once(get(new URL(url, cluster.links[0])), 'response');
    answer.pipe(response.writeHead(answer.statusCode, {...answer.headers, 'cache-control': 'max-age=31536000, immutable'}));
  }).listen(0, '127.0.0.1');
  await once(proxy, 'listening');
  const device = await cluster.withProfile(t), site = `http://127.0.0.1:${proxy.address().port}`;
  t.after(() => (proxy.closeAllConnections(), proxy.close(), cluster.stop()));

  const waiting = await open(device, `${site}/waiting`);
  const {share, refusal} = await waiting.evaluate(async () => {
    const {prefetch} = await import('/src/index.js');
    let share = 0;
    await prefetch({progress: done => share = done});
    return {share, refusal: await prefetch({files: '/nowhere'}).catch(error => error.reason)};
  });
  assert.ok(share > 0.5, `it told of ${share}`);
  assert.equal(refusal, 'download');

  asked.length = 0;
  await says(await joinPage(device, `${site}/#${cluster.run('token', 'visit', 'tech')}`), 'Nobody else is here yet');
  assert.deepEqual(asked.filter(url => url.startsWith('/src/')), []);
});
