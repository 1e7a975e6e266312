// The files that a page sends and is offered. ../index.d.ts documents this.
import {CallError} from './http.js';

export const MOST_FILE_BYTES = 2 ** 30;

// A blob's address has the page's origin. So one that came from another party gets no type that could run a script there, as HTML and SVG can.
const HARMLESS = /^(image\/(avif|gif|jpeg|png|webp)|(audio|video)\/\w+|application\/pdf|text\/plain)$/;

/** @typedef {(what: string, fields: object) => void} Tell */
/** @typedef {{state: string, progress?: number, reason?: string, message?: string}} News */

class Transfer extends EventTarget {
  state = 'offered';
  progress = 0;
  /** @type {CallError | undefined} */
  error;
  /** @type {PromiseWithResolvers<void>} */
  #ended = Promise.withResolvers();
  done = this.#ended.promise;
  #close;

  /**
   * @param {{name: string, type: string, size: number}} about
   * @param {() => void} close
   */
  constructor({name, type, size}, close) {
    super();
    this.name = name;
    this.type = type;
    this.size = size;
    this.#close = close;
    this.done.catch(() => {});
  }

  get open() {
    return ['offered', 'moving'].includes(this.state);
  }

  cancel() {
    if (this.open) this.#close();
    this.take({state: 'failed', reason: 'file_cancelled', message: 'the file was cancelled'});
  }

  /** @param {News} news */
  take({state, progress = this.progress, reason, message}) {
    if (!this.open) return;
    Object.assign(this, {state, progress});
    if (state == 'failed') this.#ended.reject(this.error = new CallError(reason, message));
    if (state == 'done') this.#ended.resolve();
    this.dispatchEvent(new Event('change'));
  }
}

class OutgoingFile extends Transfer {
  #order;
  #hurry = false;

  /**
   * @param {{to: string, name: string, type: string, size: number}} about
   * @param {Tell} order
   */
  constructor(about, order) {
    super(about, () => order('close', {}));
    this.to = about.to;
    this.#order = order;
  }

  get hurry() {
    return this.#hurry;
  }

  set hurry(on) {
    this.#hurry = !!on;
    if (this.open) this.#order('hurry', {on: this.#hurry});
  }
}

class IncomingFile extends Transfer {
  #order;
  /** @type {ReadableStreamDefaultController<Uint8Array> | undefined} */
  #stream;
  /** What accept makes of the stream. @type {Promise<Blob> | undefined} */
  #blob;

  /**
   * @param {{from: string, name: string, type: string, size: number}} about
   * @param {Tell} order
   */
  constructor(about, order) {
    super(about, () => order('close', {}));
    this.from = about.from;
    this.#order = order;
  }

  stream() {
    if (this.state != 'offered') throw this.error ?? new CallError('bad_file', 'the file has been accepted already');
    this.#order('accept', {});
    this.take({state: 'moving'});
    return new ReadableStream({
      start: stream => {
        this.#stream = stream;
        this.done.catch(error => stream.error(error));
      },
      pull: () => this.#order('pull', {}),
      cancel: () => this.cancel(),
    });
  }

  async accept() {
    const headers = {'Content-Type': HARMLESS.test(this.type) ? this.type : 'application/octet-stream'};
    const blob = await (this.#blob = new Response(this.stream(), {headers}).blob()).catch(error => {
      const why = this.error ?? new CallError('bad_file', `the browser could not keep it: ${error}`);
      this.cancel();
      throw why;
    });
    await this.done;
    return blob;
  }

  /**
   * The page, and not its Worker, says when a file is done. So the sender never hears that of one which has failed here.
   * @override
   * @param {News} news
   */
  take(news) {
    if (news.state != 'read' || !this.open) return super.take(news);
    const confirm = () => {
      if (this.open) this.#order('confirm', {});
      super.take({...news, state: 'done'});
    };
    this.#stream?.close();
    if (this.#blob) this.#blob.then(confirm, () => {});
    else confirm();
  }

  /** @param {Uint8Array} piece */
  give(piece) {
    if (this.open) this.#stream?.enqueue(piece);
  }
}

export class Transfers {
  #tell;
  /** By the endpoint's ids for offers, and negative ones for our own. @type {Map<number, Transfer>} */
  #open = new Map();
  #lastId = 0;

  /** @param {Tell} tell The Worker. */
  constructor(tell) {
    this.#tell = tell;
  }

  /**
   * @param {Blob & {name?: string}} blob
   * @param {{to: string, name?: string, hurry?: boolean}} options
   */
  send(blob, {to, name = blob.name ?? '', hurry = false}) {
    if (!(blob instanceof Blob) || typeof to != 'string') throw new TypeError('sendFile needs a Blob or a File, and the name of a party as `to`');
    const id = --this.#lastId, order = this.#orders(id), file = this.#keep(id, new OutgoingFile({to, name, type: blob.type, size: blob.size}, order));
    order('offer', {to, name, blob});
    file.hurry = hurry;
    return file;
  }

  /** @param {{ID: number, From: string, Name: string, Type: string, Size: number}} offer */
  offered({ID, From, Name, Type, Size}) {
    return this.#keep(ID, new IncomingFile({from: From, name: Name, type: Type, size: Size}, this.#orders(ID)));
  }

  /** @param {{ID: number, Why: string}} end */
  withdrawn({ID, Why}) {
    this.take({id: ID, state: 'failed', reason: `file_${Why}`, message: 'the file is no longer on offer'});
  }

  /** @param {News & {id: number}} news */
  take(news) {
    this.#open.get(news.id)?.take(news);
  }

  /** @param {{id: number, piece: Uint8Array}} next */
  give({id, piece}) {
    const file = this.#open.get(id);
    if (file instanceof IncomingFile) file.give(piece);
  }

  close() {
    this.#open.forEach(file => file.take({state: 'failed', reason: 'file_left', message: 'the call has ended'}));
  }

  /** @type {(id: number) => Tell} */
  #orders(id) {
    return (order, fields) => this.#tell('file', {order, id, ...fields});
  }

  /** @template {Transfer} T @param {number} id @param {T} file */
  #keep(id, file) {
    const forget = () => this.#open.delete(id);
    this.#open.set(id, file);
    file.done.then(forget, forget);
    return file;
  }
}
