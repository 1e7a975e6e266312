// The JavaScript API keeps to index.d.ts, and refuses what it cannot use.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {enter, eventually, inWorker, open, start} from './harness.mjs';

let cluster;
before(async () => cluster = await start());
after(() => cluster.stop());

async function blank(t) {
  const page = await open(await cluster.device(t), new URL('page/call.css', cluster.links[0]).href);
  await page.evaluate(async () => Object.assign(self, await import('/src/index.js'), await import('/page/cluster.js')) && null);
  return page;
}

test('parties with different secrets never meet', async t => {
  const met = await (await blank(t)).evaluate(async tokens => {
    const secrets = ['correct horse battery', 'nothing like the same'];
    try {
      const calls = tokens.map((token, i) => new Call({url, token, secret: secrets[i]}));
      await Promise.all(calls.map(call => call.join()));
      await new Promise(wake => setTimeout(wake, 5000));
      return calls.flatMap(call => [...call.parties.keys()]);
    } catch (error) { // to refuse text is as good
      return error instanceof TypeError ? [] : String(error);
    }
  }, cluster.run('token', 'secret', 'tech', 'stranger').split('\n'));
  assert.deepEqual(met, []);
});

test('stats always answers, and harms no call', async t => {
  const outcomes = await (await blank(t)).evaluate(async token => {
    const soon = promise => Promise.race([promise.then(() => 'answered', error => error.reason), new Promise(wake => setTimeout(wake, 10000, 'hung'))]);
    const call = new Call({url, token}), early = soon(call.stats()), joined = await soon(call.join());
    await call.hangup();
    await new Promise(wake => setTimeout(wake, 2000));
    return [await early, joined, await soon(call.stats())];
  }, cluster.run('token', 'stats', 'tech'));
  assert.deepEqual(outcomes, ['answered', 'answered', 'answered']);
});

test('stats answers however the call ends, and vouch refuses what is no time', async t => {
  const outcomes = await (await blank(t)).evaluate(async token => {
    const soon = promise => Promise.race([promise.then(() => 'answered'), new Promise(wake => setTimeout(wake, 10000, 'hung'))]);
    const call = new Call({url, token}), asked = [soon(call.stats())];
    call.addEventListener('stats', () => asked.push(soon(call.stats())), {once: true});
    await call.hangup();
    const refused = [[NaN, 5], [0], [0, -5], ['50', 5], [0, 5]].map(given => {
      try {
        call.vouch(...given);
        return false;
      } catch (error) {
        return error instanceof RangeError;
      }
    });
    return [await Promise.all(asked), refused];
  }, cluster.run('token', 'unjoined', 'tech'));
  assert.deepEqual(outcomes, [['answered', 'answered'], [true, true, true, true, false]]);
});

test('a listener may hang up as the state changes', async t => {
  const outcomes = await (await blank(t)).evaluate(async tokens => {
    const outcome = promise => promise.then(report => report?.party ?? null, error => error.reason ?? String(error));
    const [late, early] = tokens.map(token => new Call({url, token}));
    let inner, cards = 0;
    late.addEventListener('state', () => late.state == 'leaving' && (inner = outcome(late.hangup())));
    await late.join();
    const outer = await outcome(late.hangup());
    self.AudioContext = class extends AudioContext { id = cards++; };
    early.addEventListener('state', () => early.state == 'joining' && early.hangup());
    return [outer, await inner, await outcome(early.join()), cards];
  }, cluster.run('token', 'listener', 'tech', 'clinic').split('\n'));
  assert.deepEqual(outcomes, ['tech', 'tech', 'left', 0]);
});

test('a page that hangs up before it has heard that it is in files its report, and one that is not in leaves', async t => {
  const [tech, clinic, late] = cluster.run('token', 'held', 'tech', 'clinic', 'late').split('\n'), peer = await blank(t), page = await blank(t);
  await peer.evaluate(token => (self.call = new Call({url, token})).join(), clinic);
  await page.evaluate(token => {
    const call = new Call({url, token}), {postMessage} = Worker.prototype;
    Worker.prototype.postMessage = function (order, transfer) {
      postMessage.call(this, order, transfer);
      if (order.do == 'dial') queueMicrotask(() => { // the dialog holds the page, and not its Worker
        confirm('Give up?');
        self.outcome = Promise.all([call.state, call.hangup().then(report => report?.party)]);
      });
    };
    self.join = () => void call.join().catch(() => {});
  }, tech);
  const asked = page.waitForEvent('dialog');
  await page.evaluate(() => join());
  const dialog = await asked;
  await peer.waitForFunction(() => call.parties.size);
  await dialog.accept();
  assert.deepEqual(await page.evaluate(() => outcome), ['joining', 'tech']);
  await peer.waitForFunction(() => !call.parties.size);

  assert.deepEqual(await peer.evaluate(async token => {
    const call = new Call({url: 'http://127.0.0.1:9', token}), {postMessage} = Worker.prototype, dialled = Promise.withResolvers();
    Worker.prototype.postMessage = function (order, transfer) {
      postMessage.call(this, order, transfer);
      if (order.do == 'dial') dialled.resolve();
    };
    const joined = call.join().catch(({reason}) => reason);
    await dialled.promise;
    return [await call.hangup(), await joined, call.state];
  }, late), [null, 'left', 'ended']);
});

test('a message comes as it was sent', async t => {
  const pages = [await blank(t), await blank(t)], tokens = cluster.run('token', 'verbatim', 'tech', 'clinic').split('\n');
  await Promise.all(pages.map((page, i) => page.evaluate(token => {
    (self.call = new Call({url, token})).addEventListener('message', ({detail}) => (self.got ??= []).push(escape(detail.text)));
    return call.join();
  }, tokens[i])));
  await pages[0].waitForFunction(() => call.parties.size);
  const texts = ['\ufeffname,age', '\0undecodable vp8', '\xffundecodable vp8', '\ufffdundecodable vp8', 'last'];
  for (const text of texts) await pages[0].evaluate(text => call.send(text), text);
  await pages[1].waitForFunction(() => self.got?.includes('last'));
  assert.deepEqual(await pages[1].evaluate(() => got), texts.map(escape));
});

// Chromium lets a camera have few pictures open at once, and one that is lost as a reader stops counts until it is collected.
test('a camera that is turned off and on goes on, since none of its pictures is left open', async t => {
  const page = await blank(t);
  await page.evaluate(async token => {
    const {postMessage} = Worker.prototype, {cancel, read} = ReadableStreamDefaultReader.prototype;
    Object.assign(self, {call: new Call({url, token}), pictures: 0, cancelledInARead: 0});
    Worker.prototype.postMessage = function (order, transfer) {
      pictures += order.do == 'picture';
      postMessage.call(this, order, transfer);
    };
    Object.assign(ReadableStreamDefaultReader.prototype, {
      read() {
        this.reading = true;
        return read.call(this).finally(() => this.reading = false);
      },
      cancel() {
        cancelledInARead += this.reading;
        return cancel.call(this);
      },
    });
    [self.camera] = (await navigator.mediaDevices.getUserMedia({video: {width: 640, height: 360}})).getTracks();
    await call.join();
  }, cluster.run('token', 'toggled', 'tech'));
  await inWorker(page, () => addEventListener('message', ({data: {picture}}) => self.leftOpen ||= !!picture?.format));
  for (let n = 0; n < 5; n++) {
    await page.evaluate(() => {
      pictures = 0;
      call.setVideo(camera);
    });
    await page.waitForFunction(() => pictures > 3);
    await page.evaluate(() => call.setVideo(null));
  }
  assert.deepEqual([await inWorker(page, () => leftOpen), await page.evaluate(() => cancelledInARead)], [false, 0]);
});

test('a page that is frozen holds the sender back, and then gets every message', async t => {
  const [tech, clinic] = cluster.run('token', 'frozen', 'tech', 'clinic').split('\n');
  const [sender, listener] = [await blank(t), await blank(t)];
  const join = async token => {
    Object.assign(self, {call: new Call({url, token}), got: [], undelivered: 0});
    call.addEventListener('message', ({detail}) => got.push(parseInt(detail.text)));
    call.addEventListener('undelivered', ({detail}) => undelivered += detail.messages);
    await call.join();
    while (!call.parties.size) await new Promise(wake => setTimeout(wake, 100));
  };
  await Promise.all([sender.evaluate(join, tech), listener.evaluate(join, clinic)]);
  const debug = await listener.context().newCDPSession(listener);
  await debug.send('Debugger.enable');
  await debug.send('Debugger.pause');
  // 2 MB is twice what may wait for a listener.
  const sent = await sender.evaluate(async () => {
    let n = 0;
    for (let took = Date.now(); n < 500 && Date.now() - took < 5000;) {
      await call.send(`${n}`.padEnd(4000)).then(() => (n++, took = Date.now()), () => new Promise(wake => setTimeout(wake, 50)));
    }
    return n;
  });
  assert.ok(sent < 500, 'the sender was never held back');
  await debug.send('Debugger.disable');
  await listener.waitForFunction(sent => got.length >= sent, sent);
  assert.deepEqual(await listener.evaluate(() => got), [...Array(sent).keys()]);

  await listener.evaluate(() => call.hangup());
  assert.equal(await sender.evaluate(() => undelivered), 0);
});

test('a secret counts as it was given, though its buffer is wiped before joining', async t => {
  const met = await (await blank(t)).evaluate(async tokens => {
    const secrets = [1, 1, 2].map(byte => new Uint8Array(16).fill(byte)), calls = tokens.map((token, i) => new Call({url, token, secret: secrets[i]}));
    secrets.forEach(secret => secret.fill(0));
    await Promise.all(calls.map(call => call.join()));
    for (let waited = 0; waited < 3 || !calls[0].parties.size && waited < 60; waited++) await new Promise(wake => setTimeout(wake, 1000));
    return [...calls[0].parties.keys()];
  }, cluster.run('token', 'wiped', 'tech', 'clinic', 'stranger').split('\n'));
  assert.deepEqual(met, ['clinic']);
});

test('a camera is seen though the browser scales it', async t => {
  const clinic = await enter(cluster, t, 'scaled', 'clinic'), tech = await enter(cluster, t, 'scaled', 'tech');
  await tech.evaluate(async () => call.setVideo((await navigator.mediaDevices.getUserMedia({video: {width: 480, height: 360}})).getTracks()[0]));
  await clinic.waitForFunction(() => records.some(({ev, kind}) => ev == 'paint' && kind != 'audio'));
});

test('a track that has ended counts as none', async t => {
  const states = await (await blank(t)).evaluate(async tokens => {
    const [tech, clinic] = tokens.map(token => new Call({url, token})), [track] = (await navigator.mediaDevices.getUserMedia({video: true})).getTracks();
    tech.setVideo(track, {screen: true});
    track.stop();
    await Promise.all([tech.join(), clinic.join()]);
    for (let waited = 0; !clinic.parties.get('tech')?.cameraOff && waited < 600; waited++) await new Promise(wake => setTimeout(wake, 100));
    return ['cameraOff', 'screen'].map(state => clinic.parties.get('tech')[state]);
  }, cluster.run('token', 'stopped', 'tech', 'clinic').split('\n'));
  assert.deepEqual(states, [true, false]);
});

test('a call whose worklet cannot be downloaded ends, and says so', async t => {
  const ending = await (await blank(t)).evaluate(async token => {
    const {addModule} = Worklet.prototype;
    Worklet.prototype.addModule = function (url) { return addModule.call(this, `${url}.missing`); };
    const call = new Call({url, token});
    return [await call.join().catch(({reason}) => reason), call.state];
  }, cluster.run('token', 'mute', 'tech'));
  assert.deepEqual(ending, ['download', 'ended']);
});

test('a picture that carries a rotation or a flip is seen as a video element shows it', async t => {
  const clinic = await enter(cluster, t, 'turned', 'clinic'), tech = await enter(cluster, t, 'turned', 'tech');
  await tech.evaluate(() => {
    const pen = new OffscreenCanvas(320, 176).getContext('2d'), track = new MediaStreamTrackGenerator({kind: 'video'}), writer = track.writable.getWriter();
    Object.assign(pen, {fillStyle: 'blue'}).fillRect(0, 0, 320, 176);
    Object.assign(pen, {fillStyle: 'red'}).fillRect(0, 0, 160, 88);
    setInterval(() => writer.write(new VideoFrame(pen.canvas, {timestamp: 1000 * performance.now(), ...self.turn})), 66);
    call.setVideo(track);
  });
  await clinic.waitForFunction(() => call.parties.size);
  await clinic.evaluate(() => document.body.append(call.parties.get('tech').video));
  // The corners are top left, top right, bottom left and bottom right.
  for (const [turn, want] of [[{}, 'wide rbbb'], [{rotation: 180}, 'wide bbbr'], [{rotation: 90}, 'tall brbb'], [{rotation: 270}, 'tall bbrb'], [{flip: true}, 'wide brbb']]) {
    await tech.evaluate(turn => self.turn = turn, turn);
    await eventually(want, async () => want == await clinic.evaluate(() => {
      const {video} = call.parties.get('tech'), pen = new OffscreenCanvas(8, 8).getContext('2d');
      pen.drawImage(video, 0, 0, 8, 8);
      return (video.width > video.height ? 'wide ' : 'tall ') + [[1, 1], [6, 1], [1, 6], [6, 6]].map(([x, y]) => pen.getImageData(x, y, 1, 1).data[0] > 128 ? 'r' : 'b').join('');
    }));
  }
});

test('a message for a party that only the page still lists is said not to have come', async t => {
  const clinic = await enter(cluster, t, 'lagging', 'clinic'), tech = await enter(cluster, t, 'lagging', 'tech', {before() {
    // It sends when the news of the leave is next in its queue.
    self.Worker = class extends Worker {
      constructor(...args) {
        super(...args);
        this.addEventListener('message', ({data}) => data.do == 'Peer' && data.Left && (self.late = {listed: [...call.parties.keys()], sent: call.send('late')}));
      }
    };
  }});
  await tech.evaluate(() => (self.undelivered = [], call.addEventListener('undelivered', ({detail}) => undelivered.push(detail))));
  await Promise.all([tech, clinic].map(page => page.waitForFunction(() => call.parties.size)));
  await clinic.evaluate(() => call.hangup());
  await tech.waitForFunction(() => self.late);
  assert.deepEqual(await tech.evaluate(async () => (await late.sent, await call.send('for nobody'), [late.listed, undelivered])), [['clinic'], [{to: 'clinic', messages: 1}]]);
});
