// How two pages agree on a connection, in virtual time, and what they take from each other's cards.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {isSound} from '../src/peer.js';
import {Direct} from '../src/worker/direct.js';

// Two pages whose invitations take 100 ms. A connection is up once each has been introduced to the other's.
function pair(t) {
  t.mock.timers.enable({apis: ['setTimeout']});
  let now = 0, opened = 0;
  t.mock.method(performance, 'now', () => now);
  const pages = [], said = [];
  const join = i => {
    pages[i]?.close();
    pages[i] = new Direct('other', 1 + i, {
      invite: (_, text) => setTimeout(() => pages[1 - i].take(said[i] = text), 100),
      open() {
        const link = {id: ++opened, close() {}};
        setTimeout(() => pages[i].link == link && pages[i].tell({name: `card${link.id}`}), 50);
        return link;
      },
      introduce: (link, {name}) => link.met ??= name,
    });
  };
  const run = ms => {
    for (const until = now + ms; now < until; now += 10) t.mock.timers.tick(10);
    pages.forEach(({link}, i) => link && (link.up = link.met == `card${pages[1 - i].link?.id}`));
    return pages.every(({link}) => link?.up);
  };
  [0, 1].forEach(join);
  return {pages, said, join, run, opened: () => opened};
}

test('two pages meet, and meet again when either loses its connection or comes back', t => {
  const {pages, said, join, run, opened} = pair(t);
  assert.ok(run(1000));
  pages[0].take(said[1]); // as after new keys
  assert.ok(run(200_000));
  assert.equal(opened(), 2);
  for (const [what, happen] of Object.entries({
    'one lost it': () => pages[0].lost(),
    'both lost it': () => pages.forEach(page => page.lost()),
    'one came back': () => join(1),
    'one came back, and first heard of the old connection': () => (join(0), pages[0].take(said[1])),
  })) {
    const before = opened();
    happen();
    assert.ok(run(5000) && run(200_000), what);
    assert.ok(opened() - before <= 4, `${what}: ${opened() - before} connections were made`);
  }
});

test('a connection that never worked is tried again only on a new network', t => {
  const {pages, run, opened} = pair(t);
  run(120);
  pages.forEach(page => page.lost());
  assert.ok(!run(200_000));
  assert.equal(opened(), 2);
  pages[0].hurry();
  assert.ok(run(1000));
});

test('a page that asks without end, or in nonsense, is made few connections', t => {
  const {pages, run, opened} = pair(t);
  for (let round = 1; round < 1000; round++) {
    for (const text of [JSON.stringify({round, port: 2}), 'null', '{', '{"round": -1, "port": 2}']) pages[0].take(text);
    run(100);
  }
  assert.ok(opened() < 20, `${opened()} were made`);
});

test('a card can add no line to a session description', () => {
  const card = {name: 'abcd', password: 'p'.repeat(24), fingerprint: 'AB:'.repeat(31) + 'AB', sources: Array(8).fill(7), addresses: [['192.0.2.7', 4000, 9]]};
  assert.ok(isSound(card));
  for (const spoiled of [
    {name: 'abcd\r\na=x'}, {password: ['p'.repeat(24)]}, {fingerprint: 'AB'}, {sources: Array(8).fill('7\r\n')}, {sources: 8},
    {addresses: [['example.org', 1, 1]]}, {addresses: [['192.0.2.7', '1 typ relay', 1]]}, {addresses: [null]}, {addresses: Array(9).fill(card.addresses[0])},
  ]) assert.ok(!isSound({...card, ...spoiled}), JSON.stringify(spoiled));
});
