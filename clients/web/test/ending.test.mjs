// A shared screen, and a call, end as the application would expect.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, inWorker, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

test('a screen whose track has ended is no longer sent', async t => {
  const [tech, clinic] = await Promise.all(['tech', 'clinic'].map(party => enter(cluster, t, 'stopped', party)));
  await tech.evaluate(async () => call.setVideo(self.shared = (await navigator.mediaDevices.getUserMedia({video: {width: 160, height: 90}})).getTracks()[0], {screen: true}));
  await clinic.waitForFunction(() => call.parties.get('tech')?.screen);
  await tech.evaluate(() => shared.stop());
  await clinic.waitForFunction(() => call.parties.get('tech').cameraOff);
});

test('a screen that another has replaced is no longer sent, though the other has no picture yet', async t => {
  const [tech] = await Promise.all(['tech', 'clinic'].map(party => enter(cluster, t, 'replaced', party)));
  await inWorker(tech, () => {
    const {encode} = VideoEncoder.prototype;
    self.encoded = 0;
    VideoEncoder.prototype.encode = function (...args) {
      self.encoded++;
      encode.apply(this, args);
    };
  });
  const encoded = () => inWorker(tech, () => self.encoded);
  await tech.evaluate(async () => call.setVideo((await navigator.mediaDevices.getUserMedia({video: {width: 640, height: 360}})).getTracks()[0], {screen: true}));
  await eventually('a picture', encoded);
  await tech.evaluate(() => {
    call.setVideo(new MediaStreamTrackGenerator({kind: 'video'}), {screen: true});
    return call.stats(); // the Worker answers in order
  });
  const before = await encoded();
  await tech.waitForTimeout(1000);
  assert.equal(await encoded(), before);
});

test('a hang-up with no limit does not give up at once', async t => {
  const page = await enter(cluster, t, 'patient', 'tech', {options: {settleMs: Infinity}});
  const said = await page.evaluate(async () => {
    const said = [], post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (...args) {
      said.push(args[0].do);
      post.apply(this, args);
    };
    await call.hangup();
    return said;
  });
  assert.deepEqual(said.filter(what => ['hangup', 'giveUp'].includes(what)), ['hangup']);
});

test('a trouble ends with the call, and its listeners are told', async t => {
  const page = await enter(cluster, t, 'untroubled', 'tech');
  await page.evaluate(() => call.addEventListener('trouble', ({detail}) => self.told = detail));
  await inWorker(page, () => postMessage({do: 'Unproven', From: 'clinic', Advice: 'a trouble that lasts'}));
  await page.waitForFunction(() => self.told == 'unproven');
  assert.deepEqual(await page.evaluate(() => call.hangup().then(() => [call.trouble, self.told])), [undefined, null]);
});
