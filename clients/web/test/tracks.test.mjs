// A screen, a second camera and a stethoscope, beside a camera and a microphone.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, hears, joinPage, open, plays, press, says, sees, shoot, start} from './harness.mjs';
import {props} from './props.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

const pair = (t, name) => Promise.all(['nurse', 'doctor'].map(party => enter(cluster, t, name, party, {before: props})));
const holds = (page, what, check) => eventually(what, () => page.evaluate(check));

test('each picture goes to its own canvas once it is wanted, and has its own ledger', async t => {
  const [nurse, doctor] = await pair(t, 'pictures');
  await doctor.evaluate(() => {
    self.changes = [];
    call.addEventListener('track', ({detail: {from, track, closed}}) => {
      self.changes.push(`${from} ${closed ? 'closed' : 'published'} ${track.name} ${track.content}`);
      if (track.name != 'ward') track.want({kbps: 400});
    });
  });
  await nurse.evaluate(async () => {
    call.setVideo(self.picture('red'));
    self.exam = await call.publish(self.picture('lime'), {name: 'exam', priority: 'high'});
    await call.publish(self.shared = self.picture('blue'), {name: 'screen', content: 'detail'});
    await call.publish(self.picture('red'), {name: 'ward'});
  });
  await holds(doctor, 'three colours', () => [self.nurse(), ...['exam', 'screen'].map(name => self.nurse().tracks.get(name))].map(self.colourOf) == 'red,lime,blue');

  await nurse.evaluate(() => (self.exam.close(), self.shared.stop()));
  await holds(doctor, 'two tracks to close', () => [...self.nurse().tracks.keys()] == 'ward');
  await nurse.evaluate(() => call.publish(self.picture('blue'), {name: 'exam'}).then(() => {}));
  await holds(doctor, 'the new exam camera', () => self.colourOf(self.nurse().tracks.get('exam')) == 'blue');
  assert.deepEqual(await doctor.evaluate(() => self.changes.filter(change => change.includes('exam'))),
    ['nurse published exam motion', 'nurse closed exam motion', 'nurse published exam motion']);

  const [, {ledgers, streams}] = await Promise.all([nurse, doctor].map(page => page.evaluate(() => call.hangup())));
  assert.deepEqual(ledgers.filter(({track}) => track).map(({track, confirmed, played}) => [track, confirmed, played > 0]),
    [['exam', true, true], ['screen', true, true], ['ward', true, false]]);
  assert.deepEqual(streams.map(({track}) => track), [undefined, 'exam', 'screen']);
});

test('a stethoscope is heard apart from the voice, and a camera that is not wanted stops and comes back', async t => {
  const [nurse, doctor] = await pair(t, 'sounds');
  await doctor.evaluate(() => call.addEventListener('track', ({detail}) => detail.track.want()));
  await nurse.evaluate(async () => {
    call.setVideo(self.picture('red'));
    call.setAudio(self.tone(1000));
    await call.publish(self.tone(50), {name: 'chest', content: 'music'});
  });
  await holds(doctor, 'both tones', () => [self.nurse(), self.nurse().tracks.get('chest')].map(self.pitchOf) == '1000,50');

  await plays(doctor, 'video', 5);
  await doctor.evaluate(() => self.nurse().want('camera', false));
  await holds(doctor, 'the camera to stop', () => self.nurse().frozen);
  await holds(nurse, 'no video to be sent', () => call.quality.kbps == 0);
  await doctor.evaluate(() => self.nurse().want('camera'));
  await plays(doctor, 'video', 5);
});

test('publish says what is wrong, and the call goes on', async t => {
  const nurse = await enter(cluster, t, 'refusals', 'nurse', {before: props});
  const outcomes = await nurse.evaluate(async () => {
    const sound = self.tone(50), all = [], attempt = (...given) => call.publish(...given).then(() => 'sent', error => error.reason ?? error.name);
    for (const name of ['a', 'b', 'c', 'd', 'a', 'microphone', 'x/y', undefined, 7]) all.push(await attempt(sound, {name}));
    all.push(await attempt(sound, {name: 'e', content: 'detail'}), await attempt(self.picture('red'), {name: 'e', priority: 9}), await attempt(null, {name: 'e'}));
    await call.hangup();
    return [...all, await attempt(sound, {name: 'a'}), call.error];
  });
  assert.deepEqual(outcomes, ['sent', 'sent', 'sent', 'too_many_tracks', ...Array(7).fill('bad_track'), 'TypeError', 'bad_track', undefined]);
});

test('the call page sends a second camera and a second sound', async t => {
  const [nurse, doctor] = await Promise.all(['nurse', 'doctor'].map(async party => joinPage(await cluster.device(t), cluster.link('page', party))));
  await press(nurse, 'Devices');
  await nurse.getByLabel('Stethoscope').selectOption({index: 1});
  await nurse.getByLabel('Also show').selectOption({index: 1});
  await Promise.all([sees(doctor, 'nurse: second camera'), sees(nurse, 'You: second camera')]);
  await Promise.all([shoot(nurse, 'second-camera-sent'), shoot(doctor, 'second-camera')]);
  await nurse.getByLabel('Also show').selectOption('');
  await doctor.getByText('nurse: second camera').waitFor({state: 'detached'});
  await hears(doctor, 'second-sound');
  await Promise.all([nurse, doctor].map(page => press(page, 'Leave')));
  await eventually('the store to reconcile both tracks', () => {
    const {reconciled, accounts} = JSON.parse(cluster.reports('get', 'page'));
    return reconciled && accounts.filter(({track, played}) => track && played).length == 2;
  });
});

test('a token gives a party a name and a role, and says what it may send', async t => {
  const name = '李明 <b>', flags = ['--name', name, '--role', 'interpreter', '--may-send', 'microphone'];
  const doctor = await enter(cluster, t, 'people', 'doctor', {before: props, options: {token: cluster.run('token', 'people', 'doctor', '--name', 'Dr José', '--may-send', '')}});
  const guest = await open(await cluster.device(t), cluster.link('people', 'nurse', ...flags));
  await says(guest, `Video call as ${name}`);
  await press(guest, 'Join the call');
  await says(guest, 'Muted · Dr José');
  assert.equal(await guest.getByRole('button', {name: /video|Share/}).count(), 0);
  await plays(doctor, 'audio');
  assert.deepEqual(await doctor.evaluate(async () => {
    const refusal = attempt => Promise.try(attempt).catch(error => error.reason), picture = self.picture('red');
    return [self.nurse().displayName, self.nurse().role, await refusal(() => call.setVideo(picture)), await refusal(() => call.publish(picture, {name: 'screen'}))];
  }), [name, 'interpreter', 'forbidden_track', 'forbidden_track']);
});

test('a page is sent no more than its limit, and counts the bytes', async t => {
  const [nurse, doctor] = await Promise.all([enter(cluster, t, 'limits', 'nurse', {video: true, audio: true}), enter(cluster, t, 'limits', 'doctor')]);
  await plays(doctor, 'video', 5);
  await assert.rejects(doctor.evaluate(() => call.setLimits({sendKbps: 50})), /RangeError/);
  await doctor.evaluate(() => call.setLimits({receiveKbps: 200}));
  await holds(nurse, 'the limit to bind', () => call.quality.why == 'limit');
  const kbps = await doctor.evaluate(async () => {
    const began = performance.now(), before = await call.stats();
    await new Promise(wake => setTimeout(wake, 5000));
    return 8 * ((await call.stats()).receivedBytes - before.receivedBytes) / (performance.now() - began);
  });
  t.diagnostic(`${Math.round(kbps)} kbit/s`);
  assert.ok(kbps > 50 && kbps < 280, `${kbps} kbit/s`);
});
