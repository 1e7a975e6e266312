// Freezing a picture, and drawing on it.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, joinPage, press, says, sees, shoot, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

/** Gives a page a camera whose pictures are numbered, in twelve stripes, and numberOf to read one. */
function numbered() {
  if (!navigator.mediaDevices) return; // a new tab's blank page
  const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices), bits = [...Array(12).keys()];
  navigator.mediaDevices.getUserMedia = async wish => {
    if (!wish.video) return open(wish);
    const pen = Object.assign(document.createElement('canvas'), {width: 384, height: 216}).getContext('2d');
    let number = 0;
    setInterval(() => {
      number++;
      for (const bit of bits) Object.assign(pen, {fillStyle: number >> bit & 1 ? '#fff' : '#000'}).fillRect(32 * bit, 0, 32, 216);
    }, 33);
    return pen.canvas.captureStream();
  };
  self.colourAt = (picture, x, y) => {
    const pen = new OffscreenCanvas(1, 1).getContext('2d');
    pen.drawImage(picture, -Math.round(x * picture.width), -Math.round(y * picture.height));
    return [...pen.getImageData(0, 0, 1, 1).data];
  };
  self.numberOf = picture => bits.reduce((number, bit) => number | (self.colourAt(picture, (bit + 0.5) / 12, 0.05)[0] > 128) << bit, 0);
}

const listen = page => page.evaluate(() => call.addEventListener('mark', ({detail}) => self.mark = detail));

// A device that is starved for over 4 s rightly shows a later picture, and says so. So these tests freeze again until one is exact.
for (const codec of [undefined, 'vp8']) test(`a mark lands on the very picture, sent as ${codec ?? 'usual'}, and says so when it cannot`, async t => {
  const name = `point-${codec}`, how = {before: numbered, loaded: listen};
  const tech = await enter(cluster, t, name, 'tech', {...how, video: true, options: {pointing: true, codec}}), expert = await enter(cluster, t, name, 'expert', how);
  const point = async which => {
    const frame = await expert.evaluate(which => (call.point(self[which], [[[0, 1]]]), self[which].frame), which);
    await eventually('the mark', () => tech.evaluate(frame => self.mark.still.frame == frame, frame));
    return tech.evaluate(() => self.mark.still.exact);
  };
  const freezeAfter = ticks => eventually('a later picture', () => expert.evaluate(async ticks => {
    const still = await call.parties.get('tech').freeze();
    self.first ??= still;
    return still.frame > (self.still ?? self.first).frame + ticks && !!(self.still = still);
  }, ticks));
  for (const ticks of [10, 150]) { // the second is long after its key frame
    await freezeAfter(ticks);
    for (let tries = 0; !await point('still'); await freezeAfter(10)) assert.ok(++tries < 10, 'no mark was exact');
    assert.deepEqual(await tech.evaluate(() => ({...self.mark, still: self.numberOf(self.mark.still.picture)})),
      {from: 'expert', lines: [[[0, 1]]], still: await expert.evaluate(() => self.numberOf(self.still.picture))});
  }
  for (let tries = 0; ; assert.ok(++tries < 10, 'no mark was exact after one on a later frame')) {
    await freezeAfter(0);
    await expert.evaluate(() => void (self.earlier = self.still));
    await freezeAfter(0);
    if (await point('still') && await point('earlier')) break;
  }
  assert.equal(await tech.evaluate(() => self.numberOf(self.mark.still.picture)), await expert.evaluate(() => self.numberOf(self.earlier.picture)));
  assert.equal(await point('first'), false);

  for (const lines of [[[]], [[[2, 0]]], [[[0]]], [Array(501).fill([0, 0])]]) await assert.rejects(expert.evaluate(lines => call.point(self.still, lines), lines), /RangeError/);
  await expert.evaluate(() => call.hangup());
  await eventually('the mark to go', () => tech.evaluate(() => self.mark.still === null));
});

test('the page freezes a picture at both ends, and is drawn on by mouse and by touch', async t => {
  const phone = await cluster.device(t, {viewport: {width: 390, height: 760}, hasTouch: true, isMobile: true}), desk = await cluster.device(t);
  for (const device of [phone, desk]) await device.addInitScript(numbered);
  const tech = await joinPage(phone, cluster.link('draw', 'tech'), {video: true}), expert = await joinPage(desk, cluster.link('draw', 'expert', '--name', '<b>Li'));
  const board = page => page.getByLabel('The frozen picture');
  await sees(expert, 'tech');
  await eventually('an exact picture', async () => {
    await expert.keyboard.press('Escape');
    await board(tech).waitFor({state: 'hidden'});
    await press(expert.locator('#others'), 'Freeze');
    await says(tech, '<b>Li froze your picture');
    return tech.getByText('Draw on it').isVisible();
  });
  assert.equal(...await Promise.all([tech, expert].map(page => board(page).evaluate(canvas => self.numberOf(canvas)))));

  const place = async (page, x, y) => {
    const box = await board(page).boundingBox(), width = Math.min(box.width, box.height * 16 / 9);
    return {x: box.x + box.width / 2 + (x - 0.5) * width, y: box.y + box.height / 2 + (y - 0.5) * width * 9 / 16};
  };
  const inked = (page, x, y) => board(page).evaluate((canvas, at) => (([red, green]) => red > green + 20)(self.colourAt(canvas, ...at)), [x, y]);
  await expert.mouse.move(...Object.values(await place(expert, 0.1, 0.3)));
  await expert.mouse.down();
  await expert.mouse.move(...Object.values(await place(expert, 0.1, 0.7)), {steps: 5});
  await expert.mouse.up();
  const finger = await phone.newCDPSession(tech);
  for (const [type, x] of [['touchStart', 0.5], ['touchMove', 0.7], ['touchMove', 0.9], ['touchEnd']]) {
    await finger.send('Input.dispatchTouchEvent', {type, touchPoints: x ? [await place(tech, x, 0.8)] : []});
  }
  for (const page of [tech, expert]) await eventually('both lines', async () => await inked(page, 0.1, 0.5) && await inked(page, 0.8, 0.8));
  await shoot(tech, 'frozen-phone');
  await shoot(expert, 'frozen-desk');
  await press(tech, 'Undo');
  await eventually('one line to go', async () => !await inked(expert, 0.8, 0.8) && await inked(expert, 0.1, 0.5));
  await press(expert, 'Back to live');
  await board(tech).waitFor({state: 'hidden'});
});

test('a party freezes its own picture, and is told of a screen that the freeze hides', async t => {
  const phone = await cluster.device(t, {viewport: {width: 390, height: 760}, hasTouch: true, isMobile: true}), desk = await cluster.device(t);
  for (const device of [phone, desk]) await device.addInitScript(numbered);
  const tech = await joinPage(phone, cluster.link('own', 'tech'), {video: true}), expert = await joinPage(desk, cluster.link('own', 'expert'));
  const board = page => page.getByLabel('The frozen picture');
  await sees(expert, 'tech');
  await press(tech.locator('#self'), 'Enlarge');
  await shoot(tech, 'own-enlarged');
  let tries = 0;
  await eventually('an exact picture', async () => {
    tries++;
    await tech.keyboard.press('Escape');
    await board(expert).waitFor({state: 'hidden'});
    await press(tech.locator('#self'), 'Freeze');
    await says(expert, 'tech froze their own picture');
    return expert.getByText('Draw on it').isVisible();
  });
  t.diagnostic(`it was exact at try ${tries}`);
  await says(tech, 'You froze your picture. Draw on it');
  assert.equal(...await Promise.all([tech, expert].map(page => board(page).evaluate(canvas => self.numberOf(canvas)))));

  await expert.evaluate(() => navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({video: true}));
  await press(expert, 'Share screen');
  await says(tech, 'expert is now showing their screen');
  await shoot(tech, 'frozen-covered');
  await press(tech, 'Back to live');
  await tech.getByText('is now showing').waitFor({state: 'hidden'});
});
