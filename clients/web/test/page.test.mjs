// The call page, in Chromium, against real processes. SHOTS names a folder for screenshots.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {eventually, hears, joinPage as join, open, outbox, press, says, sees, shoot, start} from './harness.mjs';

const WIDE = {viewport: {width: 1280, height: 720}}, PHONE = {viewport: {width: 360, height: 640}};
let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

const pair = (t, call, options) => Promise.all(['tech', 'clinic'].map(async party => join(await cluster.device(t), cluster.link(call, party), options)));

test('the two links that up prints make a call, by keyboard alone, whose ledgers reconcile', async t => {
  const [tech, clinic] = await Promise.all([WIDE, PHONE].map(async (size, i) => open(await cluster.device(t, size), cluster.links[i])));
  for (const [page, name] of [[tech, 'wide'], [clinic, 'narrow']]) {
    await says(page, 'Stop video');
    await shoot(page, `lobby-${name}`);
    await page.keyboard.press('Enter');
  }
  await Promise.all([sees(tech, 'clinic'), sees(clinic, 'tech'), hears(tech), hears(clinic)]);

  await clinic.keyboard.press('Enter');
  await says(tech, 'Muted · clinic');
  await clinic.keyboard.press('Alt+v');
  await says(tech, 'Camera is off');
  await clinic.keyboard.press('Alt+v');
  await sees(tech, 'clinic');

  const hostile = '<img src=x onerror="document.title=1"> é';
  for (const key of ['Tab', 'Tab', 'Tab', 'Enter']) await clinic.keyboard.press(key);
  for (const text of [hostile, 'second']) await clinic.keyboard.type(`${text}\n`);
  await press(tech, 'Messages');
  await says(tech, 'second');
  assert.deepEqual(await tech.locator('#messages li').allTextContents(), [`clinic${hostile}`, 'clinicsecond']);
  await shoot(tech, 'call-wide');
  await shoot(clinic, 'call-narrow');

  for (const page of [tech, clinic]) await press(page, 'Leave');
  for (const page of [tech, clinic]) await says(page, 'You can close this page');
  const call = JSON.parse(atob(cluster.links[0].split('#')[1].split('.')[1].replaceAll('-', '+').replaceAll('_', '/'))).call;
  const {reconciled, accounts} = JSON.parse(cluster.reports('get', call));
  assert.ok(reconciled && accounts.length == 4 && accounts.every(({state, played}) => state == 'agreed' && played > 0), JSON.stringify(accounts));
});

test('sound from one microphone reaches the other loudspeaker, until it is muted', async t => {
  const device = await cluster.device(t);
  await device.addInitScript(() => { // listens to whatever is connected to the loudspeaker
    const {connect} = AudioNode.prototype;
    AudioNode.prototype.connect = function (to, ...rest) {
      if (to instanceof AudioDestinationNode) connect.call(this, self.ear = new AnalyserNode(this.context, {fftSize: 32768}));
      return connect.call(this, to, ...rest);
    };
    self.loudness = () => {
      const samples = new Float32Array(32768);
      self.ear?.getFloatTimeDomainData(samples);
      return Math.max(...samples);
    };
  });
  const tech = await join(await cluster.device(t), cluster.link('sound', 'tech')), clinic = await join(device, cluster.link('sound', 'clinic'));
  await eventually('a beep', () => clinic.evaluate(() => self.loudness() > 0.02));
  await press(tech, 'Mute');
  await eventually('two seconds of silence', async () => {
    for (let i = 0; i < 4; i++) if (await clinic.waitForTimeout(500), await clinic.evaluate(() => self.loudness() > 0.001)) return false;
    return true;
  });
});

test('a shared screen is shown at 720p, even while it does not change', async t => {
  const [tech, clinic] = await pair(t, 'screen');
  await says(clinic, 'tech');
  await tech.evaluate(() => navigator.mediaDevices.getDisplayMedia = async () => { // a headless browser has no screen
    const canvas = Object.assign(document.createElement('canvas'), {width: 1920, height: 1080}), stream = canvas.captureStream();
    setTimeout(() => canvas.getContext('2d').fillRect(0, 0, 900, 500), 500);
    return stream;
  });
  await press(tech, 'Share screen');
  await sees(clinic, 'tech: screen');
  await clinic.waitForTimeout(3000); // longer than a picture may stand still
  await sees(clinic, 'tech: screen');
  assert.deepEqual(await clinic.locator('.enlarged video').evaluate(({videoWidth, videoHeight}) => [videoWidth, videoHeight]), [1280, 720]);
  await press(clinic, 'Messages');
  await says(clinic, 'sharing');
  await press(tech, 'Stop sharing');
  await clinic.getByText('tech: screen').waitFor({state: 'detached'});
  await says(clinic.locator('#others'), 'Camera is off');
});

test('a camera that is scaled down makes few key frames', async t => {
  await join(await cluster.device(t), cluster.link('keys', 'clinic'));
  const page = await open(await cluster.device(t), new URL('page/call.css', cluster.links[0]).href);
  const keys = await page.evaluate(async token => {
    const [{Call}, {url}] = await Promise.all([import('/src/index.js'), import('/page/cluster.js')]);
    const call = new Call({url, token, records: true}), keys = [];
    call.setVideo((await navigator.mediaDevices.getUserMedia({video: {width: 1280, height: 720}})).getTracks()[0]);
    call.join();
    await new Promise(enough => call.addEventListener('records', ({detail}) => {
      keys.push(...detail.trim().split('\n').map(line => JSON.parse(line)).filter(line => line.ordered_kbps).map(line => line.key));
      if (keys.length >= 60) enough();
    }));
    return keys.slice(0, 60).filter(Boolean).length;
  }, cluster.run('token', 'keys', 'tech'));
  assert.ok(keys <= 10, `${keys} of the first 60 pictures were key frames`);
});

test('a browser with no RTP to offer finds the WebSocket by itself', async t => {
  const device = await cluster.device(t);
  await device.addInitScript(() => (delete self.RTCRtpScriptTransform, delete RTCRtpSender.prototype.createEncodedStreams));
  const [tech, clinic] = [await join(device, cluster.link('socket', 'tech'), {video: true}), await join(await cluster.device(t), cluster.link('socket', 'clinic'), {video: true})];
  await Promise.all([sees(tech, 'clinic'), sees(clinic, 'tech')]);
});

test('a report that was not acknowledged outlives its tab', async t => {
  const device = await cluster.device(t), page = await join(device, cluster.link('outbox', 'tech'));
  await says(page, 'Nobody else');
  await device.route('**/v1/reports/**', route => route.abort());
  const tried = page.waitForRequest('**/v1/reports/**');
  await press(page, 'Leave');
  await tried;
  await page.close({runBeforeUnload: false});
  await device.unrouteAll();
  const next = await open(device, cluster.link('another', 'tech'));
  await eventually('an empty outbox', async () => !(await outbox(next)).length);
  assert.deepEqual(cluster.reports('list').match(/outbox[^~\s]*/g), ['outbox/tech']);
});

test('a page that is reloaded in a call files its report, and can join again at once', async t => {
  const [tech, clinic] = await pair(t, 'reload');
  await says(tech, 'clinic');
  assert.ok(!tech.url().includes('#'), 'the token is still in the address bar');
  await tech.reload();
  await press(tech, 'Start video');
  await press(tech, 'Join the call');
  await sees(clinic, 'tech');
  for (const page of [tech, clinic]) await press(page, 'Leave');
  for (const page of [tech, clinic]) await says(page, 'You can close this page');
  await eventually('three reports', () => cluster.reports('list').match(/reload\S*/g).length == 3);
  const {reports, accounts} = JSON.parse(cluster.reports('get', 'reload'));
  assert.equal(reports.length, 3);
  assert.ok(accounts.every(({state}) => state != 'disputed') && accounts.filter(({state}) => state == 'agreed').length == 4, JSON.stringify(accounts));
});

test('a wrong, forged or expired link gets a plain message at once', async t => {
  const device = await cluster.device(t, PHONE), good = cluster.link('bad', 'tech'), expired = cluster.link('bad', 'tech', '--ttl', '1s');
  await says(await open(device, good.slice(0, good.indexOf('#') + 50)), 'This link is not complete');
  await says(await open(device, good.replace(/#.*/, '')), 'This link is not complete');
  await says(await open(device, good.replace(/\.[^.]*$/, `.${'A'.repeat(86)}`)), 'This link does not work here');
  await new Promise(wake => setTimeout(wake, 1000));
  const page = await open(device, expired);
  await says(page, 'This link has expired');
  await shoot(page, 'expired');
});

test('a hostile name is shown as text', async t => {
  const name = '<img src=x onerror="document.title=1">', claims = Buffer.from(JSON.stringify({call: 'c', sub: name})).toString('base64url');
  const device = await cluster.device(t);
  await device.route('**/v1/hello', route => route.abort()); // or the forgery would be told at once
  const page = await open(device, cluster.links[0].replace(/#.*/, `#x.${claims}.x`));
  await says(page, `Video call as ${name}`);
});

test('with the camera and microphone refused, one can still join and watch', async t => {
  const page = await open(await cluster.device(t, {...PHONE, permissions: []}), cluster.link('refused', 'clinic'));
  await says(page, 'The microphone and camera are blocked');
  await shoot(page, 'refused');
  await press(page, 'Join the call');
  await join(await cluster.device(t), cluster.link('refused', 'tech'), {video: true});
  await sees(page, 'tech');
});

test('with site data blocked, one can call, file a report, and join again', async t => {
  const page = await join(await cluster.forgetful(t), cluster.link('forgetful', 'clinic'));
  await assert.rejects(page.evaluate(() => sessionStorage.token), /SecurityError/);
  await join(await cluster.device(t), cluster.link('forgetful', 'tech'), {video: true});
  await sees(page, 'tech');
  await press(page, 'Leave');
  await says(page, 'You can close this page');
  assert.match(cluster.reports('get', 'forgetful'), /"party": ?"clinic"/);
  await press(page, 'Join again');
  await says(page, 'Video call as clinic');
});

test('a browser that lacks something is told which to use', async t => {
  const device = await cluster.device(t);
  await device.addInitScript(() => delete self.VideoEncoder);
  await says(await open(device, cluster.links[0]), 'This browser cannot make the call');
});

test('a fifth party is told that the call is full, and gets in when one leaves', async t => {
  const pages = [];
  for (const party of ['ann', 'bo', 'cy', 'di']) {
    pages.push(await join(await cluster.device(t, party == 'ann' ? PHONE : WIDE), cluster.link('full', party)));
    await says(pages.at(-1), 'Leave');
  }
  await says(pages[0].locator('#others'), 'di');
  await shoot(pages[0], 'four-narrow');
  await shoot(pages[1], 'four-wide');
  const fifth = await join(await cluster.device(t), cluster.link('full', 'ed'));
  await says(fifth, 'The call is full');
  await press(pages[3], 'Leave');
  await says(pages[3], 'You can close this page');
  await press(fifth, 'Try again');
  await press(fifth, 'Start video');
  await press(fifth, 'Join the call');
  await sees(pages[0], 'ed');
});

test('a lost network is told of, and the call comes back by itself', async t => {
  const [tech, clinic] = await pair(t, 'lost', {video: true}), relays = cluster.pids('relay');
  await sees(tech, 'clinic');
  await tech.context().setOffline(true);
  await says(tech, 'You are offline');
  await tech.context().setOffline(false);
  relays.forEach(pid => process.kill(pid, 'SIGSTOP'));
  try {
    await says(clinic, 'The connection to tech was lost');
    await shoot(clinic, 'lost');
    await says(clinic, 'Nothing is getting through');
  } finally {
    relays.forEach(pid => process.kill(pid, 'SIGCONT'));
  }
  await Promise.all([sees(tech, 'clinic'), sees(clinic, 'tech')]);
});

test('a coordinator shows browsers only what a party needs', async () => {
  const [, url] = (await (await fetch(new URL('page/cluster.js', cluster.links[0]))).text()).match(/"([^,]*)/);
  const headers = {Authorization: `Bearer ${cluster.run('token', '--operator')}`};
  for (const path of ['/v1/reports', '/v1/relays', '/v1/backup', '/metrics', '/peer/']) assert.equal((await fetch(url + path, {headers})).status, 404, path);
});

test('the example makes a call', async t => {
  const pages = await Promise.all(['a', 'b'].map(async party => open(await cluster.device(t), cluster.link('example', party).replace('#', 'example.html#'))));
  for (const page of pages) await press(page, 'Join');
  await pages[0].locator('#others video').waitFor();
  await pages[0].getByRole('textbox').pressSequentially('hello\n');
  await says(pages[1], 'a: hello');
  await press(pages[0], 'Leave');
  await says(pages[0], '"id": "example/a~');
});
