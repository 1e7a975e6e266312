// Nothing is shown or sounded over 400 ms after capture, and what is not shown does not count as played.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {needsFix, open, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

/** Joins by the API. The page then has call, and its records. */
async function enter(t, name, party, {video} = {}) {
  const token = cluster.run('token', name, party), page = await open(await cluster.device(t), new URL('page/call.css', cluster.links[0]).href);
  await page.evaluate(async ({token, video}) => {
    const [{Call}, {url}] = await Promise.all([import('/src/index.js'), import('/page/cluster.js')]);
    Object.assign(self, {call: new Call({url, token, records: true}), records: []});
    call.addEventListener('records', ({detail}) => records.push(...detail.trim().split('\n').map(line => ({...JSON.parse(line), told: performance.timeOrigin + performance.now()}))));
    if (video) call.setVideo((await navigator.mediaDevices.getUserMedia({video: {width: 640, height: 360}})).getTracks()[0]);
    await call.join();
  }, {token, video});
  return page;
}

const inWorker = (page, code) => page.workers().find(worker => worker.url().endsWith('main.js')).evaluate(code);

// As on a busy phone, one picture in 30 takes 350 ms to decode.
function stalls() {
  const {decode} = VideoDecoder.prototype;
  VideoDecoder.prototype.decode = function (chunk) {
    decode.call(this, chunk);
    for (const until = performance.now() + (chunk.timestamp % 30 ? 0 : 350); performance.now() < until;);
  };
}

const events = (page, ev) => page.evaluate(ev => records.filter(record => record.ev == ev && record.kind != 'audio'), ev);
const videoFrom = (report, from) => report.ledgers.find(ledger => ledger.from == from && ledger.kind == 'video');

test('a browser whose date is set forward makes nobody paint late', needsFix('W2', async t => {
  const clinic = await enter(t, 'step', 'clinic'), tech = await enter(t, 'step', 'tech', {video: true});
  await tech.waitForTimeout(3000);
  const step = () => {
    const {now} = Date;
    Date.now = () => now() + 5000;
  };
  await Promise.all([tech.evaluate(step), inWorker(tech, step)]);
  await tech.waitForTimeout(12000);
  // The sender's own stamps are now in doubt. A picture was captured before the page was told of it.
  const captured = new Map((await events(tech, 'capture')).map(({frame, told}) => [frame, told]));
  const ages = (await events(clinic, 'paint')).map(({frame, t_us}) => Math.round(t_us / 1000 - captured.get(frame))), late = ages.filter(age => age > 400);
  assert.ok(ages.length > 100, `only ${ages.length} pictures were painted`);
  assert.equal(late.length, 0, `${late.length} of ${ages.length} pictures were painted late, up to ${Math.max(...late)} ms after capture`);
}));

test('a browser that stalls paints nothing late', async t => {
  const clinic = await enter(t, 'stalls', 'clinic'), tech = await enter(t, 'stalls', 'tech', {video: true});
  await inWorker(clinic, stalls);
  await clinic.waitForTimeout(12000);
  await Promise.all([tech, clinic].map(page => page.evaluate(() => call.hangup())));
  const captured = new Map((await events(tech, 'capture')).map(({frame, t_us}) => [frame, t_us]));
  const ages = (await events(clinic, 'paint')).map(({frame, t_us}) => (t_us - captured.get(frame)) / 1000), late = ages.filter(age => age > 400);
  assert.ok(ages.length > 100, `only ${ages.length} pictures were painted`);
  assert.equal(late.length, 0, `${late.length} of ${ages.length} pictures were painted late, up to ${Math.max(...late)} ms after capture`);
});

test('a picture that cannot be decoded does not count as played', async t => {
  const clinic = await enter(t, 'blind', 'clinic');
  await inWorker(clinic, () => { // a browser without the sender's codec
    const {configure} = VideoDecoder.prototype;
    VideoDecoder.prototype.configure = function (config) { configure.call(this, {...config, codec: 'none'}); };
  });
  const tech = await enter(t, 'blind', 'tech', {video: true});
  await clinic.waitForTimeout(8000);
  const [, report] = await Promise.all([tech, clinic].map(page => page.evaluate(() => call.hangup())));
  assert.equal(videoFrom(report, 'tech').played, (await events(clinic, 'paint')).length, `the report says ${JSON.stringify([videoFrom(report, 'tech'), report.streams])}`);
});

test('sound that is handed over in time is not given to the card late', async t => {
  t.mock.method(globalThis, 'setInterval', () => {});
  Object.assign(globalThis, {EncodedAudioChunk: class {}, AudioDecoder: class {
    state = 'configured';
    constructor({output}) { this.decode = () => output({numberOfFrames: 960, copyTo() {}, close() {}}); }
    configure() {}
  }});
  const [{Player}, {now}] = await Promise.all([import('../src/worker/play.js'), import('../src/worker/endpoint.js')]);
  const ages = [], age = 395;
  const speaker = {postMessage: ({due}) => due && ages.push(Math.round(age + due - Date.now()))};
  new Player('tech', {speaker}).take({kind: 'audio', stay: 0, number: 0, at: now(), age, data: new Uint8Array(80)});
  assert.deepEqual(ages.filter(age => age > 400), []);
});
