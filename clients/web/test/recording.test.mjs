// `harborline record`, in a call with a page.
import assert from 'node:assert/strict';
import {spawn} from 'node:child_process';
import {once} from 'node:events';
import {existsSync, readFileSync, writeFileSync} from 'node:fs';
import {join} from 'node:path';
import {after, before, test} from 'node:test';
import {eventually, joinPage, says, shoot, smallCameras, start} from './harness.mjs';
import {decodes, probe} from './recorded.mjs';

const NOTICE = 'This call is being recorded';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

function record(t, call, name, {flags = [], token = cluster.run('token', '--recorder', call, 'recorder'), mostBlocks = 'unlimited'} = {}) {
  const file = join(cluster.dir, name), args = ['record', '--url', cluster.url, '--outbox', join(cluster.dir, 'outbox'), '--out', file, ...flags, token];
  const child = spawn('sh', ['-c', `ulimit -f ${mostBlocks}; exec "$0" "$@" 2>&1`, join(cluster.dir, 'harborline'), ...args]);
  t.after(() => child.kill('SIGKILL'));
  let said = '';
  child.stdout.on('data', text => said += text);
  return {file, child, said: () => said, ended: once(child, 'close').then(([code]) => `${said}exit ${code}`)};
}

test('a page is told of a recorder and gives it no tile, and the file plays however the recorder ends', async t => {
  const phone = await cluster.device(t, {viewport: {width: 390, height: 760}});
  await phone.addInitScript(smallCameras);
  const page = await joinPage(phone, cluster.link('taped', 'nurse', '--name', '李'), {video: true});
  const tracks = ['李 (nurse): camera', '李 (nurse): microphone'];
  const hasBoth = async ({file, said}) => {
    await eventually('both tracks', () => tracks.every(track => said().includes(track)));
    await eventually('them to be written', () => probe(file).tracks.length == 2);
  };

  const killed = record(t, 'taped', 'killed.mkv');
  await says(page, NOTICE);
  await says(page, 'Nobody else is here');
  assert.equal(await page.locator('#others .tile').count(), 0);
  await shoot(page, 'recorded');
  await hasBoth(killed);
  killed.child.kill('SIGKILL');
  await killed.ended;

  const full = record(t, 'taped', 'full.mkv', {mostBlocks: 400});
  assert.match(await full.ended, /cut short: .*file too large.* can be played\nexit 1$/);

  const whole = record(t, 'taped', 'whole.mkv');
  await hasBoth(whole);
  whole.child.kill('SIGTERM');
  assert.match(await whole.ended, /exit 0$/);
  await page.getByText(NOTICE).waitFor({state: 'hidden'});

  assert.deepEqual([killed, full, whole].map(({file}) => probe(file).title), ['taped (unfinished)', 'taped (unfinished)', 'taped']);
  for (const {file} of [killed, whole]) assert.deepEqual(probe(file).tracks, tracks);
  for (const {file} of [full, whole]) decodes(file);
});

test('a recorder overwrites nothing, needs a token that tells the others, and leaves no empty file', async t => {
  writeFileSync(join(cluster.dir, 'old.mkv'), 'precious');
  assert.match(await record(t, 'empty', 'old.mkv').ended, /never overwritten\nexit 2$/);
  assert.equal(readFileSync(join(cluster.dir, 'old.mkv'), 'utf8'), 'precious');
  assert.match(await record(t, 'empty', 'new.mkv', {token: cluster.run('token', 'empty', 'recorder')}).ended, /must be a recorder's.*\nexit 2$/);
  assert.match(await record(t, 'empty', 'new.mkv', {flags: ['--idle', '1s']}).ended, /there is no recording: nobody sent.*\nexit 1$/);
  assert.ok(!existsSync(join(cluster.dir, 'new.mkv')));
});
