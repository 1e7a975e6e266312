import assert from 'node:assert/strict';
import {test} from 'node:test';
import {greet} from '../src/worker/greet.js';

// A removed party can forge Notices, and each is news. Here there is always news before a waiting Hello can be answered.
test('steady news does not keep a coordinator from being heard', async () => {
  let tell, asked = 0, welcomes = 0, finish;
  const finished = new Promise(resolve => finish = resolve), news = () => tell({Changed: true, Wait: true});
  const endpoint = {on: (_, listener) => tell = listener, ask: () => '{}', call: () => ++welcomes};
  globalThis.fetch = async (_, {signal}) => {
    if (++asked > 10) return finish(), new Promise(() => {});
    news();
    signal.throwIfAborted();
    return new Response('{}');
  };
  greet(endpoint, ['https://a'], 't', assert.fail);
  await finished;
  assert.equal(welcomes, 4); // the first, and then every third
});
