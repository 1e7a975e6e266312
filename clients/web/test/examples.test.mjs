// The examples, started as their README says, and used as people would.
import assert from 'node:assert/strict';
import {spawn} from 'node:child_process';
import {once} from 'node:events';
import {mkdtempSync, readdirSync, readFileSync, rmSync} from 'node:fs';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {after, before, test} from 'node:test';
import {eventually, launch, open, pluggable, press, says, shoot, smallCameras} from './harness.mjs';
import {decodes, probe} from './recorded.mjs';

const PHONE = {viewport: {width: 390, height: 760}, hasTouch: true, isMobile: true};

let browsers;
before(async () => browsers = await launch());
after(() => browsers.close());

/** Gives a page so many cameras and microphones, which are all the browser's usual ones. */
function equip(count) {
  if (!navigator.mediaDevices) return; // a new tab's blank page
  const {mediaDevices} = navigator, open = mediaDevices.getUserMedia.bind(mediaDevices);
  const ids = ['room', 'plugged'].slice(0, count), listed = kind => deviceId => ({kind, deviceId, groupId: deviceId});
  mediaDevices.enumerateDevices = async () => [...['default', ...ids].map(listed('audioinput')), ...ids.map(listed('videoinput'))];
  mediaDevices.getUserMedia = async wish => {
    const [[kind, {deviceId: {exact = 'room'} = {}, ...rest}]] = Object.entries(wish), stream = await open({[kind]: rest});
    const [track] = stream.getTracks(), settings = track.getSettings.bind(track);
    track.getSettings = () => ({...settings(), deviceId: exact, groupId: exact});
    return stream;
  };
  mediaDevices.getDisplayMedia = () => open({video: {width: 320, height: 180}});
}

async function run(t, example) {
  const out = mkdtempSync(join(tmpdir(), 'harborline-recordings'));
  const child = spawn('go', ['run', `./examples/${example}`, '--out', out], {cwd: new URL('../../..', import.meta.url), detached: true, stdio: ['ignore', 'pipe', 'inherit']});
  const closed = once(child, 'close');
  t.after(async () => {
    process.kill(-child.pid, 'SIGINT'); // as Ctrl-C does
    await closed;
    rmSync(out, {recursive: true});
  });
  let said = '';
  await Promise.race([closed, new Promise(ready => child.stdout.on('data', text => (said += text).includes('Ctrl-C') && ready()))]);
  const file = () => join(out, readdirSync(out)[0]);
  return {
    files: () => readdirSync(out).map(name => join(out, name)).sort((a, b) => a.length - b.length),
    async enter(role, options, devices = 2) {
      const device = await browsers.device(t, options);
      await device.addInitScript({content: `(${smallCameras})(); (${equip})(${devices}); (${pluggable})();`});
      const page = await open(device, said.match(`${role}: +(\\S+)`)[1]);
      await press(page, 'Join');
      return page;
    },
    recorder: () => Number([...said.matchAll(/recorder is process (\d+)/g)].at(-1)[1]),
    recorded: (track, times = 1) => eventually(track, () => said.split(`${track}, `).length > times),
    async finishRecording(page, tracks) {
      for (const track of tracks) await this.recorded(track);
      await press(page, 'Stop recording');
      await says(page, 'Saved as');
      assert.deepEqual(probe(file()).tracks, tracks);
      decodes(file());
    },
  };
}

async function freezeAndDraw(page, caption) {
  await page.locator('figure', {hasText: caption}).getByRole('button', {name: 'Freeze'}).click();
  await page.locator('#frozen canvas').dragTo(page.locator('#frozen canvas'), {targetPosition: {x: 400, y: 200}});
}

async function pick(page, file) {
  const [chooser] = await Promise.all([page.waitForEvent('filechooser'), press(page, 'Send a file')]);
  await chooser.setFiles(file);
}

async function passFile(from, to, file) {
  await pick(from, file);
  await press(from, 'Send to');
  const [download] = await Promise.all([to.waitForEvent('download'), to.getByRole('link', {name: 'Save'}).click()]);
  assert.deepEqual([download.suggestedFilename(), readFileSync(await download.path())], [file.name, file.buffer]);
  await says(from, 'has arrived');
}

// Each device is turned off once it is in the recording, since two cores cannot carry them all.
test('a telehealth visit', async t => {
  const example = await run(t, 'telehealth');
  const turnOff = (page, button, track) => example.recorded(track).then(() => press(page, button));
  const doctor = await example.enter('doctor');
  await press(doctor, 'Record');
  await turnOff(doctor, /^Camera/, '(doctor): camera');
  await turnOff(doctor, 'Microphone', '(doctor): microphone');

  const nurse = await example.enter('nurse', PHONE);
  for (const text of ['This call is being recorded', 'Dr Núñez (doctor), muted', 'MB used']) await says(nurse, text);
  await turnOff(nurse, /^Camera/, '(nurse): camera');
  await press(nurse, 'Stethoscope');
  await says(doctor, 'stethoscope on');
  await example.recorded('stethoscope');
  await turnOff(nurse, 'Microphone', '(nurse): microphone');
  await says(nurse, 'the stethoscope is not heard either');
  assert.deepEqual(await nurse.evaluate(() => self.live('audio').map(track => track.enabled)), [false]);
  await press(nurse, 'Stethoscope');
  await passFile(nurse, doctor, {name: 'wound.png', mimeType: 'image/png', buffer: await nurse.screenshot()});

  await press(nurse, 'Exam camera');
  await freezeAndDraw(doctor, 'Олена: exam');
  await says(nurse, 'Frozen');
  await shoot(doctor, 'telehealth-doctor');
  assert.deepEqual(await Promise.all([doctor, nurse].map(page => page.getByRole('button', {name: 'Undo'}).isEnabled())), [true, false]);
  await press(nurse, 'Back to live');
  await doctor.locator('#frozen').waitFor({state: 'hidden'});
  await says(nurse, 'You: exam');
  await shoot(nurse, 'telehealth-nurse');
  await turnOff(nurse, 'Exam camera', 'exam');

  const interpreter = await example.enter('interpreter');
  await says(interpreter, 'This call is being recorded');
  assert.equal(await interpreter.getByRole('button', {name: /camera|record/i}).count(), 0);
  assert.equal(await interpreter.evaluate(async () => (await fetch('/recorder', {method: 'DELETE', headers: {Invitation: location.hash.slice(1)}})).status), 403);
  await example.finishRecording(doctor, [
    'Dr Núñez (doctor): camera', 'Dr Núñez (doctor): microphone', 'Language line (interpreter): microphone',
    ...['camera', 'exam', 'microphone', 'stethoscope'].map(track => `Олена (nurse): ${track}`),
  ]);
});

test('a file goes only to whom its sender chose, and a recording ends with its recorder or its doctor', async t => {
  const example = await run(t, 'telehealth'), pages = [];
  for (const role of ['doctor', 'nurse', 'interpreter']) pages.push(await example.enter(role));
  const [doctor, nurse, interpreter] = pages, notice = nurse.getByText('This call is being recorded');
  for (const page of [doctor, nurse]) await page.getByRole('button', {name: /^Camera/, pressed: true}).click();
  for (const text of ['(doctor)', '(interpreter)']) await says(nurse, text);

  await pick(nurse, {name: 'large.png', mimeType: 'image/png', buffer: Buffer.alloc(21e6)});
  await says(nurse, 'over the limit of 20 MB');
  await pick(nurse, {name: 'left\\wound\u202e.txt', mimeType: 'text/plain', buffer: Buffer.from('deep')});
  await press(nurse, 'Send to Dr Núñez');
  await says(nurse, 'has arrived');
  await says(doctor, /left_wound[^\u202e]?\.txt/);
  assert.equal(await interpreter.getByText('wound').count(), 0);

  await press(doctor, 'Record');
  await notice.waitFor();
  await eventually('something to be written', () => probe(example.files()[0]).tracks.length);
  process.kill(example.recorder(), 'SIGKILL');
  await says(nurse, 'The recording has stopped');
  await says(doctor, /A recording has ended. Saved as \S+\.mkv, but part of the call is missing/);
  await press(doctor, /^Record/);
  await says(doctor, 'Stop recording');
  await notice.waitFor();
  await press(doctor, 'Leave');
  await notice.waitFor({state: 'hidden'});
  await says(nurse, 'Dr Núñez has left');
  await says(doctor, 'First save the files');

  const used = async () => parseFloat(await nurse.getByText('MB used').textContent());
  await eventually('some data to be used', async () => await used() >= 0.2);
  await nurse.reload();
  await press(nurse, 'Join');
  assert.ok(await used() >= 0.2);
});

const quiet = async page => {
  for (const name of [/^Camera/, 'Microphone']) await page.getByRole('button', {name, pressed: true}).click();
};

test('the room is neither heard nor seen by way of a stethoscope, an exam camera or a reload', async t => {
  const nurse = await (await run(t, 'telehealth')).enter('nurse', PHONE, 1), live = () => nurse.evaluate(() => self.live('audio').length + self.live('video').length);
  await quiet(nurse);
  for (const name of ['Stethoscope', 'Exam camera']) {
    await press(nurse, name);
    await says(nurse, `${name}: plug it in first`);
  }
  assert.equal(await live(), 0);
  await shoot(nurse, 'telehealth-unplugged');
  await nurse.reload();
  await press(nurse, 'Join');
  for (const text of ['Nobody else is here', 'Your microphone is off', 'Your camera is off']) await says(nurse, text);
  assert.equal(await live(), 0);
  await shoot(nurse, 'telehealth-reloaded');
  await press(nurse, 'Microphone');
  await nurse.reload();
  await press(nurse, 'Join');
  await eventually('the microphone alone', async () => await live() == 1);
  assert.equal(await nurse.getByText('Your microphone is off').count(), 0);
});

test('the next patient has a file of her own, and a doctor who reloads is told how the recording ended', async t => {
  const example = await run(t, 'telehealth'), doctor = await example.enter('doctor'), nurse = await example.enter('nurse', PHONE);
  await quiet(doctor);
  await nurse.getByRole('button', {name: /^Camera/, pressed: true}).click();
  await press(doctor, 'Record');
  await example.recorded('(nurse): microphone');
  await press(nurse, 'Leave');
  await says(nurse, 'You have left');
  await nurse.reload();
  await press(nurse, 'Join');
  await example.recorded('(nurse): microphone', 2);
  await doctor.reload();
  await says(doctor, /A recording has ended. Saved as \S+\.mkv and \S+\.2\.mkv/);
  await shoot(doctor, 'telehealth-ended');
  assert.deepEqual(example.files().map(file => probe(file).tracks.includes('Олена (nurse): microphone')), [true, true]);
});

test('a photo gives way to a freeze, a screen is announced during one, and a party can freeze its own picture', async t => {
  const example = await run(t, 'assist'), expert = await example.enter('expert'), technician = await example.enter('technician', PHONE);
  await says(technician, 'Help desk');
  await passFile(expert, technician, {name: `${'я'.repeat(100)}.png`, mimeType: 'image/png', buffer: await expert.screenshot()});
  const enlarge = () => technician.locator('li img').click(), photo = technician.locator('.large');
  await enlarge();
  await shoot(technician, 'assist-photo');
  await press(technician, 'Close the photo');
  await photo.waitFor({state: 'detached'});
  await enlarge();
  await freezeAndDraw(expert, 'Pump house 4');
  await photo.waitFor({state: 'detached'});
  await press(expert, 'Share screen');
  await says(technician, 'Help desk is now showing their screen');
  await shoot(technician, 'assist-covered');
  await press(technician, 'Back to live');
  await expert.locator('#frozen').waitFor({state: 'hidden'});
  await shoot(technician, 'assist-own');
  await technician.locator('.own').getByRole('button', {name: 'Freeze'}).click();
  for (const page of [technician, expert]) await says(page, 'Frozen');
  assert.equal(await technician.getByText('is now showing').count(), 0);
});

test('a second device is refused until it asks to have the call', async t => {
  const example = await run(t, 'telehealth');
  const first = await example.enter('interpreter');
  await says(first, 'Nobody else is here');
  const second = await example.enter('interpreter');
  await says(second, 'in use on another device');
  await Promise.all([second.waitForEvent('load'), press(second, 'Use this device')]);
  await press(second, 'Join');
  await says(first, 'You joined in another window');
  await says(second, 'Nobody else is here');
});

test('remote assistance', async t => {
  const example = await run(t, 'assist');
  const expert = await example.enter('expert'), technician = await example.enter('technician', PHONE);
  await press(expert, 'Record');
  await says(technician, 'This call is being recorded');
  await says(technician, 'at up to 1000 kbit/s');
  await passFile(expert, technician, {name: 'manual.pdf', mimeType: 'application/pdf', buffer: Buffer.alloc(10000, 'pump')});
  await shoot(technician, 'assist-live');
  await freezeAndDraw(expert, 'Pump house 4 (technician)');
  await says(technician, 'Frozen');
  await shoot(expert, 'assist-expert');
  await shoot(technician, 'assist-technician');
  await example.finishRecording(expert, ['Help desk (expert): microphone', 'Pump house 4 (technician): camera', 'Pump house 4 (technician): microphone']);
  await press(technician, 'Leave');
  await says(technician, 'You have left');
  await says(expert, 'Nobody else is here');
});
