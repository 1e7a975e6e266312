// Tracks, files, marks and messages: in Firefox, and while a page's thread is held up, as by a dialog.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {firefox} from './firefox.mjs';
import {enter, eventually, hears, inWorker, joinPage, plays, says, start} from './harness.mjs';
import {props} from './props.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

const holds = (page, what, check, arg) => eventually(what, () => page.evaluate(check, arg));

/** Runs code in a page, which then stands still until the dialog that this resolves to is accepted, and then runs more. */
async function holdUp(page, first = () => {}, then = () => {}) {
  const [dialog] = await Promise.all([page.waitForEvent('dialog'), page.evaluate(`void setTimeout(async () => ((${first})(), await 0, await 0, alert(), (${then})()))`)]);
  return dialog;
}

for (const browser of ['Firefox', 'Chromium']) test(`${browser} sends a screen in VP8 and in its true colours, a file and a mark, and no stopped camera`, async t => {
  const device = browser == 'Firefox' ? await firefox(cluster, t) : undefined;
  const [nurse, doctor] = await Promise.all([enter(cluster, t, browser, 'nurse', {before: props, device, options: {codec: 'vp8'}}), enter(cluster, t, browser, 'doctor', {before: props})]);
  await doctor.evaluate(() => {
    call.addEventListener('track', ({detail}) => detail.track.want());
    call.addEventListener('file', async ({detail}) => self.text = await (await detail.accept()).text());
  });
  await nurse.evaluate(async () => {
    call.addEventListener('mark', ({detail}) => self.mark = detail);
    await call.publish(self.picture('rgb(30 200 30)'), {name: 'screen', content: 'detail'});
  });
  await holds(doctor, 'the screen\'s colour', () => {
    const pen = new OffscreenCanvas(8, 8).getContext('2d');
    pen.drawImage(self.nurse().tracks.get('screen').video, 0, 0, 8, 8);
    return [30, 200, 30].every((sent, i) => Math.abs(pen.getImageData(4, 4, 1, 1).data[i] - sent) < 6);
  });
  await holds(doctor, 'a still', async () => self.still = await self.nurse().tracks.get('screen').freeze());
  await doctor.evaluate(() => call.point(self.still, [[[0, 1]]]));
  await holds(nurse, 'the mark', () => self.mark.still.track == 'screen' && self.mark.lines == '0,1');
  await nurse.evaluate(() => call.sendFile(new Blob(['12.5 mg']), {to: 'doctor', name: 'dose'}).done);
  assert.equal(await doctor.waitForFunction(() => self.text).then(text => text.jsonValue()), '12.5 mg');

  await nurse.evaluate(() => call.setVideo(self.picture('red')));
  await holds(doctor, 'the camera', () => !self.nurse().frozen);
  await nurse.evaluate(() => clearInterval(self.drawing));
  await holds(doctor, 'a camera that has stopped to be frozen', () => self.nurse().frozen);
});

test('Firefox sends no stopped camera from a tab that is out of view', async t => {
  const [nurse, doctor] = await Promise.all([enter(cluster, t, 'hidden', 'nurse', {before: props, device: await firefox(cluster, t)}), enter(cluster, t, 'hidden', 'doctor', {before: props})]);
  await nurse.evaluate(() => {
    self.requestAnimationFrame = HTMLVideoElement.prototype.requestVideoFrameCallback = () => {}; // as in such a tab
    call.setVideo(self.picture('red'));
  });
  await plays(doctor, 'video', 60);
  await nurse.evaluate(() => clearInterval(self.drawing));
  await holds(doctor, 'a camera that has stopped to be frozen', () => self.nurse().frozen);
});

test('in Firefox, a still slide comes back after a pause', async t => {
  const [nurse, doctor] = await Promise.all([enter(cluster, t, 'slide', 'nurse', {device: await firefox(cluster, t)}), enter(cluster, t, 'slide', 'doctor', {before: props})]);
  const shows = colour => holds(doctor, colour, colour => self.colourOf(self.nurse().tracks.get('screen')) == colour, colour);
  await doctor.evaluate(() => call.addEventListener('track', ({detail}) => detail.track.want()));
  await nurse.evaluate(async () => {
    const slide = document.createElement('canvas');
    (self.paint = fillStyle => Object.assign(slide.getContext('2d'), {fillStyle}).fillRect(0, 0, 300, 150))('red');
    await call.publish(self.track = slide.captureStream().getTracks()[0], {name: 'screen', content: 'detail'});
  });
  await shows('red');
  await nurse.evaluate(() => (self.track.enabled = false, self.paint('lime'), setTimeout(() => self.track.enabled = true, 1000)));
  await shows('lime');
});

test('a page that was held up is then told of a track and of a mark, and shows them', async t => {
  const [nurse, doctor] = await Promise.all(['nurse', 'doctor'].map(party => enter(cluster, t, 'later', party, {before: props, options: {pointing: true}})));
  await doctor.evaluate(() => {
    call.addEventListener('track', ({detail}) => detail.track.want());
    call.addEventListener('mark', ({detail}) => self.mark = detail);
    call.setVideo(self.picture('red'));
  });
  await holds(nurse, 'a still', async () => self.still = await call.parties.get('doctor').freeze());
  const dialog = await holdUp(doctor);
  await nurse.evaluate(async () => {
    (await call.publish(self.picture('lime'), {name: 'exam'})).close();
    await call.publish(self.picture('blue'), {name: 'screen', content: 'detail'});
    call.point(self.still, [[[0, 1]]]);
    await new Promise(wake => setTimeout(wake, 3000));
  });
  await dialog.accept();
  await holds(doctor, 'the mark', () => self.mark.lines == '0,1');
  await holds(doctor, 'the screen alone', () => [...self.nurse().tracks.values()].map(self.colourOf) == 'blue');
});

test('a long mute is one event in the others\' Workers', async t => {
  const [nurse, doctor] = await Promise.all([enter(cluster, t, 'mute', 'nurse', {before: props}), enter(cluster, t, 'mute', 'doctor')]);
  await nurse.evaluate(() => call.setAudio(self.voice = self.tone(440)));
  await plays(doctor, 'audio');
  await inWorker(doctor, () => {
    const {parse} = JSON;
    JSON.parse = text => (self.longest = Math.max(self.longest ?? 0, text.match(/"Frames":(\d+)/)?.[1] ?? 0), parse(text));
  });
  await nurse.evaluate(() => (call.setAudio(null), setTimeout(() => call.setAudio(self.voice), 4000)));
  await eventually('a run of skipped frames', () => inWorker(doctor, () => self.longest > 50));
});

test('a page that is held up confirms no file, and is not recorded until it has been told', async t => {
  const [nurse, doctor] = await Promise.all([enter(cluster, t, 'held', 'nurse', {audio: true}), enter(cluster, t, 'held', 'doctor', {audio: true})]);
  await doctor.evaluate(() => call.addEventListener('file', ({detail}) => self.file = detail));
  await holds(nurse, 'the doctor', () => call.parties.has('doctor'));
  await nurse.evaluate(() => void (self.file = call.sendFile(new Blob(['12.5 mg']), {to: 'doctor', name: 'dose'})));
  await holds(doctor, 'the offer', () => !!self.file);
  const dialog = await holdUp(doctor, () => self.file.accept().catch(() => {}), () => self.file.cancel());
  await holds(nurse, 'the file to arrive', () => self.file.progress == self.file.size);

  const recorder = await enter(cluster, t, 'held', 'recorder', {options: {token: cluster.run('token', '--recorder', 'held', 'recorder')}});
  assert.equal(await recorder.evaluate(() => call.maySend('camera')), false);
  const hasDoctor = () => records.some(({ev, from}) => ev == 'play' && from == 'doctor');
  await holds(recorder, 'both parties', () => call.parties.size == 2);
  await plays(recorder, 'audio', 100);
  assert.equal(await recorder.evaluate(hasDoctor), false);
  await dialog.accept();
  await holds(recorder, 'the doctor\'s voice', hasDoctor);
  assert.equal(await nurse.evaluate(() => self.file.done.catch(error => error.reason)), 'file_cancelled');
});

test('a page in an extra place is heard, is shown as a telephone, and sends no picture', async t => {
  const doctor = await joinPage(await cluster.device(t), cluster.link('wide', 'doctor'));
  const phone = await enter(cluster, t, 'wide', 'phone', {audio: true, options: {token: cluster.run('token', '--telephone', 'wide', 'phone')}});
  for (const text of ['On the telephone', 'A phone line is not encrypted']) await says(doctor, text);
  await Promise.all([hears(doctor), plays(phone, 'audio')]);
  assert.deepEqual(await phone.evaluate(() => [call.noPicture, call.maySend('camera'), call.parties.get('doctor').noPicture]), [true, false, false]);
  const picture = () => call.publish(document.createElement('canvas').captureStream().getVideoTracks()[0], {name: 'screen'}).catch(error => error.reason);
  assert.equal(await phone.evaluate(picture), 'forbidden_track');
});

test('a visitor\'s first message arrives unaltered, its hang-up outlasts a redial, and it leaves nothing behind', async t => {
  const doctor = await enter(cluster, t, 'visit', 'doctor');
  await doctor.evaluate(() => call.addEventListener('message', ({detail}) => self.got = [...detail.data]));
  await inWorker(doctor, async () => {
    const {Player: {prototype}} = await import('./play.js'), {stop} = prototype;
    prototype.stop = function () { self.stopped = !stop.call(this); };
  });
  const nurse = await enter(cluster, t, 'visit', 'nurse', {before: props, loaded: page => page.evaluate(() => {
    call.addEventListener('state', () => call.state == 'joined' && call.send(Uint8Array.of(1, 0x8c)));
  })});
  await holds(doctor, 'the message', () => self.got == '1,140');
  await assert.rejects(nurse.evaluate(() => call.send('😀'.slice(1))), /surrogate/);
  assert.ok(await nurse.evaluate(async () => {
    const track = self.picture('red');
    track.stop();
    return (await call.publish(track, {name: 'ended'})).closed;
  }));
  assert.equal(await nurse.evaluate(async token => {
    const next = new call.constructor({url: (await import('/page/cluster.js')).url, token});
    await next.ready;
    const began = performance.now();
    call.hangup();
    await next.join();
    return performance.now() - began > 5000 || call.state == 'ended';
  }, cluster.run('token', 'visit', 'nurse')), true);
  await eventually('her player to go', () => inWorker(doctor, () => self.stopped));
});
