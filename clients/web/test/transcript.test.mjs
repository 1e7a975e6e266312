// The call page's messages, through a reload.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {joinPage, press, says, shoot, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

async function rejoin(page) {
  await page.reload();
  await press(page, 'Join the call');
  await press(page, 'Messages');
}

/** The doctor has written to the nurse, and offered her a file. */
async function written(t, call, device) {
  const nurse = await joinPage(device, cluster.link(call, 'nurse')), doctor = await joinPage(await cluster.device(t), cluster.link(call, 'doctor'));
  for (const page of [nurse, doctor]) await press(page, 'Messages');
  await doctor.locator('#roster').getByText('nurse').waitFor();
  await doctor.getByLabel('Your message').fill('<b>5 mg</b>');
  await press(doctor, /^Send/);
  await says(nurse, '5 mg');
  await doctor.locator('#picker').setInputFiles({name: 'dose.txt', mimeType: 'text/plain', buffer: Buffer.from('5')});
  await says(nurse, 'dose.txt');
  return nurse;
}

const lines = page => page.locator('#messages li').allTextContents();
const CLEARED = 'The earlier messages were cleared when this page was loaded again.';

test('messages and a draft outlast a reload, but not the call, and no other link shows them', async t => {
  const nurse = await written(t, 'kept', await cluster.device(t));
  await nurse.getByLabel('Your message').fill('thank');
  for (let i = 0; i < 2; i++) {
    await rejoin(nurse);
    assert.deepEqual(await lines(nurse), ['doctor<b>5 mg</b>', 'doctordose.txt (1 kB)This page was reloaded, and no longer has the file.']);
    assert.equal(await nurse.getByLabel('Your message').inputValue(), 'thank');
  }
  await shoot(nurse, 'messages-kept');

  await nurse.evaluate(link => location.href = link, cluster.link('other', 'next'));
  await says(nurse, 'Video call as next');
  assert.deepEqual(await lines(nurse), []);
  await press(nurse, 'Join the call');
  await press(nurse, 'Messages');
  await nurse.getByLabel('Your message').fill('private');
  await press(nurse, 'Leave');
  await says(nurse, 'You can close this page');
  await nurse.goto(new URL('page/call.css', nurse.url()).href);
  assert.doesNotMatch(await nurse.evaluate(() => JSON.stringify(sessionStorage)), /5 mg|private/);
});

test('where they cannot be kept, the page says that they were cleared', async t => {
  const nurse = await written(t, 'cleared', await cluster.forgetful(t));
  await rejoin(nurse);
  assert.deepEqual(await lines(nurse), [CLEARED]);
});
