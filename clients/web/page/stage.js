// The pictures: a tile for each party, one of which may be enlarged.
import {$, element, setText} from './dom.js';

/** @typedef {import('../src/index.js').Party} Party */
/** @typedef {Pick<Party, 'name' | 'muted' | 'cameraOff' | 'screen' | 'reachable' | 'frozen' | 'speaking'>} Shown */

/** @type {Map<Party, Tile>} */
const tiles = new Map();
/** @type {Tile | undefined} */
let enlarged;

class Tile {
  #cover = element('span', {className: 'cover'});
  #caption = element('figcaption');
  #size = element('button', {onclick: () => enlarge(enlarged == this ? undefined : this)});
  #full = element('button', {className: 'full', hidden: !document.fullscreenEnabled, onclick: () => this.#fill()});
  #screen = false;

  /** @param {HTMLElement} figure It has the picture. */
  constructor(figure) {
    this.figure = figure;
    figure.append(this.#cover, this.#caption, element('div', {className: 'tools'}, this.#full, this.#size));
    figure.onfullscreenchange = () => this.label();
    this.label();
  }

  /** @param {Shown} party */
  draw(party) {
    const {name, muted, screen, speaking} = party, cover = coverOf(party);
    for (const [mark, on] of Object.entries({muted, screen, speaking, covered: !!cover})) this.figure.classList.toggle(mark, on);
    setText(this.#cover, cover);
    setText(this.#caption, muted ? `Muted · ${name}` : name);
    const began = screen && !this.#screen, stopped = this.#screen && !screen;
    this.#screen = screen;
    if (began && this != self) enlarge(this);
    if (stopped && this == enlarged) enlarge(undefined);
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

const self = new Tile($('self'));

/**
 * A picture that has stopped is covered, so that nobody takes it for live.
 * @param {Shown} party
 */
function coverOf({reachable, cameraOff, frozen}) {
  if (!reachable) return 'Connection lost';
  if (cameraOff) return 'Camera is off';
  return frozen ? 'Waiting for the picture…' : '';
}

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
 * @param {Shown} me
 * @param {ReadonlyMap<string, Party>} parties
 */
export function drawStage(me, parties) {
  self.draw(me);
  for (const [party, tile] of tiles) {
    if (parties.get(party.name) == party) continue;
    if (tile == enlarged) enlarge(undefined);
    tile.figure.remove();
    tiles.delete(party);
  }
  for (const party of parties.values()) {
    if (!tiles.has(party)) {
      Object.assign(party.video, {role: 'img', ariaLabel: `Video from ${party.name}`});
      tiles.set(party, new Tile($('others').appendChild(element('figure', {className: 'tile'}, party.video))));
    }
    tiles.get(party)?.draw(party);
  }
  $('roster').replaceChildren(...[me, ...parties.values()].map(({name, muted, cameraOff, screen, reachable}) => {
    const notes = [muted && 'muted', cameraOff && 'camera off', screen && 'sharing', !reachable && 'connection lost'].filter(Boolean);
    return element('li', {}, element('bdi', {}, name), element('small', {}, notes.length ? ` ${notes.join(', ')}` : ''));
  }));
}
