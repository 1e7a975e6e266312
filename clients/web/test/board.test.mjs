// Which frozen picture each party's Board shows, in virtual time.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {Board} from '../src/board.js';
import {Marks} from '../src/marks.js';

globalThis.document = {createElement: () => ({style: {}, getContext() {}, setPointerCapture() {}, getBoundingClientRect: () => ({x: 0, y: 0, width: 9, height: 9}), width: 9, height: 9})};

const still = frame => ({party: 'a', track: 'camera', stay: 0, frame, picture: {}, exact: true});

/** Three boards, whose marks are on their way until `shown` is asked for. */
function room(t) {
  t.mock.timers.enable({apis: ['setTimeout']});
  let now = 0;
  t.mock.method(performance, 'now', () => now);
  const sent = [], calls = [...'abc'].map(party => Object.assign(new EventTarget(), {party, parties: new Map(), point: (still, lines = []) => sent.push({from: party, still, lines})}));
  const boards = calls.map(call => new Board(call));
  const deliver = () => {
    for (let detail; (detail = sent.shift());) for (const call of calls) if (call.party != detail.from) call.dispatchEvent(new CustomEvent('mark', {detail}));
  };
  return {calls, freeze: (by, frame) => boards[by].freeze({freeze: () => still(frame)}), shown(ms = 2000) {
    deliver();
    now += ms;
    t.mock.timers.tick(ms);
    deliver();
    return boards.map(({still, by}) => by + still?.frame).join();
  }};
}

test('a line that is on its way does not undo a later freeze', async t => {
  const {calls, freeze, shown} = room(t);
  await freeze(0, 1);
  assert.equal(shown(), 'a1,a1,a1');
  await freeze(1, 2);
  for (const by of [0, 2]) calls[by].point(still(1), [[[0, 0]]]);
  assert.equal(shown(), 'b2,b2,b2');
});

test('all settle on one of two freezes that cross, and on the later of two that do not', async t => {
  const {freeze, shown} = room(t);
  await freeze(0, 1);
  await freeze(1, 2);
  assert.equal(shown(), 'a1,a1,a1');
  await freeze(0, 3);
  shown(100);
  await freeze(1, 4);
  assert.equal(shown(), 'b4,b4,b4');
});

test('a new picture is shown, and withdrawn, though its first line looks like that of one who only draws', async t => {
  const {calls, freeze, shown} = room(t);
  await freeze(0, 1);
  shown();
  const point = (still, lines) => calls.forEach(call => call.dispatchEvent(new CustomEvent('mark', {detail: {from: 'd', still, lines}})));
  point(still(2), [[[0, 0], [0, 0]]]);
  assert.equal(shown(), '2,2,2');
  point(null, []);
  assert.equal(shown(), 'undefined,undefined,undefined');
});

test('a latecomer learns who froze a picture, whichever mark comes first', async () => {
  for (const order of ['ab', 'ba']) {
    const marks = {}, [a, b, c] = [...'abc'].map(party => {
      const call = Object.assign(new EventTarget(), {party, parties: new Map(), point: (still, lines = []) => marks[party] = {from: party, still, lines}});
      return Object.assign(new Board(call), {hear: from => call.dispatchEvent(new CustomEvent('mark', {detail: marks[from]}))});
    });
    await a.freeze({freeze: () => still(1)});
    b.hear('a');
    for (const {canvas} of [a, b]) canvas.onpointerdown({isPrimary: true, clientX: 1, clientY: 1});
    for (const from of order) {
      c.hear(from);
      assert.notEqual(c.by, 'b');
    }
    b.close();
    c.hear('b');
    assert.deepEqual([c.by, c.still?.frame], ['a', 1]);
    a.close();
    c.hear('a');
    assert.equal(c.still, null);
  }
});

test('a mark that came before any picture is given again with the first', async () => {
  const shown = [], settle = () => new Promise(setImmediate), worker = {};
  const marks = new Marks((_, {id}) => queueMicrotask(() => marks.found({id, ...worker})), ({still}) => shown.push(still.picture));
  await marks.take({From: 'b', Party: 'a', Track: '', Stay: 0, Frame: 1, Lines: null});
  worker.found = {frame: 9, stay: 0, picture: 'later'};
  marks.painted();
  await settle();
  assert.deepEqual(shown, [null, 'later']);
});
