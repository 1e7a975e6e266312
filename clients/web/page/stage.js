// The pictures: a tile for each party and each of their other pictures, one of which may be enlarged.
import {$, element, setText} from './dom.js';

/** @typedef {import('../src/index.js').Party} Party */
/** @typedef {Pick<Party, 'freeze'>} Source */
/** @typedef {Pick<Party, 'displayName' | 'muted' | 'cameraOff' | 'screen' | 'reachable' | 'frozen' | 'paused' | 'speaking'> & Partial<Pick<Party, 'noPicture' | 'telephone'>>} Shown */

const PLAIN = {muted: false, cameraOff: false, screen: false, reachable: true, frozen: false, paused: /** @type {const} */ (''), speaking: false};

/** @type {Map<object, Tile>} */
const tiles = new Map();
/** @type {Tile | undefined} */
let enlarged;

class Tile {
  #cover = element('span', {className: 'cover'});
  #caption = element('figcaption');
  #size = element('button', {onclick: () => enlarge(enlarged == this ? undefined : this)});
  #full = element('button', {className: 'full', hidden: !document.fullscreenEnabled, onclick: () => this.#fill()});
  screen = false;

  /**
   * @param {HTMLElement} figure It has the picture.
   * @param {() => void} freeze
   */
  constructor(figure, freeze) {
    this.figure = figure;
    const point = element('button', {className: 'freeze', onclick: freeze}, 'Freeze');
    figure.append(this.#cover, this.#caption, element('div', {className: 'tools'}, point, this.#full, this.#size));
    figure.onfullscreenchange = () => this.label();
    this.label();
  }

  /** @param {Shown} party */
  draw(party) {
    const {displayName: name, muted, screen, speaking} = party, cover = coverOf(party);
    for (const [mark, on] of Object.entries({muted, screen, speaking, covered: !!cover})) this.figure.classList.toggle(mark, on);
    setText(this.#cover, cover);
    setText(this.#caption, muted ? `Muted · ${name}` : name);
    const began = screen && !this.screen, stopped = this.screen && !screen;
    this.screen = screen;
    if (began && this != self) enlarge(this);
    if (stopped && this == enlarged) enlarge(otherScreen());
  }

  label() {
    this.figure.classList.toggle('enlarged', enlarged == this);
    setText(this.#size, enlarged == this ? 'Shrink' : 'Enlarge');
    setText(this.#full, document.fullscreenElement == this.figure ? 'Exit full screen' : 'Full screen');
  }

  #fill() {
    (document.fullscreenElement ? document.exitFullscreen() : this.figure.requestFullscreen()).catch(() => {});
  }
}

/** @type {(source: Source | string) => void} */
let freeze = () => {};
const self = new Tile($('self'), () => freeze('camera'));

/**
 * A picture that has stopped is covered, so that nobody takes it for live.
 * @param {Shown} party
 */
function coverOf({reachable, cameraOff, frozen, paused, noPicture, telephone}) {
  if (!reachable) return 'Connection lost';
  if (noPicture) return telephone ? 'On the telephone' : 'Sound only';
  if (cameraOff) return 'Camera is off';
  if (paused) return paused == 'link' ? 'Sound only: the connection is too slow for a picture' : 'Sound only, for now';
  return frozen ? 'Waiting for the picture…' : '';
}

const otherScreen = () => [...tiles.values()].findLast(tile => tile.screen && tile != enlarged);

/** @param {Tile | undefined} tile */
function enlarge(tile) {
  const before = enlarged;
  enlarged = tile;
  before?.label();
  tile?.label();
}

/** @param {MediaStreamTrack | null} track */
export function preview(track) {
  const video = $('preview', HTMLVideoElement);
  video.srcObject = track && new MediaStream([track]);
  // A mirror suits a face. It would turn the labels that a rear camera sees.
  video.classList.toggle('mirrored', track?.getSettings().facingMode != 'environment');
  video.onresize = () => $('self').style.setProperty('--shape', String(video.videoWidth / video.videoHeight || 16 / 9));
}

/**
 * What there is to show, each under its own key.
 * @type {(parties: Party[], me: Shown, second: MediaStreamTrack | null) => Generator<[object, {shown: Shown, picture(): HTMLElement, source: Source | string}]>}
 */
function* pictures(parties, me, second) {
  for (const party of parties) {
    if (!party.recorder) yield [party, {shown: party, picture: () => party.element, source: party}];
    for (const source of party.tracks.values()) {
      const {name, content, frozen, element: video} = source;
      const shown = {...PLAIN, displayName: `${party.displayName}: ${name.replaceAll('-', ' ')}`, screen: content == 'detail', reachable: party.reachable, frozen};
      if (video) yield [video, {shown, picture: () => video, source}];
    }
  }
  if (!second) return;
  const picture = () => element('video', {muted: true, autoplay: true, playsInline: true, srcObject: new MediaStream([second])});
  yield [second, {shown: {...PLAIN, displayName: `${me.displayName}: second camera`}, picture, source: 'second-camera'}];
}

/** @param {Shown & Partial<Pick<Party, 'tracks' | 'recorder'>>} party */
function rosterLine({displayName: name, muted, cameraOff, screen, reachable, tracks, recorder, noPicture}) {
  const notes = recorder ? ['recording'] : [muted && 'muted', cameraOff && (noPicture ? 'sound only' : 'camera off'), (screen || tracks?.size) && 'sharing', !reachable && 'connection lost'].filter(Boolean);
  return element('li', {}, element('bdi', {}, name), element('small', {}, notes.length ? ` ${notes.join(', ')}` : ''));
}

/**
 * @param {Shown} me
 * @param {ReadonlyMap<string, Party>} parties
 * @param {MediaStreamTrack | null} second One's own second camera.
 * @param {typeof freeze} onFreeze It is given another party's picture, or the name of one's own.
 */
export function drawStage(me, parties, second, onFreeze) {
  freeze = onFreeze;
  self.draw(me);
  const wanted = new Map(pictures([...parties.values()], me, second));
  for (const [key, tile] of tiles) {
    if (wanted.has(key)) continue;
    if (tile == enlarged) enlarge(otherScreen());
    tile.figure.remove();
    tiles.delete(key);
  }
  for (const [key, {shown, picture, source}] of wanted) {
    if (!tiles.has(key)) {
      const labelled = Object.assign(picture(), {role: 'img', ariaLabel: `Video from ${shown.displayName}`});
      tiles.set(key, new Tile($('others').appendChild(element('figure', {className: 'tile'}, labelled)), () => freeze(source)));
    }
    tiles.get(key)?.draw(shown);
  }
  $('stage').style.setProperty('--beside', String(Math.max(tiles.size, 3)));
  $('roster').replaceChildren(...[me, ...parties.values()].map(rosterLine));
}
