// The examples, started as their README says, and used as people would.
import assert from 'node:assert/strict';
import {spawn} from 'node:child_process';
import {once} from 'node:events';
import {mkdtempSync, readdirSync, readFileSync, rmSync} from 'node:fs';
import {tmpdir} from 'node:os';
import {join} from 'node:path';
import {after, before, test} from 'node:test';
import {eventually, launch, open, press, says, shoot, smallCameras} from './harness.mjs';
import {decodes, probe} from './recorded.mjs';

const PHONE = {viewport: {width: 390, height: 760}, hasTouch: true, isMobile: true};

let browsers;
before(async () => browsers = await launch());
after(() => browsers.close());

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
    async enter(role, options) {
      const device = await browsers.device(t, options);
      await device.addInitScript(smallCameras);
      const page = await open(device, said.match(`${role}: +(\\S+)`)[1]);
      await press(page, 'Join');
      return page;
    },
    recorder: () => Number([...said.matchAll(/recorder is process (\d+)/g)].at(-1)[1]),
    recorded: track => eventually(track, () => said.includes(`${track}, `)),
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
  await turnOff(nurse, 'Microphone', '(nurse): microphone');
  await press(nurse, 'Stethoscope');
  await says(doctor, 'stethoscope on');
  await turnOff(nurse, 'Stethoscope', 'stethoscope');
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
  process.kill(example.recorder(), 'SIGKILL');
  await says(nurse, 'The recording has stopped');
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
