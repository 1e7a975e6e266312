// The tracks that a page sends beside its camera and microphone. ../index.d.ts documents this.
import {film} from './camera.js';
import {CallError} from './http.js';

/**
 * What a Call lends.
 * @typedef {object} Host
 * @property {(what: string, fields: object, transfer?: Transferable[]) => void} tell Its Worker.
 * @property {(input: number, track: MediaStreamTrack | null) => void} setInput Its sound card's.
 * @property {() => void} keepBeat Has the Worker beat for as long as any film needs that.
 */

const PRIORITIES = ['low', 'normal', 'high'];
const CONTENTS = {video: ['motion', 'detail'], audio: ['speech', 'music']};

/**
 * A system mutes a device that it has taken away, as for a phone call. But Chromium also mutes a screen that is still.
 * @param {{track?: MediaStreamTrack | null, screen?: boolean}} source
 */
export const gives = ({track, screen}) => track?.readyState == 'live' && track.enabled && (screen || !track.muted);

export class Publication extends EventTarget {
  closed = false;
  /** @type {MediaStreamTrack | null} */
  track = null;
  /** @type {import('./camera.js').Film | null} */
  film = null;

  #host;
  #id;
  #gave = false;

  /**
   * @param {Host} host
   * @param {{id: number, name: string, content: string, input?: number}} published Only a sound has an input.
   */
  constructor(host, {id, name, content, input}) {
    super();
    this.name = name;
    this.content = content;
    this.input = input;
    this.#host = host;
    this.#id = id;
    host.tell('openTrack', {id, name, content, input});
  }

  /** @param {MediaStreamTrack | null} track */
  setTrack(track) {
    if (track && track.kind != (this.input ? 'audio' : 'video')) throw new CallError('bad_track', `${this.name} is ${this.content}, and takes no ${track.kind}`);
    if (this.closed) return;
    if (track?.readyState == 'ended') return this.close();
    this.film?.stop();
    this.#setGives(false); // or a screen's last picture would stand in for the next one's
    this.track = track;
    if (this.input) this.#host.setInput(this.input, track);
    else this.film = track && film(track, (picture, drawn) => this.#take(track, picture, drawn));
    this.#host.keepBeat();
    this.poll();
  }

  close() {
    if (this.closed) return;
    this.setTrack(null);
    this.closed = true;
    this.#host.tell('closeTrack', {id: this.#id});
    this.dispatchEvent(new Event('close'));
  }

  poll() {
    if (this.track?.readyState == 'ended') this.close();
    else this.#setGives(gives({track: this.track, screen: this.content == 'detail'}));
    this.film?.poll?.();
  }

  /** @param {boolean} gives */
  #setGives(gives) {
    if (gives != this.#gave) this.#host.tell('trackGives', {id: this.#id, gives: this.#gave = gives});
  }

  /** @type {(track: MediaStreamTrack, picture: VideoFrame, drawn: boolean) => void} */
  #take(track, picture, drawn) {
    if (this.track == track && track.enabled) this.#host.tell('picture', {id: this.#id, picture, drawn, at: Date.now()}, [picture]);
    else picture.close();
  }
}

export class Publisher {
  /** @type {Set<Publication>} */
  open = new Set();

  #host;
  #lastId = 0;
  /** @type {Map<number, (refusal?: Error) => void>} */
  #waiting = new Map();

  /** @param {Host} host */
  constructor(host) {
    this.#host = host;
  }

  /** @type {(track: MediaStreamTrack, options: {name: string, content?: string, priority?: string}) => Promise<Publication>} */
  publish(track, {name, content, priority = 'normal'}) {
    if (!(track instanceof MediaStreamTrack)) throw new TypeError('publish needs a MediaStreamTrack');
    const fitting = track.kind == 'audio' ? CONTENTS.audio : CONTENTS.video, what = {id: ++this.#lastId, name, content: content ?? fitting[0]};
    if (!fitting.includes(what.content)) throw new CallError('bad_track', `the content of ${track.kind} is ${fitting.join(' or ')}`);
    if (!PRIORITIES.includes(priority)) throw new CallError('bad_track', `a priority is one of ${PRIORITIES.join(', ')}`);
    this.#host.tell('publish', {...what, priority: PRIORITIES.indexOf(priority) - 1});
    return new Promise((resolve, reject) => this.#waiting.set(what.id, refusal => refusal ? reject(refusal) : resolve(this.#start(track, what))));
  }

  /**
   * Takes the endpoint's answer.
   * @param {{id: number, reason?: string, message?: string}} outcome
   */
  published({id, reason, message}) {
    this.#waiting.get(id)?.(reason ? new CallError(reason, message) : undefined);
    this.#waiting.delete(id);
  }

  close() {
    for (const id of this.#waiting.keys()) this.published({id, reason: 'left', message: 'the call has ended'});
    for (const publication of this.open) publication.close();
  }

  /** @type {(track: MediaStreamTrack, what: {id: number, name: string, content: string}) => Publication} */
  #start(track, what) {
    const taken = [...this.open].map(({input}) => input), input = track.kind == 'audio' ? [1, 2, 3].find(n => !taken.includes(n)) : undefined;
    const publication = new Publication(this.#host, {...what, input});
    this.open.add(publication);
    publication.addEventListener('close', () => this.open.delete(publication));
    publication.setTrack(track);
    return publication;
  }
}
