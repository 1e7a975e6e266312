import assert from 'node:assert/strict';
import {test} from 'node:test';
import {deliver, dialled, keep, resubmit} from '../src/outbox.js';

// As much of IndexedDB as the outbox uses.
const saved = new Map(), letters = {put: (letter, name) => saved.set(name, letter), delete: name => saved.delete(name),
  get: name => ({result: saved.get(name)}), getAllKeys: () => ({result: [...saved.keys()]})};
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

test('a waiting report follows its cluster to new addresses, and no other cluster', {timeout: 30000}, async () => {
  const token = (/** @type {string} */ ca) => `e30.${btoa(JSON.stringify({call: 'c1', sub: 'tech', ca}))}.x`, asked = new Set();
  globalThis.localStorage = {};
  Object.defineProperty(globalThis, 'navigator', {value: {locks: {request: (_name, _how, run) => run(true)}}});
  globalThis.fetch = async url => {
    asked.add(new URL(url).host);
    return url.startsWith('https://old') ? Promise.reject(new Error('gone')) : new Response('');
  };
  saved.clear();
  await keep('name', {urls: ['https://old'], token: token('ours'), report: {call: 'c1', party: 'tech'}});
  dialled(token('ours'), ['https://new']);
  dialled(token('theirs'), ['https://other']);
  assert.equal((await resubmit()).length, 1);
  assert.ok(!asked.has('other'));
  assert.equal(saved.size, 0);
});

test('reports that a965b38 left in localStorage are filed once, though they share a name', async () => {
  const stored = new Map(), token = `e30.${btoa(JSON.stringify({call: 'c1', sub: 'tech', iat: 7}))}.x`;
  globalThis.fetch = async (url, {body}) => {
    const id = url.split('/v1/reports/')[1];
    if (!stored.has(id)) stored.set(id, body);
    return stored.get(id) == body ? new Response('') : new Response('{"reason": "conflict"}', {status: 409});
  };
  const letter = (/** @type {number} */ seconds) => JSON.stringify({urls: ['https://a'], token, report: {call: 'c1', party: 'tech', seconds}});
  for (let again = 0; again < 2; again++) {
    globalThis.localStorage = {'harborline.report.one': letter(1), 'harborline.report.two': letter(2)};
    assert.equal((await resubmit()).length, 2);
    assert.deepEqual(localStorage, {});
  }
  assert.match([...stored.keys()].join(), /^c1\/tech,c1\/tech~7-[0-9a-f]{16}$/);
});
