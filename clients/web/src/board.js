// A frozen picture that all parties draw on, by mouse, pen or touch. It uses only the API, and ../index.d.ts documents it.
import {MOST_MARK_POINTS, sameFrame} from './marks.js';
/** @import {Call, Line, Mark, Party, Still} from '../index.js' */

// Each line has a dark edge, so that it shows on any picture.
const MINE = '#ffe14d', THEIRS = '#ff4dc4', EDGE = '#000';
// As shares of the picture's longer side: a line's width, and the least step between its points.
const WIDTH = 0.007, STEP = 0.006;
// Lines stay sharp on a picture that has fewer pixels than this on its longer side.
const LEAST_SIDE = 1280;

export class Board extends EventTarget {
  canvas = document.createElement('canvas');
  /** @type {Still | null} */
  still = null;
  by = '';

  #call;
  /** @type {Line[]} */
  #mine = [];
  /** @type {Map<string, Mark>} */
  #theirs = new Map();
  /** The pointer that is drawing. @type {number | undefined} */
  #pointer;

  /** @param {Call} call */
  constructor(call) {
    super();
    this.#call = call;
    Object.assign(this.canvas.style, {objectFit: 'contain', touchAction: 'none', cursor: 'crosshair'});
    this.canvas.onpointerdown = event => this.#begin(event);
    this.canvas.onpointermove = event => this.#extend(event);
    this.canvas.onlostpointercapture = ({pointerId}) => pointerId == this.#pointer && (this.#pointer = undefined);
    call.addEventListener('mark', ({detail}) => this.#take(detail));
    call.addEventListener('state', () => this.close());
    call.addEventListener('roster', () => this.#isGone() && this.close());
  }

  /** @param {Pick<Party, 'freeze'>} source */
  async freeze(source) {
    const still = await source.freeze();
    if (!still) return;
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

  #isGone() {
    if (!this.still || this.still.party == this.#call.party) return false;
    const party = this.#call.parties.get(this.still.party), {track} = this.still;
    return !party || track != 'camera' && !party.tracks.has(track);
  }

  /** @param {Mark} mark */
  #take(mark) {
    const {from, still} = mark;
    if (still) this.#theirs.set(from, mark);
    else this.#theirs.delete(from);
    if (!still && from == this.by) this.close();
    else if (still?.picture && !sameFrame(still, this.still)) this.#show(still, from);
    else this.#draw();
  }

  /** @type {(still: Still | null, by: string) => void} */
  #show(still, by) {
    if (this.still) this.#call.point(null);
    Object.assign(this, {still, by});
    this.#mine = [];
    this.#pointer = undefined;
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
    if (this.#mine.flat().length > MOST_MARK_POINTS) this.#makeRoom();
    this.#call.point(this.still, this.#mine);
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
