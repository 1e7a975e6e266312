// Places and watches, in Chromium, with every node a process of its own. Run by scripts/audit-browsers.
import assert from 'node:assert/strict';
import {execFileSync, spawn} from 'node:child_process';
import {mkdtempSync, readFileSync, readlinkSync, rmSync, writeFileSync} from 'node:fs';
import {request} from 'node:https';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {after, test} from 'node:test';
import {setTimeout as sleep} from 'node:timers/promises';
import {enter, eventually, start} from '../../clients/web/test/harness.mjs';

const dir = mkdtempSync(join(tmpdir(), 'harborline-audit')), file = name => join(dir, name);
after(() => rmSync(dir, {recursive: true}));

/** A node of `harborline up`, which a play kills and starts again with flags or a program of its own. */
class Node {
  constructor(t, pid) {
    [this.program, ...this.args] = readFileSync(`/proc/${pid}/cmdline`, 'utf8').split('\0').slice(0, -1);
    Object.assign(this, {pid, cwd: readlinkSync(`/proc/${pid}/cwd`)});
    t.after(() => this.kill());
  }

  flag = name => this.args[this.args.indexOf(name) + 1];

  kill() {
    if (this.pid) process.kill(this.pid, 'SIGKILL');
    this.pid = 0;
  }

  async restart(...flags) {
    this.kill();
    await sleep(200);
    this.args.push(...flags);
    this.pid = spawn(this.program, this.args, {cwd: this.cwd, stdio: 'ignore'}).pid;
  }
}

async function stage(t) {
  const cluster = await start(), nodes = name => cluster.pids(name).map(pid => new Node(t, pid));
  const stage = {...cluster, coordinators: nodes('coordinator'), relays: nodes('relay')};
  t.after(() => cluster.stop());
  return stage;
}

/** Joins with a camera. Its Hellos fail while muzzled says so of them. */
async function party(cluster, t, name, {url, muzzled = () => false} = {}) {
  async function device() {
    const context = await cluster.device(t, {ignoreHTTPSErrors: true});
    await context.route('**/v1/hello', route => muzzled(route.request().postDataJSON() ?? {}) ? route.abort() : route.continue());
    if (url) await context.route('**/page/cluster.js', route => route.fulfill({contentType: 'text/javascript', body: `export const url = '${url}';`}));
    return context;
  }
  const page = await enter({...cluster, device}, t, 'visit', name, {video: true});
  await page.evaluate(() => call.addEventListener('message', ({detail}) => (self.messages ??= []).push(detail.text)));
  return page;
}

/** When a page painted each picture. It is told of them twice a second. */
const paints = page => page.evaluate(() => records.filter(({ev}) => ev == 'paint').map(({t_us}) => t_us / 1000));
const sees = (...pages) => Promise.all(pages.map(page => eventually('pictures', async () => (await paints(page)).filter(t => t > Date.now() - 1500).length > 5)));

/** Does something, and fails if a page's picture stands still for over 1.5 s meanwhile. */
async function undisturbed(t, pages, what, act) {
  const began = Date.now();
  await act();
  const ended = Date.now(), gaps = [];
  await sleep(1000);
  for (const page of pages) {
    const times = [began, ...(await paints(page)).filter(t => t > began && t < ended), ended];
    gaps.push(Math.round(Math.max(...times.slice(1).map((t, i) => t - times[i]))));
  }
  t.diagnostic(`longest gaps as ${what}: ${gaps} ms`);
  assert.ok(Math.max(...gaps) <= 1500, `B5: gaps of ${gaps} ms as ${what}`);
}

// No coordinator hears the pair any more, so only their relay can say that they are there.
test('a pair that only a relay hears keeps its names, and talks on through a failover', async t => {
  const cluster = await stage(t);
  const [only, spare, third] = cluster.relays;
  [spare, third].forEach(relay => relay.kill());
  await sleep(6000);
  let deaf = false;
  const pair = [await party(cluster, t, 'tech', {muzzled: () => deaf}), await party(cluster, t, 'clinic', {muzzled: () => deaf})];
  await sees(...pair);
  await sleep(3000);
  deaf = true;
  await undisturbed(t, pair, 'namesakes knocked', async () => {
    await sleep(11000);
    for (const name of ['tech', 'clinic']) await assert.rejects(party(cluster, t, name), /another device|in.use/, 'C10');
  });
  await only.restart(); // there is no path until then
  await undisturbed(t, pair, 'their relay restarted', () => sleep(6000));
  await spare.restart();
  await sleep(15000);
  const pathsInUse = () => Promise.all(pair.map(page => page.evaluate(() => records.findLast(({ev}) => ev == 'play').path)));
  const paths = await pathsInUse(), hit = paths.at(-1) == `relay:${spare.flag('--id')}` ? spare : only; // they may have moved by themselves
  await undisturbed(t, pair, 'their relay was killed', () => (hit.kill(), sleep(6000)));
  t.diagnostic(`they played by ${paths}, and then by ${await pathsInUse()}`);
  await Promise.all(pair.map((page, i) => page.evaluate(text => call.send(text), `from ${i}`)));
  await sleep(2000);
  assert.deepEqual(await Promise.all(pair.map(page => page.evaluate(() => self.messages))), [['from 1'], ['from 0']], 'C9');
  const ends = await Promise.all(pair.map(page => page.evaluate(() => call.hangup())));
  const [ours, theirs] = ends.map(({ledgers}) => ledgers.filter(l => l.captured).map(l => `${l.from} ${l.kind} ${l.captured} ${l.played} ${l.lost} ${l.confirmed}`).sort());
  assert.deepEqual(ours, theirs, 'B4');
  assert.ok(ours.length == 4 && ours.every(l => l.endsWith('true')), `B4: ${ours}`);
});

/** Builds a relay that passes on no summons and unseats nobody. */
function stolen() {
  const path = new URL('../../internal/relay/server/publish.go', import.meta.url).pathname, honest = readFileSync(path, 'utf8');
  const spoiled = honest.replace('Summon(now, bulletin.Summoned,', 'Summon(now, nil,').replace('Void(now, bulletin.Void)', 'Void(now, nil)');
  assert.doesNotMatch(spoiled, /bulletin\.(Summoned|Void)/);
  writeFileSync(file('publish.go'), spoiled);
  writeFileSync(file('overlay.json'), JSON.stringify({Replace: {[path]: file('publish.go')}}));
  execFileSync('go', ['build', '-overlay', file('overlay.json'), '-o', file('stolen'), 'github.com/harborline/harborline/cmd/harborline']);
  return file('stolen');
}

/** How long a guest that heeds no coordinator goes on seeing after its removal, up to 6 s, though every relay is stolen. */
async function seesAfterRemoval(t, meanwhile, {watches = true} = {}) {
  const cluster = await stage(t), program = stolen();
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', '/CN=audit', '-keyout', file('key'), '-out', file('cert')], {stdio: 'ignore'});
  for (const node of cluster.coordinators) await node.restart('--web-cert', file('cert'), '--web-key', file('key'));
  for (const node of cluster.relays) await Object.assign(node, {program}).restart();
  await sleep(6000);
  const url = cluster.coordinators.map(node => `https://${node.flag('--web')}`).join();
  let deaf = false;
  const clinic = await party(cluster, t, 'clinic', {url, muzzled: hello => hello.watch && !watches});
  const guest = await party(cluster, t, 'guest', {url, muzzled: hello => hello.watch || deaf});
  await sees(clinic, guest);
  deaf = true;
  await meanwhile(cluster);
  await sees(guest);
  const headers = {authorization: `Bearer ${cluster.run('token', '--operator', 'audit')}`}, asked = Date.now();
  const {statusCode} = await new Promise((resolve, reject) =>
    request(`https://${cluster.coordinators[0].flag('--peers').split(',')[0]}/v1/live/visit/guest?as_of=${Math.floor(Date.now() / 1000)}`, {method: 'DELETE', headers, rejectUnauthorized: false}, resolve).on('error', reject).end());
  assert.equal(statusCode, 204);
  await sleep(6000);
  const ms = Math.round((await paints(guest)).at(-1) - asked);
  t.diagnostic(`its last picture came ${ms} ms after the DELETE was sent`);
  return ms;
}

// After it, no Hello from the set-up is still waiting to bring the news.
const wholeHold = () => sleep(22000);

for (const [when, meanwhile] of Object.entries({
  'after a whole hold': wholeHold,
  'after every coordinator has restarted': async ({coordinators}) => {
    for (const node of coordinators) await node.restart();
    await sleep(5000);
  },
})) test(`a page's watch learns of a removal within 2 s, ${when}`, async t => assert.ok(await seesAfterRemoval(t, meanwhile) <= 2000, 'C11'));

test('as a control: with no watch, the guest goes on seeing', async t => assert.ok(await seesAfterRemoval(t, wholeHold, {watches: false}) > 2000));
