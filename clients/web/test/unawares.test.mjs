// The call page sends nothing, and loses nothing, without saying so.
import assert from 'node:assert/strict';
import {readFileSync} from 'node:fs';
import {join} from 'node:path';
import {after, before, test} from 'node:test';
import {enter, eventually, inWorker, joinPage, needsFix, open, plays, pluggable, press, says, shoot, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

test('Mute silences the second sound too, and outlasts the opening of the link, as does a limit', async t => {
  const device = await cluster.device(t), link = cluster.link('muted', 'nurse');
  await device.addInitScript(pluggable);
  const page = await joinPage(device, link), sounds = n => eventually(`${n} sounds`, () => page.evaluate(n => self.live('audio').filter(track => track.enabled).length == n, n));
  await press(page, 'Devices');
  await page.getByLabel('Stethoscope').selectOption({index: 1});
  await page.getByLabel('Data').selectOption('330');
  await sounds(2);
  await page.locator('#mute').click();
  await sounds(0);
  await says(page, 'is not heard either');
  page.on('dialog', dialog => dialog.accept());
  await page.evaluate(link => void (location.href = `${link}).`), link);
  await says(page, 'Join the call');
  await says(page, 'Unmute');
  assert.equal(await page.locator('#limit').inputValue(), '330');
});

test('a device that stands in for a disabled one is disabled, and none stands in for a stethoscope', async t => {
  const device = await cluster.device(t);
  await device.addInitScript(pluggable);
  const page = await open(device, new URL('page/call.css', cluster.links[0]).href);
  assert.deepEqual(await page.evaluate(async () => {
    const {Input} = await import('/src/index.js'), voice = new Input('audio'), chest = new Input('audio', {music: true});
    await voice.open();
    await chest.open();
    voice.track.enabled = false;
    self.unplug('audio');
    await new Promise(resolve => voice.addEventListener('replaced', resolve));
    return [voice.track.enabled, chest.on];
  }), [false, false]);
});

test('messages keep their lines, and the last screen has those in doubt and the files that are not saved', async t => {
  const page = await joinPage(await cluster.device(t), cluster.link('ends', 'nurse'));
  const guest = name => enter(cluster, t, 'ends', name, {options: {token: cluster.run('token', 'ends', name, '--name', `Dr ${name}`)}});
  const [ben, cara] = await Promise.all(['ben', 'cara'].map(guest));
  const write = async text => {
    await page.getByLabel('Your message').fill(text);
    await page.keyboard.press('Enter');
    await page.locator('#messages').getByText(text).waitFor();
  };
  await press(page, 'Messages');
  await Promise.all([ben, cara].map(other => plays(other, 'audio', 1)));
  await ben.evaluate(() => call.addEventListener('message', ({detail}) => self.got = detail.text));
  await cara.evaluate(() => call.hangup());
  await page.locator('#roster').getByText('Dr cara').waitFor({state: 'detached'});
  await write('Dose 1\n5 mg');
  await eventually('both lines', () => ben.evaluate(() => self.got == 'Dose 1\n5 mg'));
  await guest('cara');
  await says(page, 'This may not have reached Dr cara');

  await ben.evaluate(() => void call.sendFile(new Blob(['x']), {to: 'nurse', name: 'chart.txt'}));
  await press(page, 'Accept');
  await says(page, 'Received.');
  await inWorker(ben, async () => void ((await import('./endpoint.js')).Endpoint.prototype.receive = () => {}));
  await write('Stop the drip');
  await page.setInputFiles('#picker', {name: 'scan.pdf', mimeType: 'application/pdf', buffer: Buffer.from('x')});
  await press(page, 'Leave');
  await says(page, 'This may not have reached Dr ben');
  await says(page, 'First save the files');
  await says(page, 'scan.pdf');
  await shoot(page, 'loose-ends');
  await Promise.all([page.waitForEvent('download'), page.getByRole('link', {name: 'Save'}).click()]);
  await page.getByText('First save the files').waitFor({state: 'hidden'});
});

for (const kind of ['device', 'forgetful']) test(`a tab keeps no token after the call, and can still join again${kind == 'forgetful' ? ', with site data blocked' : ''}`, async t => {
  const page = await joinPage(await cluster[kind](t), cluster.link(`token-${kind}`, 'nurse'));
  await press(page, 'Leave');
  await says(page, 'You can close this page');
  assert.doesNotMatch(await page.evaluate(stores => location.href + (stores ? JSON.stringify(sessionStorage) : ''), kind == 'device'), /eyJ/);
  await press(page, 'Join again');
  await press(page, 'Join the call');
  await says(page, 'Nobody else');
  await press(page, 'Leave');
  await says(page, 'You can close this page');
  await page.reload();
  await says(page, 'open the link that you were sent');
});

test('the browser\'s history keeps no token', needsFix('K62', async t => {
  const device = await cluster.withProfile(t), link = cluster.link('history', 'nurse'), page = await joinPage(device, link);
  await press(page, 'Leave');
  await says(page, 'You can close this page');
  await device.close();
  assert.ok(!readFileSync(join(device.profile, 'Default', 'History'), 'latin1').includes(link.split('.').at(-1)), 'the token is in it');
}));

test('somebody who may only be reloading is not at once said to have left', async t => {
  const [nurse, doctor] = await Promise.all(['nurse', 'doctor'].map(async party => joinPage(await cluster.device(t), cluster.link('reload', party))));
  await says(doctor.locator('#others'), 'nurse');
  await press(nurse, 'Leave'); // a reload says the same goodbye, if it has the time
  await says(doctor, 'or may be reloading');
  await says(doctor, 'You are the only one here now');
});
