import assert from 'node:assert/strict';
import {test} from 'node:test';
import {firstOf, warm} from '../src/warm.js';

function later() {
  const made = {};
  made.promise = new Promise((resolve, reject) => Object.assign(made, {resolve, reject}));
  return made;
}

/** Gives each test coordinators of its own, in the order in which they will be asked. */
function three(t, answer) {
  t.mock.timers.enable({apis: ['setTimeout']});
  const urls = ['a', 'b', 'c'].map(name => `https://${name}.${t.name.length}`), first = firstOf(urls), asked = [];
  const order = urls.map((_, n) => urls[(first + n) % 3]);
  globalThis.fetch = url => answer(asked.push(url.replace('/v1/hello', '')));
  return {urls, order, asked};
}

test('a page warms only one coordinator if that answers', async t => {
  const {urls, order, asked} = three(t, async () => new Response('{}'));
  await warm(urls, 't', 8000, () => true);
  await warm(urls, 't', 8000, () => true);
  assert.deepEqual(asked, [order[0], order[0]]);
});

test('it turns to the next if the first is slow, and then keeps to that one', async t => {
  const slow = later(), next = later();
  const {urls, order, asked} = three(t, async n => n == 1 ? slow.promise : (next.resolve(), new Response('{}')));
  const warmed = warm(urls, 't', 8000, () => true);
  t.mock.timers.tick(250);
  await next.promise;
  slow.reject(new Error('timed out'));
  await warmed;
  assert.deepEqual(asked, order.slice(0, 2));
  assert.equal(urls[firstOf(urls)], order[1]);
});

test('every coordinator has its say on a token that is refused', async t => {
  const {urls} = three(t, async () => new Response('{"reason":"token_expired"}', {status: 401}));
  assert.deepEqual((await warm(urls, 't', 8000, () => true)).map(({reason}) => reason), Array(3).fill('token_expired'));
});
