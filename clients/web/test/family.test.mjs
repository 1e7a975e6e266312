// A browser may reach a relay by IPv6, whose longer headers a cap on data must pay for.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {RelayConnection} from '../src/connection.js';
import {Links} from '../src/worker/links.js';

const RELAY = {index: 0, ip: '192.0.2.1', ip6: '2001:db8::1', port: 443, fingerprint: 'A'.repeat(95)};

test('packets are counted as IPv6 while a connection uses its relay\'s second address', async t => {
  t.mock.timers.enable({apis: ['setTimeout', 'setInterval']});
  const priorities = [], nothing = async () => {};
  let inUse, connection;
  const getStats = async () => new Map([['t', {type: 'transport', selectedCandidatePairId: 'p'}], ['p', {remoteCandidateId: 'c'}], ['c', {priority: priorities[inUse]}]]);
  const learn = async text => priorities.push(Number(text.match(/candidate:(\d+)/)[1]));
  Object.assign(globalThis, {self: globalThis, RTCRtpScriptTransform: class {}, RTCPeerConnection: class {
    addTransceiver = () => ({sender: {}, receiver: {}});
    getTransceivers = () => [{mid: '0'}];
    getReceivers = () => [{getStats}];
    setLocalDescription = nothing;
    setRemoteDescription = ({sdp}) => learn(sdp);
    addIceCandidate = ({candidate}) => learn(candidate);
  }});
  const worker = {postMessage: ({id, ipv6}) => links.family(id, ipv6)};
  const links = new Links({postMessage: ({id, relay}) => relay && (connection = new RelayConnection(worker, id).connect(relay))});
  links.learn(RELAY);
  links.send(0, false, new Uint8Array(1));
  await connection;
  for (const [address, want] of [[1, 1], [0, 0]]) {
    inUse = address;
    t.mock.timers.tick(1000);
    await new Promise(setImmediate);
    links.send(0, false, new Uint8Array(1));
    let counted = 0;
    links.takeIPv6(sent => counted = sent);
    assert.equal(counted, want);
  }
});
