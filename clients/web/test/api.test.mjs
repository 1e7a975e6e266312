// The JavaScript API keeps to index.d.ts, and refuses what it cannot use.
import assert from 'node:assert/strict';
import {after, before, test} from 'node:test';
import {open, start} from './harness.mjs';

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
