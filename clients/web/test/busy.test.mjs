// A page on a device that is far too busy.
import {after, before, test} from 'node:test';
import {enter, inWorker, plays, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

test('a busy device gives up both pictures, both ends are told why, and sound goes on', async t => {
  const [slow, other] = await Promise.all(['slow', 'other'].map(party => enter(cluster, t, 'busy', party, {video: true, audio: true, options: {keepPicture: party != 'slow'}})));
  await inWorker(slow, () => void (self.hog = setInterval(() => {
    for (const until = performance.now() + 180; performance.now() < until;);
  }, 220)));
  await slow.waitForFunction(() => call.parties.get('other')?.paused == 'device');
  await other.waitForFunction(() => call.parties.get('slow')?.paused == 'device');
  await inWorker(slow, () => clearInterval(self.hog));
  await Promise.all([slow, other].map(page => plays(page, 'audio')));
});
