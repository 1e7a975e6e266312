// H.264's sequence parameter sets: section 7.3.2.1.1, and E.1.1 for the VUI at their end.

export const SEQUENCE_PARAMETERS = 7;
// Decoders differ on which other profiles have the fields that High added, and so on where the size is.
const BASELINE = 66, MAIN = 77, HIGH = 100;
// No real set comes near this.
const LONGEST = 512;

/**
 * Yields the type of each unit in an Annex B frame, and where its body begins.
 * @param {Uint8Array} data
 */
export function* units(data) {
  for (let i = 1; (i = data.indexOf(1, i + 1)) > 0;) {
    if (data[i - 1] == 0 && data[i - 2] == 0) yield {type: data[i + 1] & 0x1f, at: i + 2};
  }
}

/** Reads bits and Exp-Golomb numbers, and is sound until it meets the end or nonsense. */
export class Reader {
  sound = true;
  /** In bits. */
  at = 0;
  #data;

  /** @param {Uint8Array | number[]} data */
  constructor(data) {
    this.#data = data;
  }

  bits(count = 1) {
    let value = 0;
    for (; count > 0; count--, this.at++) value = 2 * value + (this.#data[this.at >> 3] >> 7 - this.at % 8 & 1);
    this.sound &&= this.at <= 8 * this.#data.length;
    return value;
  }

  /** Decoders read long numbers differently, and no real stream has any before its size. */
  number(longest = 15) {
    let length = 0;
    while (this.sound && !this.bits()) this.sound &&= ++length <= longest;
    return 2 ** length - 1 + this.bits(length);
  }

  /** @param {number} count */
  skipNumbers(count) {
    for (; count > 0 && this.sound; count--) this.number();
  }
}

/**
 * Reads as far as the picture's size, in macroblocks. It takes 8 bits and 4:2:0 only, as the others need up to four times the memory.
 * @param {Reader} r
 */
export function readSize(r) {
  const profile = r.bits(8);
  r.bits(16), r.number();
  if (profile == HIGH ? !readHigh(r) : profile != BASELINE && profile != MAIN) return null;
  r.number();
  const order = r.number();
  if (order == 0) r.number();
  if (order == 1) r.bits(), r.skipNumbers(2), r.skipNumbers(r.number());
  const references = r.number();
  r.bits();
  const wide = r.number() + 1, rows = r.number() + 1, fields = !r.bits();
  return order <= 2 && r.sound ? {wide, high: fields ? 2 * rows : rows, fields, references} : null;
}

/** @param {Reader} r */
function readHigh(r) {
  if (r.number() != 1 || r.number() != 0 || r.number() != 0) return false;
  r.bits();
  for (let list = 0, lists = 8 * r.bits(); list < lists; list++) {
    for (let left = r.bits() * (list < 6 ? 16 : 64), scale = 8; left > 0 && scale != 0; left--) {
      const code = r.number();
      if (code > 256) return false;
      scale = (scale + (code & 1 ? (code + 1) / 2 : -code / 2)) & 255;
    }
  }
  return true;
}

/**
 * Reads a VUI up to its bitstream_restriction_flag.
 * @param {Reader} r
 */
function readUsability(r) {
  if (r.bits() && r.bits(8) == 255) r.bits(32); // the aspect ratio
  if (r.bits()) r.bits(); // overscan
  if (r.bits() && r.bits(5) & 1) r.bits(24); // the signal's type, and its colours
  if (r.bits()) r.skipNumbers(2); // where chroma lies
  if (r.bits()) r.bits(65); // timing
  const buffers = [0, 1].filter(() => {
    if (!r.bits()) return false;
    const count = r.number() + 1;
    r.bits(8);
    for (let i = 0; i < count && r.sound; i++) r.number(31), r.number(31), r.bits();
    r.bits(20);
    return true;
  });
  r.bits(buffers.length ? 2 : 1);
}

/** @param {number} n */
const golomb = n => (n + 1).toString(2).padStart(2 * (n + 1).toString(2).length - 1, '0');

/**
 * Returns a key frame whose parameters say that no picture is reordered. Unless they do, a hardware decoder holds up to 16 back.
 * One that already says how many are, or cannot be read, is returned as it is.
 * @param {Uint8Array<ArrayBuffer>} frame
 */
export function unbuffered(frame) {
  let start = 0, end = frame.length;
  for (const {type, at} of units(frame)) {
    if (start) {
      end = at - 4;
      break;
    }
    if (type == SEQUENCE_PARAMETERS) start = at;
  }
  if (!start || end - start > LONGEST) return frame;
  const escaped = frame.subarray(start, end), body = [...escaped].filter((byte, i) => byte != 3 || escaped[i - 1] !== 0 || escaped[i - 2] !== 0);
  const bits = restricted(body);
  if (!bits) return frame;
  const unit = [];
  for (let i = 0; i < bits.length; i += 8) {
    const byte = parseInt(bits.slice(i, i + 8).padEnd(8, '0'), 2);
    if (byte <= 3 && unit.at(-1) === 0 && unit.at(-2) === 0) unit.push(3);
    unit.push(byte);
  }
  const made = new Uint8Array(start + unit.length + frame.length - end);
  made.set(frame.subarray(0, start));
  made.set(unit, start);
  made.set(frame.subarray(end), start + unit.length);
  return made;
}

/**
 * Returns a set's bits with a restriction added, or null.
 * @param {number[]} body
 */
function restricted(body) {
  const r = new Reader(body), size = readSize(r);
  if (!size) return null;
  r.bits(size.fields ? 2 : 1);
  if (r.bits()) r.skipNumbers(4); // cropping
  const hasUsability = r.bits();
  if (hasUsability) readUsability(r);
  if (hasUsability && r.bits() || !r.sound) return null;
  const kept = body.map(byte => byte.toString(2).padStart(8, '0')).join('').slice(0, r.at - 1);
  // The limits on vectors and sizes are those that hold when none is given.
  const restriction = `11${[2, 1, 15, 15, 0, size.references].map(golomb).join('')}`;
  return `${kept}${hasUsability ? '' : '100000000'}${restriction}1`;
}
