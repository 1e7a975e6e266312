// Whom to ask, and when, is tested in internal/endpoint/signalling.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {greet} from '../src/worker/greet.js';

function start(urls, refuse = assert.fail) {
  const listeners = {}, calls = [];
  greet({on: (name, listener) => listeners[name] = listener, call: (...what) => calls.push(what)}, urls, 't', refuse);
  assert.deepEqual(calls.splice(0), [['greet', null, urls.length]]);
  return {...listeners, calls};
}

test('the endpoint is given each answer, and each hint', async () => {
  const {Request, calls} = start(['https://a', 'https://b']);
  globalThis.fetch = async url => url.startsWith('https://a') ? new Response('{}') : new Response('{"retry_after_ms":1500}', {status: 503});
  await Request({id: 1, coordinator: 0});
  await Request({id: 2, coordinator: 1});
  assert.deepEqual(calls, [['welcome', '{}', 1], ['unanswered', null, 2, 1500, 0]]);
});

test('a request that the endpoint gives up is ended, and is no failure', async () => {
  const {Request, Abort, calls} = start(['https://a']);
  globalThis.fetch = (_, {signal}) => new Promise((_, fail) => signal.onabort = () => fail(signal.reason));
  const carried = Request({id: 1, coordinator: 0, held: true});
  Abort(1);
  await carried;
  assert.deepEqual(calls, []);
});

test('a token is refused only once every coordinator has refused it', async () => {
  const reasons = [], {Request} = start(['https://a', 'https://b'], ({reason}) => reasons.push(reason));
  globalThis.fetch = async () => new Response('{"reason":"token_expired"}', {status: 401});
  await Request({id: 1, coordinator: 0});
  await Request({id: 2, coordinator: 0});
  assert.deepEqual(reasons, []);
  await Request({id: 3, coordinator: 1});
  assert.deepEqual(reasons, ['token_expired']);
});

test('without TLS a party does not watch, as six would take all of their browser\'s connections', async () => {
  const said = [], {Request} = start(['http://localhost', 'https://b']);
  globalThis.fetch = async url => (said.push(url), new Response('{}'));
  await Request({id: 1, coordinator: 0, watch: true});
  await Request({id: 2, coordinator: 1, watch: true});
  assert.deepEqual(said, ['https://b/v1/hello']);
});
