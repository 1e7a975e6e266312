// Frozen pictures, and what the parties draw on them. ../index.d.ts documents this.
/** @import {Line, Mark, Still} from '../index.js' */

/** @typedef {{From: string, Party: string, Track: string, Stay: number, Frame: number, Lines: Line[] | null}} MarkChange */

export const MOST_MARK_POINTS = 500;

/** @type {(a: Omit<Still, 'picture' | 'exact'> | null, b: typeof a) => boolean} */
export const sameFrame = (a, b) => /** @type {const} */ (['party', 'track', 'stay', 'frame']).every(field => a?.[field] === b?.[field]);

/** @param {Line} line */
const isLine = line => line.length > 0 && line.every(point => point.length == 2 && point.every(share => Number.isFinite(share) && share >= 0 && share <= 1));

export class Marks {
  #tell;
  #emit;
  /** For the Worker's answers. @type {Map<number, (found?: Pick<Still, 'frame' | 'stay' | 'picture'>) => void>} */
  #asked = new Map();
  #lastId = 0;
  #closed = false;
  /** What each party points at, and under '' this one. @type {Map<string, Still | null>} */
  #stills = new Map();
  /** The newest mark of each party for which a picture is being looked for. @type {Map<string, MarkChange>} */
  #unshown = new Map();
  /** Those that were shown with no picture. @type {Map<string, MarkChange>} */
  #bare = new Map();

  /**
   * @param {import('./party.js').Host['tell']} tell
   * @param {(mark: Mark) => void} emit
   */
  constructor(tell, emit) {
    this.#tell = tell;
    this.#emit = emit;
  }

  /** @type {(from: string) => Promise<Still | null>} */
  async freeze(from) {
    const [party, track = 'camera'] = from.split(' '), found = await this.#find({party, track});
    return found ? {party, track, ...found, exact: true} : null;
  }

  /** @type {(still: Still | null, lines?: Line[]) => void} */
  point(still, lines = []) {
    if (!lines.every(isLine)) throw new RangeError('a line needs one or more points, each of two numbers from 0 to 1');
    if (lines.flat().length > MOST_MARK_POINTS) throw new RangeError(`a mark may have at most ${MOST_MARK_POINTS} points`);
    this.#stills.set('', still);
    this.#tell('point', {mark: still ? {party: still.party, track: still.track, stay: still.stay, frame: still.frame, lines} : {}});
  }

  /** @param {MarkChange} change */
  async take(change) {
    const {From: from} = change, busy = this.#unshown.has(from);
    this.#unshown.set(from, change);
    this.#bare.delete(from);
    if (busy) return;
    const still = change.Party ? await this.#stillOf(change) : null, newest = this.#unshown.get(from) ?? change;
    this.#unshown.delete(from);
    if (still) this.#stills.set(from, still);
    if (still || this.#stills.delete(from)) this.#emit({from, still, lines: change.Lines ?? []});
    if (newest != change) this.take(newest);
    else if (still && !still.picture) this.#bare.set(from, change);
  }

  /** Some track has its first picture, which a mark may be waiting for. */
  painted() {
    for (const change of [...this.#bare.values()]) this.take(change);
  }

  /** @param {string} party */
  left(party) {
    this.take({From: party, Party: '', Track: '', Stay: 0, Frame: 0, Lines: null});
  }

  /** @param {{id: number, found?: Pick<Still, 'frame' | 'stay' | 'picture'>}} answer */
  found({id, found}) {
    this.#asked.get(id)?.(found);
    this.#asked.delete(id);
  }

  close() {
    this.#closed = true;
    for (const id of this.#asked.keys()) this.found({id});
  }

  /** @type {(change: MarkChange) => Promise<Still>} */
  async #stillOf({Party: party, Track, Stay: stay, Frame: frame}) {
    const name = {party, track: Track || 'camera', stay, frame}, held = [...this.#stills.values()].find(still => still?.picture && sameFrame(still, name));
    if (held) return held;
    const found = await this.#find(name);
    return {...name, picture: found?.picture ?? null, exact: found?.frame == frame && found.stay == stay};
  }

  /** @type {(name: {party: string, track: string, frame?: number}) => Promise<Pick<Still, 'frame' | 'stay' | 'picture'> | undefined>} */
  async #find(name) {
    if (this.#closed) return;
    const id = ++this.#lastId;
    this.#tell('find', {id, ...name});
    return new Promise(resolve => this.#asked.set(id, resolve));
  }
}
