// The package makes a call however it is built and served, and says what is wrong when it cannot.
import assert from 'node:assert/strict';
import {cpSync, mkdirSync, mkdtempSync, writeFileSync} from 'node:fs';
import {dirname, join} from 'node:path';
import {after, before, test} from 'node:test';
import {promisify} from 'node:util';
import * as esbuild from 'esbuild';
import * as vite from 'vite';
import webpack from 'webpack';
import {enter, eventually, open, plays, serve, start} from './harness.mjs';

const STRICT = "default-src 'none'; connect-src 'self' http://127.0.0.1:* ws://127.0.0.1:*; require-trusted-types-for 'script'; trusted-types harborline";
let cluster, installed, url;

before(async () => {
  cluster = await start();
  const get = path => fetch(new URL(path, cluster.links[0]));
  installed = join(cluster.dir, 'node_modules/harborline');
  for (const name of ['package.json', 'src']) cpSync(new URL(`../${name}`, import.meta.url), join(installed, name), {recursive: true});
  writeFileSync(join(installed, 'src/worker/endpoint.wasm'), Buffer.from(await (await get('src/worker/endpoint.wasm')).arrayBuffer()));
  [, url] = (await (await get('page/cluster.js')).text()).match(/"(.*)"/);
});
after(() => cluster.stop());

/** Writes an application that joins at once, and returns its folder. */
function application(from = 'harborline') {
  const dir = mkdtempSync(join(cluster.dir, 'app')), html = '<!doctype html><script type="module" src="/main.js"></script>';
  const main = `import {Call} from '${from}';
    (async () => {
      const call = new Call(JSON.parse(decodeURIComponent(location.hash.slice(1))));
      call.setAudio((await navigator.mediaDevices.getUserMedia({audio: true})).getTracks()[0]);
      await call.join();
    })().then(() => 'joined', error => error.reason + ': ' + error.message).then(outcome => self.outcome = outcome);`;
  for (const [name, text] of Object.entries({'index.html': html, 'dist/index.html': html, 'main.js': main})) {
    mkdirSync(dirname(join(dir, name)), {recursive: true});
    writeFileSync(join(dir, name), text);
  }
  return dir;
}

async function outcome(t, origin, options) {
  const page = await open(await cluster.device(t), `${origin}/#${encodeURIComponent(JSON.stringify({url, ...options}))}`);
  await eventually('an outcome', () => page.evaluate(() => self.outcome));
  return page.evaluate(() => self.outcome);
}

const bundled = async dir => (await esbuild.build({entryPoints: [join(dir, 'main.js')], bundle: true, format: 'esm', outdir: join(dir, 'dist')}), join(dir, 'dist'));
const shared = t => serve(t, installed, {'Access-Control-Allow-Origin': '*'});

// Each resolves to the application's origin, and any options that it needs.
const WAYS = {
  async 'built by Vite'(t) {
    const root = application();
    await vite.build({root, logLevel: 'error'});
    return [await serve(t, join(root, 'dist'))];
  },
  async 'built by webpack'(t) {
    const context = application(), stats = await promisify(webpack)({mode: 'production', optimization: {minimize: false}, context, entry: './main.js', output: {path: join(context, 'dist')}});
    assert.deepEqual(stats.compilation.errors, []);
    return [await serve(t, join(context, 'dist'))];
  },
  async 'built by esbuild, with its files beside it'(t) {
    const dist = await bundled(application());
    assert.match(await outcome(t, await serve(t, dist), {token: cluster.run('token', 'lacking', 'tech')}), /^download: .*`files`/);
    cpSync(join(installed, 'src'), join(dist, 'harborline'), {recursive: true});
    return [await serve(t, dist), {files: '/harborline'}];
  },
  async 'under a strict policy'(t) {
    const dir = application('/harborline/index.js');
    cpSync(join(installed, 'src'), join(dir, 'harborline'), {recursive: true});
    return [await serve(t, dir, {'Content-Security-Policy': `${STRICT}; script-src 'self' 'wasm-unsafe-eval'`})];
  },
  async 'from another origin, under a strict policy'(t) {
    const other = await shared(t), policy = `${STRICT}; script-src 'self' 'wasm-unsafe-eval' ${other}; worker-src blob: ${other}`;
    return [await serve(t, application(`${other}/src/index.js`), {'Content-Security-Policy': policy})];
  },
};

for (const [i, [name, make]] of Object.entries(WAYS).entries()) {
  test(`the package makes a call ${name}`, async t => {
    const [[origin, options], clinic] = await Promise.all([make(t), enter(cluster, t, `way${i}`, 'clinic')]);
    assert.equal(await outcome(t, origin, {token: cluster.run('token', `way${i}`, 'tech'), ...options}), 'joined');
    await plays(clinic, 'audio');
  });
}

test('a wrong url is told', async t => {
  const page = await open(await cluster.device(t), new URL('page/call.css', cluster.links[0]).href), warnings = [];
  page.on('console', message => warnings.push(message.text()));
  const told = url => page.evaluate(async ({url, token}) => {
    const {Call} = await import('/src/index.js');
    return new Promise((resolve, reject) => {
      const call = new Call({url, token});
      call.addEventListener('trouble', ({detail}) => detail == 'no_coordinator' && resolve('trouble'));
      call.join().catch(reject);
    }).catch(({reason}) => reason);
  }, {url, token: cluster.run('token', 'astray', 'tech')});
  // One has no scheme, one is the page's own server, and one is the port for native parties, whose certificate no browser trusts.
  const [native] = cluster.url.split(',');
  assert.deepEqual(await Promise.all([new URL(native).host, new URL(cluster.links[0]).origin, native].map(told)), ['no_coordinator', 'no_coordinator', 'trouble']);
  assert.ok(warnings.some(text => text.includes(`no answer from ${native}`)), warnings.join('\n'));
});

test('a Chrome that has only the forerunner of the standard transform calls by RTP', async t => {
  const clinic = await enter(cluster, t, 'older', 'clinic', {audio: true}), tech = await enter(cluster, t, 'older', 'tech', {video: true, before: () => delete self.RTCRtpScriptTransform});
  await Promise.all([plays(clinic, 'video'), plays(tech, 'audio')]);
  await eventually('RTP', () => tech.evaluate(async () => (await call.stats()).received.rtp > 200));
});
