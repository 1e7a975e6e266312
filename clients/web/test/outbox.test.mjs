import assert from 'node:assert/strict';
import {test} from 'node:test';
import {deliver, keep} from '../src/outbox.js';

const saved = new Map();
globalThis.localStorage = {setItem: (key, value) => saved.set(key, value), removeItem: key => saved.delete(key)};

// As when the page is upgraded before the coordinators.
test('a report that every coordinator refuses is not thrown away', async () => {
  globalThis.fetch = async () => new Response('{"reason": "malformed", "message": "unknown field"}', {status: 400});
  const letter = {urls: ['https://a', 'https://b', 'https://c'], token: 't', report: {call: 'c1', party: 'tech'}};
  keep('name', letter);
  await assert.rejects(deliver('name', letter), {reason: 'report_refused'});
  assert.equal(saved.size, 1);
});
