// AV1's units, in the low-overhead format: sections 5.2 to 5.5 of its specification.
import {Reader} from './sps.js';

export const SEQUENCE_HEADER = 1, TEMPORAL_DELIMITER = 2, FRAME = 6;
const HAS_SIZE = 2;

/**
 * Cuts a unit of that type off the front, or returns null. It must have a size, and belong to no layer.
 * @type {(data: Uint8Array, type: number) => {body: Uint8Array, rest: Uint8Array} | null}
 */
export function cut(data, type) {
  if (data[0] != (type << 3 | HAS_SIZE)) return null;
  for (let at = 1, size = 0; at <= 4; at++) {
    size |= (data[at] & 0x7f) << 7 * (at - 1);
    const end = at + 1 + size;
    if (data[at] < 0x80) return end <= data.length ? {body: data.subarray(at + 1, end), rest: data.subarray(end)} : null;
  }
  return null;
}

/**
 * The largest picture that a sequence's frames can ask for, in macroblocks. A frame may state its own size, and a decoder
 * need not hold that to the header's maximum, so what counts is how many bits the size has.
 * It takes only what a call needs: 8 bits, 4:2:0, one operating point and no timing.
 * @param {Uint8Array} sequenceHeader
 */
export function largest(sequenceHeader) {
  const r = new Reader(sequenceHeader);
  if (r.bits(24)) return null; // the profile, still pictures, timing, display delay, and the operating points
  if (r.bits(5) > 7) r.bits(); // the level, and its tier
  const widthBits = r.bits(4) + 1, heightBits = r.bits(4) + 1;
  r.bits(widthBits + heightBits);
  if (r.bits()) r.bits(7); // frame ids
  r.bits(7); // coding tools
  const orderHints = r.bits();
  if (orderHints) r.bits(2);
  const screenTools = r.bits() || r.bits();
  if (screenTools && !r.bits()) r.bits();
  r.bits(orderHints ? 6 : 3);
  const deep = r.bits();
  return r.sound && !deep ? {wide: 2 ** widthBits / 16, high: 2 ** heightBits / 16} : null;
}
