// A frozen picture that all parties draw on, by mouse, pen or touch. It uses only the API, and ../index.d.ts documents it.
import {MOST_MARK_POINTS, sameFrame} from './marks.js';
/** @import {Call, Line, Mark, Party, Still} from '../index.js' */

// Each line has a dark edge, so that it shows on any picture.
const MINE = '#ffe14d', THEIRS = '#ff4dc4', EDGE = '#000';
// As shares of the picture's longer side: a line's width, and the least step between its points.
const WIDTH = 0.007, STEP = 0.006;
// Lines stay sharp on a picture that has fewer pixels than this on its longer side.
const LEAST_SIDE = 1280;
// Two freezes that are this close may have crossed on the way.
const CROSSING_MS = 1500;
// Lines may still be on their way for so many of the last pictures.
const MOST_PAST = 8;

// One who draws on another's picture sends its first point twice. That does not show, and tells a latecomer who froze it.
/** @type {(lines: Line[]) => Line[]} */
const asGuest = ([first, ...rest]) => [[first[0], ...first], ...rest];
/** @type {(lines: Line[]) => boolean} */
const isGuests = ([first]) => first?.length > 1 && `${first[0]}` == `${first[1]}`;

export class Board extends EventTarget {
  canvas = document.createElement('canvas');
  /** @type {Still | null} */
  still = null;
  by = '';
  /** @type {{party: Party, track: string}[]} */
  covered = [];

  #call;
  /** @type {Line[]} */
  #mine = [];
  /** @type {Map<string, Mark>} */
  #theirs = new Map();
  /** The pictures that others have frozen and not withdrawn, the newest last. @type {Map<string, Still>} */
  #freezes = new Map();
  /** @type {Omit<Still, 'picture'>[]} */
  #past = [];
  #frozeAt = -Infinity;
  /** The pointer that is drawing. @type {number | undefined} */
  #pointer;
  /** The others' extra pictures that were there when the freeze began, for as long as they last. @type {Set<string>} */
  #known = new Set();

  /** @param {Call} call */
  constructor(call) {
    super();
    this.#call = call;
    Object.assign(this.canvas.style, {objectFit: 'contain', touchAction: 'none', cursor: 'crosshair'});
    this.canvas.onpointerdown = event => this.#begin(event);
    this.canvas.onpointermove = event => this.#extend(event);
    this.canvas.onlostpointercapture = ({pointerId}) => pointerId == this.#pointer && (this.#pointer = undefined);
    this.#noteCovered();
    call.addEventListener('mark', ({detail}) => this.#take(detail));
    call.addEventListener('state', () => this.close());
    call.addEventListener('roster', () => this.#isGone() ? this.close() : this.#noteCovered());
  }

  /** @param {Pick<Party, 'freeze'>} source */
  async freeze(source) {
    const still = await source.freeze();
    if (!still) return;
    this.#frozeAt = performance.now();
    this.#freezes.clear();
    this.#show(still, this.#call.party);
    this.#share();
  }

  undo() {
    this.#pointer = undefined;
    if (this.#mine.pop()) this.#share();
  }

  close() {
    if (this.still) this.#show(null, '');
  }

  /** Screens and other pictures beside the cameras, by "party track". */
  #extras() {
    return new Map([...this.#call.parties.values()].flatMap(party => {
      const tracks = [...party.tracks.values()].filter(track => track.video).map(track => track.name);
      return [...tracks, ...party.screen ? ['screen'] : []].map(track => [`${party.name} ${track}`, {party, track}]);
    }));
  }

  #noteCovered() {
    const extras = this.#extras(), before = this.covered.length;
    this.#known = new Set([...extras.keys()].filter(name => !this.still || this.#known.has(name)));
    this.covered = [...extras].filter(([name]) => !this.#known.has(name)).map(([, extra]) => extra);
    if (this.covered.length != before) this.dispatchEvent(new Event('covered'));
  }

  #isGone() {
    if (!this.still || this.still.party == this.#call.party) return false;
    const party = this.#call.parties.get(this.still.party), {track} = this.still;
    return !party || track != 'camera' && !party.tracks.has(track);
  }

  /** @param {Mark} mark */
  #take(mark) {
    const {from, still, lines} = mark, moved = !sameFrame(still, this.#theirs.get(from)?.still ?? null);
    if (moved) this.#freezes.delete(from);
    if (!still?.picture) {
      this.#theirs.delete(from);
      const [by, last] = [...this.#freezes].at(-1) ?? ['', null];
      const deserted = this.still && !this.by && ![...this.#theirs.values()].some(theirs => sameFrame(theirs.still, this.still));
      return from == this.by || deserted ? this.#show(last, by) : this.#draw();
    }
    this.#theirs.set(from, mark);
    const guest = isGuests(lines), awaited = !this.by && sameFrame(still, this.still);
    const seen = this.#past.some(past => sameFrame(past, still)), onlyDraws = guest || !awaited && (!moved || lines.length > 0 && seen);
    const [freezer] = [...this.#freezes].findLast(([, frozen]) => sameFrame(frozen, still)) ?? [guest ? '' : from];
    if (!onlyDraws) this.#follow(still, from);
    else if (!this.still || moved && (from == this.by || !seen)) this.#show(still, freezer);
    else this.#draw();
  }

  /**
   * Of two parties whose freezes cross, the one with the later name gives way. The other waits to see whether it does.
   * @type {(still: Still, by: string) => void}
   */
  #follow(still, by) {
    const {party} = this.#call, crossed = this.by == party && performance.now() - this.#frozeAt < CROSSING_MS;
    this.#freezes.set(by, still);
    if (crossed && party < by) setTimeout(() => [...this.#freezes.values()].at(-1) == still && this.#show(still, by), CROSSING_MS);
    else this.#show(still, by);
  }

  /** @type {(still: Still | null, by: string) => void} */
  #show(still, by) {
    if (!sameFrame(still, this.still) || this.by == this.#call.party) {
      if (this.still) this.#call.point(null);
      this.#mine = [];
      this.#pointer = undefined;
    }
    if (still) this.#past = [...this.#past, {...still, picture: null}].slice(-MOST_PAST);
    if (still) this.#known.add(`${still.party} ${still.track}`);
    Object.assign(this, {still, by});
    this.#noteCovered();
    this.#draw();
    this.dispatchEvent(new Event('change'));
  }

  /**
   * Where on the picture a pointer is, though the picture may not fill the canvas's box.
   * @type {(event: PointerEvent) => [number, number]}
   */
  #place({clientX, clientY}) {
    const box = this.canvas.getBoundingClientRect(), {width, height} = this.canvas, scale = Math.min(box.width / width, box.height / height);
    /** @type {(fromMiddle: number, side: number) => number} */
    const share = (fromMiddle, side) => Math.min(Math.max(0.5 + fromMiddle / scale / side, 0), 1);
    return [share(clientX - box.x - box.width / 2, width), share(clientY - box.y - box.height / 2, height)];
  }

  /** @param {PointerEvent} event */
  #begin(event) {
    // A line that is drawn on another picture would be in the wrong place for everyone else.
    if (!this.still?.exact || !event.isPrimary || event.button) return;
    this.canvas.setPointerCapture(this.#pointer = event.pointerId);
    this.#mine.push([this.#place(event)]);
    this.#share();
  }

  /** @param {PointerEvent} event */
  #extend(event) {
    if (event.pointerId != this.#pointer) return;
    const [line] = this.#mine.slice(-1), [[lastX, lastY]] = line.slice(-1), [x, y] = this.#place(event);
    if (Math.hypot(x - lastX, y - lastY) < STEP) return;
    line.push([x, y]);
    this.#share();
  }

  #share() {
    if (this.#mine.flat().length >= MOST_MARK_POINTS) this.#makeRoom();
    if (this.by == this.#call.party) this.#call.point(this.still, this.#mine);
    else if (this.#mine.length) this.#call.point(this.still, asGuest(this.#mine));
    else this.#call.point(null);
    this.#draw();
  }

  // The longest line loses every other point, or if all are straight the oldest goes.
  #makeRoom() {
    const longest = this.#mine.reduce((a, b) => b.length > a.length ? b : a);
    if (longest.length <= 2) this.#mine.shift();
    for (let i = longest.length - 2; i > 0; i -= 2) longest.splice(i, 1);
  }

  #draw() {
    const picture = this.still?.picture, pen = this.canvas.getContext('2d');
    if (!picture || !pen) return;
    const scale = Math.max(LEAST_SIDE / Math.max(picture.width, picture.height), 1);
    const {width, height} = Object.assign(this.canvas, {width: Math.round(picture.width * scale), height: Math.round(picture.height * scale)});
    pen.drawImage(picture, 0, 0, width, height);
    pen.lineCap = pen.lineJoin = 'round';
    /** @type {(lines: Line[], colour: string) => void} */
    const stroke = (lines, colour) => {
      const path = new Path2D(), lineWidth = WIDTH * Math.max(width, height);
      for (const line of lines) {
        path.moveTo(line[0][0] * width - 0.1, line[0][1] * height); // so that a tap is a dot
        for (const [x, y] of line) path.lineTo(x * width, y * height);
      }
      Object.assign(pen, {strokeStyle: EDGE, lineWidth: 1.6 * lineWidth}).stroke(path);
      Object.assign(pen, {strokeStyle: colour, lineWidth}).stroke(path);
    };
    stroke([...this.#theirs.values()].flatMap(({still, lines}) => sameFrame(still, this.still) ? lines : []), THEIRS);
    stroke(this.#mine, MINE);
  }
}
