// A page that stays while many others come and go files its report in parts. In Chromium, against real processes.
import assert from 'node:assert/strict';
import {execFile} from 'node:child_process';
import {join} from 'node:path';
import {test} from 'node:test';
import {promisify} from 'node:util';
import {eventually, open, outbox, press, says, start} from './harness.mjs';

// With names this long, a part holds about 20 stays.
const LONG = 'x'.repeat(60), VISITS = 24;

test('a long report is filed in parts, which wait in the outbox like any other', async t => {
  const cluster = await start();
  t.after(() => cluster.stop());
  const device = await cluster.device(t), room = await open(device, cluster.link('long', `${LONG}room`));
  await press(room, 'Stop video');
  await press(room, 'Join the call');
  await says(room, 'Leave');
  await device.route('**/v1/reports/**', route => route.abort());
  for (let n = 0; n < VISITS; n++) {
    const state = join(cluster.dir, `visit${n}`);
    await promisify(execFile)(join(cluster.dir, 'harborline'), ['party', '--url', cluster.url, '--token', cluster.run('token', 'long', LONG + n),
      '--start-us', String(1000 * Date.now()), '--duration', '500ms', '--state', state, '--record', `${state}.jsonl`], {cwd: cluster.dir});
  }
  await eventually('a part in the outbox', async () => (await outbox(room)).some(({report}) => report.part == 1));
  await device.unrouteAll();
  await press(room, 'Leave');
  await says(room, 'You can close this page');
  await eventually('an empty outbox', async () => !(await outbox(room)).length);

  const {reconciled, reports} = JSON.parse(cluster.reports('get', 'long')), own = reports.filter(({party}) => party == `${LONG}room`);
  assert.ok(reconciled);
  assert.deepEqual(own.map(({part, parts}) => [part, parts]).sort(), [[undefined, 1], [1, undefined]]);
  assert.ok(own.flatMap(({ledgers, unmet = []}) => [...ledgers, ...unmet]).filter(({to, kind}) => to && !to.endsWith('room') && kind == 'audio').length == VISITS);
});
