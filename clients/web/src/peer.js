// A WebRTC connection to another page. Each end makes an offer, and makes up the other's answer from its card, so neither waits for the other.
import {answer, candidate, Connection, SENDERS} from './connection.js';

/**
 * What one end tells the other. It is told again whenever it has more addresses.
 * @typedef {object} Card
 * @property {string} name Its ICE username.
 * @property {string} password
 * @property {string} fingerprint
 * @property {number[]} sources Each sender's SSRC.
 * @property {[address: string, port: number, priority: number][]} addresses
 */

// Enough for Wi-Fi and 4G in both families, each with its address beyond a NAT. A card then fits in an invitation.
const MOST_ADDRESSES = 8;
// Addresses are found in bursts, and each card costs half a kilobyte.
const GATHER_MS = 50;
// Two NATs that will not let each other through are not tried for long, since the checks take 20 kbit/s.
const PATIENCE_MS = 8000;

/** @type {(value: unknown, pattern: RegExp) => boolean} */
const matches = (value, pattern) => typeof value == 'string' && pattern.test(value);
/** @type {(value: unknown, bits: number) => boolean} */
const fits = (value, bits) => Number.isInteger(value) && Number(value) >= 0 && Number(value) < 2 ** bits;

/**
 * A card is another party's word, and goes into a session description.
 * @param {Card} card
 */
export function isSound({name, password, fingerprint, sources, addresses}) {
  if (![sources, addresses].every(Array.isArray) || sources.length != SENDERS || addresses.length > MOST_ADDRESSES) return false;
  const reachable = addresses.every(at => matches(at?.[0], /^([0-9a-f.:]{2,45}|[0-9a-f-]{36}\.local)$/i) && fits(at[1], 16) && fits(at[2], 32));
  const named = [name, password].every(word => matches(word, /^[\w+/]{4,64}$/)) && matches(fingerprint, /^[0-9A-F:]{95}$/);
  return reachable && named && sources.every(source => fits(source, 32));
}

export class PeerConnection extends Connection {
  #first;
  /** @type {Card['addresses']} */
  #addresses = [];
  /** Theirs. @type {Set<string>} */
  #tried = new Set();
  /** @type {Promise<void> | undefined} */
  #answered;
  #gathering = 0;
  #patience = 0;
  #lost;

  /**
   * @param {Worker} worker
   * @param {number} id
   * @param {MediaStreamTrack} silence
   * @param {{servers: string[], first: boolean}} how The STUN servers, and whether this is the end that begins the handshake.
   */
  constructor(worker, id, silence, {servers, first}) {
    super(worker, id, silence, {iceServers: servers.map(urls => ({urls})), receivers: SENDERS});
    const {pc} = this, tell = () => worker.postMessage({do: 'card', id, card: this.#card()});
    this.#first = first;
    this.#lost = () => worker.postMessage({do: 'lost', id});
    pc.onconnectionstatechange = () => {
      if (pc.connectionState == 'connected') clearTimeout(this.#patience);
      if (['disconnected', 'failed'].includes(pc.connectionState)) this.#lost();
    };
    pc.onicecandidate = ({candidate: found}) => {
      const [, component, protocol, priority, address, port] = found?.candidate.split(' ') ?? [];
      if (component != '1' || protocol.toLowerCase() != 'udp' || this.#addresses.length == MOST_ADDRESSES) return;
      this.#addresses.push([address, Number(port), Number(priority)]);
      clearTimeout(this.#gathering);
      this.#gathering = setTimeout(tell, GATHER_MS);
    };
  }

  /** @param {Card} card */
  async meet(card) {
    if (!isSound(card)) return;
    this.#patience ||= setTimeout(this.#lost, PATIENCE_MS);
    try {
      await (this.#answered ??= this.#answer(card));
      for (const at of card.addresses) {
        if (this.#tried.size == MOST_ADDRESSES || this.#tried.has(String(at))) continue;
        this.#tried.add(String(at));
        this.pc.addIceCandidate({sdpMLineIndex: 0, candidate: candidate(...at)}).catch(() => {});
      }
    } catch (error) { // the relays carry the call
      if (this.pc.signalingState != 'closed') console.warn('harborline: no direct path:', error);
    }
  }

  /** @override */
  close() {
    clearTimeout(this.#gathering);
    clearTimeout(this.#patience);
    super.close();
  }

  /** @param {Card} card */
  async #answer(card) {
    await this.offered;
    const own = (/** @type {number} */ i) => ['a=sendrecv', `a=ssrc:${card.sources[i]} cname:page`];
    await this.pc.setRemoteDescription({type: 'answer', sdp: answer(this.pc, {...card, setup: this.#first ? 'passive' : 'active', own})});
  }

  /** @returns {Card} */
  #card() {
    const sdp = this.pc.localDescription?.sdp ?? '', read = (/** @type {RegExp} */ pattern, text = sdp) => text.match(pattern)?.[1] ?? '';
    return {
      name: read(/a=ice-ufrag:(\S+)/), password: read(/a=ice-pwd:(\S+)/), fingerprint: read(/a=fingerprint:sha-256 (\S+)/),
      sources: sdp.split('\nm=').slice(1).map(section => Number(read(/a=ssrc:(\d+)/, section))), addresses: this.#addresses,
    };
  }
}
