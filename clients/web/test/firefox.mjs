// One page in Firefox, with a silent sound card. Playwright cannot steer Debian's, so the page fetches the code to run.
import {spawn} from 'node:child_process';
import {once} from 'node:events';
import {existsSync, mkdtempSync, writeFileSync} from 'node:fs';
import {createServer} from 'node:http';
import {join} from 'node:path';
import {json} from 'node:stream/consumers';
import {eventually} from './harness.mjs';

const PATIENCE_MS = 90000;
const PREFERENCES = {
  'network.dns.disabled': true, 'network.proxy.type': 0, 'network.captive-portal-service.enabled': false, 'network.connectivity-service.enabled': false,
  'datareporting.policy.dataSubmissionEnabled': false, 'browser.aboutwelcome.enabled': false, 'browser.startup.homepage_override.mstone': 'ignore',
  'media.autoplay.default': 0, 'media.autoplay.block-webaudio': false, 'media.peerconnection.ice.loopback': true,
};

async function obey() {
  for (;; await new Promise(wake => setTimeout(wake, 50))) {
    for (const {id, code, arg} of await (await fetch('/asked', {cache: 'no-store'})).json()) {
      Promise.try(() => (0, eval)(`(${code})`)(arg)).then(value => ({value}), error => ({error: String(error)}))
        .then(answer => fetch('/answer', {method: 'POST', body: JSON.stringify({id, ...answer})}));
    }
  }
}

/** Resolves to a device for `enter`, whose one page has only `evaluate`. */
export async function firefox(cluster, t) {
  const home = mkdtempSync(join(cluster.dir, 'firefox')), socket = join(home, 'sound'), asked = [], answers = [];
  const env = {...process.env, HOME: home, TMPDIR: home, XDG_RUNTIME_DIR: home, PULSE_SERVER: `unix:${socket}`};
  writeFileSync(join(home, 'user.js'), Object.entries(PREFERENCES).map(([name, value]) => `user_pref("${name}", ${JSON.stringify(value)});\n`).join(''));
  const server = createServer(async (request, response) => {
    if (request.url == '/') return response.writeHead(200, {'Content-Type': 'text/html'}).end(`<meta charset="utf-8"><body><script>(${obey})()</script>`);
    if (request.url == '/asked') return response.end(JSON.stringify(asked.splice(0)));
    if (request.url == '/answer') return json(request).then(answer => (answers[answer.id](answer), response.end()), () => {});
    const got = await fetch(new URL(cluster.links[0]).origin + request.url);
    response.writeHead(got.status, {'Content-Type': got.headers.get('Content-Type')}).end(Buffer.from(await got.arrayBuffer()));
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  t.after(() => (server.closeAllConnections(), server.close()));
  const run = async (command, ...args) => {
    const child = spawn(command, args, {env, stdio: 'ignore', detached: true});
    await once(child, 'spawn');
    t.after(() => (process.kill(-child.pid, 'SIGKILL'), once(child, 'exit')));
  };
  await run('pulseaudio', '-n', '--exit-idle-time=-1', '--disable-shm', '--use-pid-file=no', '-L', 'module-null-sink rate=48000 norewinds=1', '-L', `module-native-protocol-unix auth-anonymous=1 socket=${socket}`);
  await eventually('the sound server', () => existsSync(socket));
  await run('firefox', '--headless', '--no-remote', '--profile', home, `http://127.0.0.1:${server.address().port}/`);
  const evaluate = (code, arg) => new Promise((resolve, reject) => {
    asked.push({id: answers.length, code: String(code), arg});
    answers.push(({value, error}) => error ? reject(new Error(error)) : resolve(value));
    setTimeout(reject, PATIENCE_MS, new Error('Firefox did not answer')).unref();
  });
  return {newPage: () => ({evaluate, goto() {}})};
}
