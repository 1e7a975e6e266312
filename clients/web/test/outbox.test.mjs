import assert from 'node:assert/strict';
import {test} from 'node:test';
import {deliver, keep} from '../src/outbox.js';

// As much of IndexedDB as the outbox uses.
const saved = new Map(), letters = {put: (letter, name) => saved.set(name, letter), delete: name => saved.delete(name)};
const soon = (target, done) => (setTimeout(() => target[done]()), target);
globalThis.indexedDB = {open: () => soon({result: {transaction: () => soon({objectStore: () => letters}, 'oncomplete'), close() {}}}, 'onsuccess')};

// As when the page is upgraded before the coordinators.
test('a report that every coordinator refuses is not thrown away', async () => {
  globalThis.fetch = async () => new Response('{"reason": "malformed", "message": "unknown field"}', {status: 400});
  const letter = {urls: ['https://a', 'https://b', 'https://c'], token: 't', report: {call: 'c1', party: 'tech'}};
  assert.ok(await keep('name', letter));
  await assert.rejects(deliver('name', letter), {reason: 'report_refused'});
  assert.equal(saved.size, 1);
});
