// What the call page says is so.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, joinPage, open, pluggable, press, says, shoot, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

async function write(page, text) {
  await page.getByRole('textbox').fill(text);
  await page.keyboard.press('Enter');
}

test('a warning stands under the message that was lost, and a long message goes whole or not at all', async t => {
  const clinic = await enter(cluster, t, 'chat', 'clinic'), device = await cluster.device(t);
  await clinic.evaluate(() => (self.got = [], call.addEventListener('message', ({detail}) => self.got.push(detail.text))));
  await device.addInitScript(() => { // it sends when the news of the leave is next in its queue
    self.Worker = class extends Worker {
      constructor(...args) {
        super(...args);
        this.addEventListener('message', ({data}) => {
          if (data.do != 'Peer' || !data.Left) return;
          document.getElementById('text').value = 'during';
          document.getElementById('compose').requestSubmit();
        });
      }
    };
  });
  const tech = await joinPage(device, cluster.link('chat', 'tech'));
  await says(tech, 'clinic');
  await press(tech, 'Messages');

  const whole = `${'x'.repeat(990)} dose: 12.5 mg`, excess = 'é'.repeat(2049);
  await tech.getByRole('textbox').focus();
  await tech.keyboard.insertText(whole);
  await tech.keyboard.press('Enter');
  await write(tech, excess);
  await says(tech, 'too long to send');
  assert.equal(await tech.getByRole('textbox').inputValue(), excess);
  await write(tech, 'seen');
  await clinic.waitForFunction(() => self.got.includes('seen'));
  assert.deepEqual(await clinic.evaluate(() => self.got), [whole, 'seen']);

  await clinic.evaluate(() => call.hangup());
  await says(tech, 'may not have reached');
  assert.deepEqual((await tech.locator('#messages li').allTextContents()).slice(1), ['Youseen', 'YouduringThis may not have reached clinic.']);
  await says(tech, 'clinic left the call');
});

for (const kind of ['device', 'forgetful']) {
  test(`a microphone and camera that were turned off stay off after a reload${kind == 'forgetful' ? ', with site data blocked' : ''}`, async t => {
    const device = await cluster[kind](t);
    await device.addInitScript(pluggable);
    const page = await joinPage(device, cluster.link(`off-${kind}`, 'tech'));
    await says(page, 'Leave');
    await press(page, 'Mute');
    await page.reload();
    await press(page, 'Join the call');
    for (const label of ['Leave', 'Unmute', 'Start video']) await says(page, label);
    assert.equal(await page.evaluate(() => self.opened.length), 0);
  });
}

test('a double click on Unmute leaves the microphone off', async t => {
  const device = await cluster.device(t);
  await device.addInitScript(pluggable);
  const page = await open(device, cluster.link('double', 'tech'));
  await page.waitForFunction(() => self.opened.length == 2);
  await press(page, 'Mute');
  await page.evaluate(() => void (self.opening = () => new Promise(resolve => self.allow = resolve)));
  await page.locator('#mute').dblclick();
  await page.evaluate(() => self.allow());
  await page.waitForFunction(() => self.opened.length == 3);
  assert.deepEqual([await page.evaluate(() => self.live('audio').length), await page.locator('#mute').textContent()], [0, 'Unmute']);
});

test('whoever leaves is asked first, and told how it ended, and the others are told', async t => {
  const device = await cluster.device(t);
  const [tech, clinic, guest] = await Promise.all(['tech', 'clinic', 'guest'].map(async party => joinPage(party == 'tech' ? device : await cluster.device(t), cluster.link('leave', party))));
  for (const name of ['tech', 'guest']) await says(clinic.locator('#others'), name);

  const asked = guest.waitForEvent('dialog');
  await guest.close({runBeforeUnload: true});
  assert.equal((await asked).type(), 'beforeunload');
  await (await asked).accept();
  await eventually('word of the closed tab', async () => /guest left|connection to guest was lost/.test(await clinic.locator('#status').textContent()));

  await device.route('**/v1/reports/**', route => route.fulfill({status: 400, json: {reason: 'malformed'}, headers: {'Access-Control-Allow-Origin': '*'}}));
  await press(tech, 'Leave');
  await says(clinic, /tech left the call/);
  await says(tech, 'You were in the call for');
  await says(tech, 'did not accept the call’s report');
});

test('a party that is in the call and cannot be reached is named, until it leaves', async t => {
  const stranger = await enter(cluster, t, 'unmet', 'stranger', {options: {secret: new Uint8Array(16).fill(1)}});
  const page = await joinPage(await cluster.device(t), cluster.link('unmet', 'tech'));
  await says(page, 'stranger joined, but cannot be reached');
  assert.equal(await page.getByText('Nobody else').isVisible(), false);
  await stranger.evaluate(() => call.hangup());
  await says(page, 'Nobody else');
});

test('a join that the coordinators put off is said to be waiting, and then goes through', async t => {
  const device = await cluster.device(t);
  await device.route('**/v1/hello', route => route.fulfill({status: 503, json: {reason: 'unavailable', message: 'no majority'}, headers: {'Access-Control-Allow-Origin': '*'}}));
  const page = await joinPage(device, cluster.link('put-off', 'tech'));
  await says(page, 'cannot let anyone in just now');
  await device.unrouteAll();
  await says(page, 'Nobody else');
});

test('the fleet page lists a call under way, and a relay that has died', async t => {
  await enter(cluster, t, 'listed', 'tech');
  const page = await open(await cluster.device(t, {ignoreHTTPSErrors: true}), `${cluster.url.split(',')[0]}/fleet`);
  await page.getByLabel('Token').fill('  ');
  await page.keyboard.press('Enter');
  assert.equal(await page.evaluate(() => sessionStorage.token), undefined);
  await page.getByLabel('Token').fill(cluster.run('token', '--operator'));
  await page.keyboard.press('Enter');
  await says(page.locator('#calls'), 'listed');
  const [relay] = cluster.pids('relay');
  process.kill(relay, 'SIGSTOP');
  t.after(() => process.kill(relay, 'SIGCONT'));
  await says(page, 'is silent');
  await shoot(page, 'fleet');
});
