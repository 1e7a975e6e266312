// Moves files' bytes between the page and the endpoint, no faster than either takes them.
import {now} from './endpoint.js';

// The endpoint holds a megabyte of each file, which lasts far longer than this.
const TEND_MS = 100;
const PIECE_BYTES = 256 << 10;

/** @typedef {{state: string, progress?: number, room?: number, reason?: string, message?: string}} State */
/** @typedef {{blob?: Blob, written: number, busy?: boolean, pulled?: boolean, told?: string}} Transfer */

export class Transfers {
  #endpoint;
  /** @type {Map<number, Transfer>} */
  #open = new Map();

  /** @param {import('./endpoint.js').Endpoint} endpoint */
  constructor(endpoint) {
    this.#endpoint = endpoint;
    setInterval(() => this.#tendAll(), TEND_MS);
    endpoint.on('Settled', () => this.#tendAll()); // the Worker may not run for much longer
  }

  /** @param {{id: number, to: string, name: string, blob: Blob}} file */
  offer({id, to, name, blob}) {
    this.#open.set(id, {blob, written: 0});
    this.#endpoint.put(JSON.stringify({to, name, type: blob.type, size: blob.size}));
    this.#tell(id, this.#endpoint.ask('offerFile', now(), id));
  }

  /** @param {{id: number, on: boolean}} wish */
  hurry({id, on}) {
    this.#endpoint.call('hurryFile', null, id, on);
  }

  /** @param {{id: number}} offer */
  accept({id}) {
    this.#open.set(id, {written: 0});
    this.#tell(id, this.#endpoint.ask('acceptFile', id));
  }

  /** The page has room for one more piece. @param {{id: number}} file */
  pull({id}) {
    const file = this.#open.get(id);
    if (file) this.#tend(Object.assign(file, {pulled: true}), id);
  }

  /** @param {{id: number}} file */
  confirm({id}) {
    this.#endpoint.call('confirmFile', null, id);
    this.close({id});
  }

  /** @param {{id: number}} file */
  close({id}) {
    this.#open.delete(id);
    this.#endpoint.call('closeFile', null, id);
  }

  #tendAll() {
    this.#open.forEach((file, id) => this.#tend(file, id));
  }

  /** @param {Transfer} file @param {number} id */
  #tend(file, id) {
    const piece = file.pulled && this.#endpoint.fill('readFile', PIECE_BYTES, id);
    if (piece && piece.length) {
      file.pulled = false;
      postMessage({do: 'filePiece', id, piece}, {transfer: [piece.buffer]});
    }
    const state = this.#endpoint.ask('fileState', id);
    this.#tell(id, state);
    if (file.blob && state.room && !file.busy) this.#feed(file, id, file.blob.slice(file.written, file.written += Math.min(state.room, PIECE_BYTES)));
  }

  /** @param {Transfer} file @param {number} id @param {Blob} piece */
  async #feed(file, id, piece) {
    file.busy = true;
    try {
      const bytes = new Uint8Array(await piece.arrayBuffer());
      if (this.#open.has(id)) this.#endpoint.call('writeFile', bytes, id);
    } catch (error) { // as when it has changed on the disk
      this.#tell(id, {state: 'failed', reason: 'bad_file', message: String(error)});
    }
    file.busy = false;
  }

  /** @param {number} id @param {State} news */
  #tell(id, news) {
    const file = this.#open.get(id), told = `${news.state} ${news.progress}`;
    if (!file || file.told == told) return;
    file.told = told;
    postMessage({do: 'fileState', id, ...news});
    if (['done', 'failed'].includes(news.state)) this.close({id});
  }
}
