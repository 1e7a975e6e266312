// Why a call was bad: what a page puts in its report, and what the fleet page makes of that.
import assert from 'node:assert/strict';
import {after, test} from 'node:test';
import {platform} from '../src/worker/platform.js';
import {enter, eventually, inWorker, open, plays, press, says, shoot, start} from './harness.mjs';

const cluster = await start();
after(() => cluster.stop());

test('a report names the browser and its system, and the network only if that is told', () => {
  const android = 'Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36';
  const iPhone = 'Mozilla/5.0 (iPhone; CPU iPhone OS 18_1 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.1 Mobile/15E148 Safari/604.1';
  assert.deepEqual(platform({userAgent: android, connection: {type: 'cellular'}}), {Client: 'Chrome/140 Android', Kinds: {browser: 'cellular'}});
  assert.deepEqual(platform({userAgent: iPhone}), {Client: 'Safari/18 iPhone', Kinds: {browser: undefined}});
});

test('a Worker that is held up is blamed, and support finds that by the person\'s sign-in id', async t => {
  const anna = 'samlp|https://id.example.org/~anna+1?a=%2F&b#c';
  const [clinic, tech] = [await enter(cluster, t, 'held', 'clinic', {audio: true}), await enter(cluster, t, 'held', anna, {audio: true})];
  const fleet = await open(await cluster.device(t, {ignoreHTTPSErrors: true}), `${cluster.url.split(',')[0]}/fleet#${cluster.run('token', '--operator')}`);
  await fleet.locator('#present').fill('nobody');
  await press(fleet, 'Filter');
  await says(fleet, 'None matches');
  await fleet.locator('#present').fill(anna);
  await press(fleet, 'Filter');
  await says(fleet.locator('#calls'), anna);

  await Promise.all([tech, clinic].map(page => plays(page, 'audio', 200)));
  await inWorker(tech, () => {
    for (const until = performance.now() + 2000; performance.now() < until;);
  });
  await Promise.all([tech, clinic].map(page => plays(page, 'audio', 200)));
  await Promise.all([tech, clinic].map(page => page.evaluate(() => call.hangup())));
  await eventually('both reports', () => JSON.parse(cluster.reports('get', 'held')).reports.length == 2);
  assert.ok(JSON.parse(cluster.reports('export', '--party', anna)).troubles.some(({cause}) => cause == 'processor'));
  const said = cluster.reports('explain', 'held');
  assert.ok(said.includes(`${anna}'s processor`), said);
  assert.match(said, /Client: js \S+ Chrome\/\d+ Linux/);

  await fleet.locator('#party').fill(anna);
  await fleet.locator('#until').fill(''); // midnight may have passed
  await press(fleet, 'Find');
  await says(fleet, 'Reports found: 1.');
  await press(fleet, 'held');
  await fleet.locator('.timeline .cause-processor').first().waitFor();
  await shoot(fleet, 'explained');
});
