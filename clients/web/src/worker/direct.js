// The connections to other pages. They are only kept open here: whether one is used is the endpoint's choice. See journal/direct-pages.md.
//
// Two pages tell each other their invitations, which are state and not history. Each has a round, and a connection joins two of the same round.
// Round 0 only says that a page is willing. Whoever needs a new connection begins the next round, and the other follows.

/** As in ../../endpoint/direct.go. */
export const FIRST_DIRECT = 1 << 16;
// However often the other page asks, a connection is made no oftener than this. One that keeps being lost doubles that.
const FIRST_PAUSE_MS = 1000, LAST_PAUSE_MS = 60000;

/**
 * @typedef {object} Link
 * @property {number} id
 * @property {boolean} up
 * @property {(packet: Uint8Array) => boolean} write
 * @property {() => void} close
 *
 * @typedef {object} Invitation
 * @property {number} round
 * @property {number} port By which the endpoint knows that page.
 * @property {import('../peer.js').Card} [card]
 *
 * @typedef {object} Host
 * @property {(party: string, invitation: string) => void} invite
 * @property {(party: string, way: number) => Link} open Makes a connection, which will tell its card.
 * @property {(link: Link, card: import('../peer.js').Card) => void} introduce
 */

/** The way to one other party, if that turns out to be a page that may go direct. */
export class Direct {
  /** @type {Link | undefined} */
  link;
  /** The endpoint's number for it. */
  way = NaN;

  #party;
  #port;
  #host;
  #round = 0;
  /** @type {Invitation | undefined} */
  #theirs;
  /** The name of the connection that ours has been introduced to. @type {string | undefined} */
  #met;
  #pause = FIRST_PAUSE_MS;
  #openedAt = -Infinity;
  /** @type {number | undefined} */
  #timer;

  /**
   * @param {string} party
   * @param {number} port Ours.
   * @param {Host} host
   */
  constructor(party, port, host) {
    this.#port = port;
    this.#party = party;
    this.#host = host;
    this.tell();
  }

  /** @param {import('../peer.js').Card} [card] Ours, as far as it is known. */
  tell(card) {
    this.#host.invite(this.#party, JSON.stringify({round: this.#round, port: this.#port, card}));
  }

  /** @param {string} text */
  take(text) {
    const theirs = parse(text);
    if (!theirs) return;
    this.way = FIRST_DIRECT + theirs.port;
    this.#theirs = theirs;
    // A page that has come back begins again at 0, or takes up our round with another connection.
    const another = !theirs.round || theirs.round == this.#round && !!this.#met && theirs.card?.name != this.#met;
    if (another || theirs.round > this.#round) this.#openSoon();
    else this.#introduce();
  }

  /** The connection has failed. If it never worked, neither would the next, until a network changes. */
  lost() {
    const worked = this.link?.up;
    this.link?.close();
    this.link = undefined;
    if (worked) this.#openSoon();
  }

  /** The network may be new. */
  hurry() {
    this.#pause = FIRST_PAUSE_MS;
    if (this.#theirs && !this.link) this.#openSoon();
  }

  close() {
    clearTimeout(this.#timer);
    this.link?.close();
  }

  #openSoon() {
    this.#timer ??= setTimeout(() => {
      const now = performance.now(), theirs = this.#theirs?.round ?? 0;
      this.#pause = now < this.#openedAt + 2 * LAST_PAUSE_MS ? Math.min(2 * this.#pause, LAST_PAUSE_MS) : FIRST_PAUSE_MS;
      [this.#timer, this.#met, this.#openedAt] = [undefined, undefined, now];
      this.#round = Math.max(this.#round + 1, theirs);
      this.link?.close();
      this.link = this.#host.open(this.#party, this.way);
      this.#introduce();
    }, Math.max(this.#openedAt + this.#pause - performance.now(), 0));
  }

  #introduce() {
    const {round, card} = this.#theirs ?? {};
    if (!this.link || round != this.#round || !card) return;
    this.#met = card.name;
    this.#host.introduce(this.link, card);
  }
}

/** @type {(text: string) => Invitation | undefined} */
function parse(text) {
  try {
    const {round, port, card} = JSON.parse(text);
    if (round === round >>> 0 && port === (port & 0xffff)) return {round, port, card: typeof card?.name == 'string' ? card : undefined};
  } catch { // it is of some later release, or no page's
  }
}

/** The ways to all the others, and their dealings with the page, which holds the connections. */
export class Directs {
  port = 1 + crypto.getRandomValues(new Uint16Array(1))[0] % 0xffff;

  /** @type {Map<string, Direct>} */
  #all = new Map();
  #host;

  /** @param {Host} host */
  constructor(host) {
    this.#host = host;
  }

  /** @param {string} party It has joined, perhaps as a new stay. */
  add(party) {
    this.remove(party);
    this.#all.set(party, new Direct(party, this.port, this.#host));
  }

  /** @param {string} party */
  remove(party) {
    this.#all.get(party)?.close();
    this.#all.delete(party);
  }

  /** @param {string} party */
  of(party) {
    return this.#all.get(party);
  }

  /** @param {number} id A connection's. */
  by(id) {
    return [...this.#all.values()].find(({link}) => link?.id == id);
  }

  /** @type {(way: number, packet: Uint8Array) => void} */
  send(way, packet) {
    for (const direct of this.#all.values()) if (direct.way == way) direct.link?.write(packet);
  }

  hurry() {
    this.#all.forEach(direct => direct.hurry());
  }
}
