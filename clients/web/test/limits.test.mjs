// A page's cap on data, against the bytes that the kernel counts. The file runs itself again in a network of its own, which needs root and nftables.
import assert from 'node:assert/strict';
import {execFileSync, spawnSync} from 'node:child_process';
import {after, before, test} from 'node:test';
import {setTimeout as sleep} from 'node:timers/promises';
import {enter, eventually, start} from './harness.mjs';

// The link leads nowhere, but a browser needs one with a default route.
const NETWORK = `ip link set lo up mtu 1500 gso_max_segs 1 && ip link add near type veth peer name far && ip link set far up && ip link set near up &&
  ip addr add 192.0.2.1/24 dev near && ip route add default dev near && OWN_NETWORK=1 exec "$@"`;
const WINDOW_S = 10;

const nft = (...words) => execFileSync('nft', words, {encoding: 'utf8'});

/** The ports by which browsers reach the relays. */
const portsOf = pids => pids.map(pid => execFileSync('ps', ['-o', 'args=', '-p', pid], {encoding: 'utf8'}).match(/--web-port (\d+)/)[1]);

/** The most kbit/s that went to them in any ten seconds of so many. */
async function busiest(seconds) {
  const counts = [];
  for (; counts.length <= seconds; await sleep(1000)) counts.push({from: Date.now(), bytes: nft('list ruleset').match(/bytes (\d+)/)[1], until: Date.now()});
  return Math.max(...counts.slice(WINDOW_S).map(({bytes, until}, i) => 8 * (bytes - counts[i].bytes) / (until - counts[i].from)));
}

function inOwnNetwork() {
  let cluster;
  before(async () => cluster = await start());
  after(() => cluster.stop());

  for (const [name, kbps, {stopped = 0, rules = () => ''}] of [
    ['dead-relay', 300, {stopped: 1}],
    ['redials', 100, {stopped: 2}],
    ['lossy-tcp', 500, {rules: ports => `udp dport ${ports} drop; tcp dport ${ports} numgen random mod 100 < 12 drop;`}],
  ]) test(`${name}, under a cap of ${kbps}`, async t => {
    const relays = cluster.pids('relay'), ports = `{${portsOf(relays)}}`;
    nft(`flush ruleset; table inet t { chain o { type filter hook output priority 0; th dport ${ports} counter; }; chain i { type filter hook input priority 0; ${rules(ports)} }; }`);
    cluster.call(t, name, 'doctor');
    const nurse = await enter(cluster, t, name, 'nurse', {video: true, audio: true, loaded: page => page.evaluate(kbps => call.setLimits({sendKbps: kbps, receiveKbps: kbps}), kbps)});
    await eventually('the call to be under way', () => nurse.evaluate(async () => (await call.stats()).sentBytes > 50000));
    for (const pid of relays.slice(0, stopped)) {
      process.kill(pid, 'SIGSTOP');
      t.after(() => process.kill(pid, 'SIGCONT'));
    }
    const used = await busiest(30) / kbps;
    t.diagnostic(`${used.toFixed(3)} of it was used`);
    assert.ok(used > 0.1 && used <= 1.05, `${used} of it was used`);
  });
}

if (process.env.OWN_NETWORK) {
  inOwnNetwork();
} else {
  test('a page keeps its cap, by the kernel\'s count', {skip: process.getuid() != 0 && 'it needs root'}, () => {
    const env = {...process.env, NODE_TEST_CONTEXT: undefined};
    const {status, output} = spawnSync('unshare', ['--net', 'sh', '-c', NETWORK, 'sh', process.execPath, process.argv[1]], {env, encoding: 'utf8'});
    assert.equal(status, 0, output.join(''));
    console.log(output.join('').match(/.* of it was used/g).join('\n'));
  });
}
