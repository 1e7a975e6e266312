// The call page on a phone, held either way. SHOTS names a folder for screenshots.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, joinPage, open, press, says, sees, shoot, start} from './harness.mjs';
import {props} from './props.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

// The short ones have the browser's bars or the keyboard showing.
const SIZES = [[320, 568], [390, 740], [390, 380], [640, 360], [640, 280], [844, 340], [1280, 720]];

async function atEachSize(page, name, check) {
  for (const [width, height] of SIZES) {
    await page.setViewportSize({width, height});
    await shoot(page, `${name}-${width}x${height}`);
    await check(`${name} at ${width}x${height}`);
  }
}

/** Fails unless each element is wholly in view, and at least so large. */
async function shows(page, selector, [wide, high], where) {
  const {width, height} = page.viewportSize(), all = await page.locator(selector).filter({visible: true}).all();
  assert.ok(all.length, `${where}: no ${selector}`);
  for (const box of await Promise.all(all.map(each => each.boundingBox()))) {
    const fits = Math.min(box.x, box.y, width - box.x - box.width, height - box.y - box.height) > -1;
    assert.ok(fits && box.width >= wide && box.height >= high, `${where}: ${selector} is ${JSON.stringify(box)}`);
  }
}

test('the controls, the messages and the other party are in view at every size', async t => {
  const clinic = await enter(cluster, t, 'sizes', 'clinic', {video: true}), page = await open(await cluster.device(t), cluster.link('sizes', 'tech'));
  await atEachSize(page, 'lobby', where => shows(page, '#controls button', [44, 44], where));
  await press(page, 'Join the call');
  await sees(page, 'clinic');
  await atEachSize(page, 'call', where => shows(page, '#controls button', [44, 40], where));
  await clinic.evaluate(() => call.send('Turn the valve a quarter to the left.'));
  await press(page, 'Messages');
  await atEachSize(page, 'messages', async where => {
    await shows(page, '#messages', [200, 90], where);
    await shows(page, '#others video', [240, 135], where);
    await shows(page, '#compose', [200, 44], where);
  });
  await press(page, 'Devices');
  await atEachSize(page, 'devices', where => shows(page, '#devices', [200, 120], where));
});

test('a shared screen is enlarged among four, and can fill the display', async t => {
  const page = await joinPage(await cluster.device(t), cluster.link('four', 'tech'));
  const [ann] = await Promise.all(['ann', 'bo', 'cy'].map(party => enter(cluster, t, 'four', party)));
  await page.locator('#others .tile').nth(2).waitFor();
  await atEachSize(page, 'four', where => shows(page, '.tile', [80, 50], where));
  await ann.evaluate(async () => call.setVideo((await navigator.mediaDevices.getUserMedia({video: {width: 640, height: 360}})).getTracks()[0], {screen: true}));
  await sees(page, 'ann');
  await atEachSize(page, 'screen', where => shows(page, '.enlarged video', [0.7 * page.viewportSize().width, 0.5 * page.viewportSize().height], where));
  await press(page, 'Full screen');
  await press(page, 'Exit full screen');
  await press(page, 'Shrink');
  assert.equal(await page.locator('.enlarged').count(), 0);

  await page.evaluate(() => void (navigator.mediaDevices.getDisplayMedia = () => Promise.reject(new DOMException('', 'NotAllowedError'))));
  await press(page, 'Share screen');
  await says(page, 'Your screen is not being shared');
});

test('an upright rear camera is shown upright, unmirrored, and as large as is asked', async t => {
  const device = await cluster.device(t, {viewport: {width: 390, height: 740}});
  await device.addInitScript(() => {
    if (!navigator.mediaDevices) return; // a new tab's blank page
    const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices), {getSettings} = MediaStreamTrack.prototype;
    navigator.mediaDevices.getUserMedia = wish => open(wish.video ? {video: {width: 360, height: 640}} : wish);
    MediaStreamTrack.prototype.getSettings = function () { return {...getSettings.call(this), facingMode: 'environment'}; };
  });
  const page = await joinPage(device, cluster.link('rear', 'tech'), {video: true});
  await enter(cluster, t, 'rear', 'clinic');
  await says(page, 'clinic');
  await page.waitForFunction(() => document.getElementById('preview').clientHeight > 130);
  await shoot(page, 'rear');
  assert.equal(await page.locator('#preview').evaluate(video => getComputedStyle(video).scale), 'none');
  await page.locator('#self').click();
  await shows(page, '#preview', [360, 450], 'enlarged');
  await shoot(page, 'rear-enlarged');
});

test('a notice can be closed', async t => {
  const page = await open(await cluster.device(t, {permissions: []}), cluster.link('notice', 'tech'));
  await says(page, 'blocked');
  await atEachSize(page, 'blocked-lobby', where => shows(page, '#join', [44, 44], where));
  await press(page, 'Join the call');
  await says(page, 'Nobody else');
  await atEachSize(page, 'blocked', where => shows(page, '#close-status', [40, 44], where));
  await press(page, 'Close this notice');
  assert.equal(await page.locator('#status').textContent(), '');
});

test('on a phone, a second tap on Join does not hang up', async t => {
  const page = await open(await cluster.device(t, {viewport: {width: 390, height: 720}}), cluster.link('taps', 'tech'));
  await press(page, 'Stop video');
  await page.evaluate(() => new Promise(resolve => {
    document.getElementById('join').click();
    setTimeout(() => resolve(document.getElementById('leave').click()), 500);
  }));
  await says(page, 'Nobody else');
  await press(page, 'Leave');
  await says(page, 'You have left the call');
});

test('on a phone, a notice covers no picture\'s buttons, and a second screen is enlarged when the first stops', async t => {
  const page = await open(await cluster.device(t, {permissions: [], viewport: {width: 390, height: 720}}), cluster.link('two', 'tech'));
  await press(page, 'Join the call');
  const share = async party => {
    const other = await enter(cluster, t, 'two', party, {before: props});
    await other.evaluate(() => call.setVideo(self.picture('red'), {screen: true}));
    await page.locator('.enlarged', {hasText: party}).waitFor();
    return other;
  };
  await share('ann');
  const bo = await share('bo');
  await says(page, 'blocked');
  await page.locator('.enlarged').hover();
  for (const name of ['Freeze', 'Shrink']) await page.locator('.enlarged').getByRole('button', {name}).click({trial: true});
  await bo.evaluate(() => call.setVideo(null));
  await page.locator('.enlarged', {hasText: 'ann'}).waitFor();
});
