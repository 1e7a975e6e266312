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

test('a party with nothing to say watches for as long as there is room, and news does not wait behind that', async () => {
  let tell, finish;
  const finished = new Promise(resolve => finish = resolve), said = [];
  const endpoint = {on: (_, listener) => tell = listener, ask: (name, n) => `${name} ${n}`, call: () => true};
  globalThis.fetch = async (_, {body, signal}) => {
    switch (said.push(body)) {
      case 1: return new Response('{"watch":1}');
      case 2: return new Response('{"watch":3}');
      case 3: throw new Error('reset');
      case 4: return tell({Changed: true, Wait: false}), signal.throwIfAborted();
      default: return setTimeout(finish, 200), new Response('{}');
    }
  };
  greet(endpoint, ['https://a'], 't', assert.fail);
  await finished;
  assert.deepEqual(said, ['hello false', 'watch 1', 'watch 3', 'watch 3', 'hello false']);
});

test('without TLS a party does not watch, as six would take all of their browser\'s connections', async () => {
  const said = [], endpoint = {on() {}, ask: name => name, call: () => true};
  globalThis.fetch = async (_, {body}) => said.push(body) > 1 ? new Promise(() => {}) : new Response('{"watch":1}');
  greet(endpoint, ['http://localhost'], 't', assert.fail);
  await new Promise(wake => setTimeout(wake, 200));
  assert.deepEqual(said, ['hello']);
});
