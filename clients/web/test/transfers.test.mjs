// Files, by the API and on the call page.
import assert from 'node:assert/strict';
import {randomBytes} from 'node:crypto';
import {readFileSync} from 'node:fs';
import {after, before, test} from 'node:test';
import {enter, eventually, joinPage, press, says, shoot, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

test('a file arrives whole, or both pages are told why not', async t => {
  const [nurse, doctor] = await Promise.all(['nurse', 'doctor'].map(party => enter(cluster, t, 'files', party)));
  await eventually('the doctor', () => nurse.evaluate(() => call.parties.has('doctor')));
  for (const page of [nurse, doctor]) {
    await page.evaluate(() => {
      call.addEventListener('file', ({detail}) => self.file = detail);
      self.sum = async blob => new Uint8Array(await crypto.subtle.digest('SHA-256', await blob.arrayBuffer())).join();
    });
  }
  const send = (name, pieces, type = '') => nurse.evaluate(({name, pieces, type}) => {
    const blob = new Blob(Array.from({length: pieces}, () => crypto.getRandomValues(new Uint8Array(50001))), {type});
    self.file = call.sendFile(blob, {to: 'doctor', name, hurry: true});
    return self.sum(blob);
  }, {name, pieces, type});
  const offered = name => eventually(name, () => doctor.evaluate(name => self.file.name == name, name));
  const end = page => page.evaluate(() => self.file.done.then(() => self.file.progress, error => error.reason));

  for (const [name, pieces, type, kept] of [['рана.jpg', 24, 'image/jpeg', 'image/jpeg'], ['empty.html', 0, 'text/html', 'application/octet-stream']]) {
    const sum = await send(name, pieces, type);
    await offered(name);
    assert.deepEqual(await doctor.evaluate(() => self.file.accept().then(async blob => [await self.sum(blob), blob.type, self.file.from])), [sum, kept, 'nurse']);
    assert.deepEqual([await end(nurse), await end(doctor)], [pieces * 50001, pieces * 50001]);
  }

  await send('unwanted', 1);
  await offered('unwanted');
  await doctor.evaluate(() => self.file.cancel());
  assert.equal(await end(nurse), 'file_refused');

  await send('withdrawn', 1);
  await offered('withdrawn');
  await nurse.evaluate(() => self.file.cancel());
  assert.equal(await end(doctor), 'file_cancelled');

  for (const [name, fitted] of [['left\\arm/1', 'left_arm_1'], [`${'я'.repeat(130)}.jpg`, `${'я'.repeat(125)}.jpg`]]) {
    await send(name, 1);
    await offered(fitted);
    await doctor.evaluate(() => self.file.cancel());
  }
  await nurse.evaluate(() => void (self.file = call.sendFile(new Blob(Array(1025).fill(new Blob([new Uint8Array(1 << 20)]))), {to: 'doctor', name: 'disk'})));
  assert.equal(await end(nurse), 'file_too_large');

  await send('unread', 60);
  await offered('unread');
  await doctor.evaluate(() => self.file.stream().getReader().read().then(() => {}));
  await nurse.evaluate(() => call.hangup());
  assert.deepEqual([await end(nurse), await end(doctor)], ['file_left', 'file_left']);
});

test('the call page sends a file, whose name stays text', async t => {
  const [tech, clinic] = await Promise.all(['tech', 'clinic'].map(async party => {
    const page = await joinPage(await cluster.device(t, {viewport: {width: 360, height: 640}}), cluster.link('attach', party));
    await press(page, 'Messages');
    return page;
  }));
  await tech.locator('#roster').getByText('clinic').waitFor();
  const buffer = randomBytes(200000);
  await tech.locator('#picker').setInputFiles({name: '<img src=x onerror=alert(1)>&amp;.pdf', mimeType: 'application/pdf', buffer});
  await says(tech, '<img src=x onerror=alert(1)>&amp;.pdf');
  await says(clinic, '_img src=x onerror=alert(1)_&amp;.pdf');
  await shoot(clinic, 'file-offered');
  await press(clinic, 'Accept');
  await says(tech, 'Delivered.');
  const [download] = await Promise.all([clinic.waitForEvent('download'), clinic.getByRole('link', {name: 'Save'}).click()]);
  assert.ok(buffer.equals(readFileSync(await download.path())));
});
