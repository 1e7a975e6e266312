// How large a picture a frame asks its decoder for. A few bytes can ask for gigabytes, so this is read before decoding.
import {cut, FRAME, largest, SEQUENCE_HEADER, TEMPORAL_DELIMITER} from './av1.js';
import {Reader, readSize, SEQUENCE_PARAMETERS, units} from './sps.js';
/** @import {Codec} from './codecs.js' */

// In macroblocks of 16 by 16: H.264's level 4.2, which holds 1920 by 1080 either way up. Its longest side is the level's too.
const MOST_BLOCKS = 8704, LONGEST_SIDE = 263;
/** @type {(wide: number, high: number) => boolean} */
const modest = (wide, high) => wide * high <= MOST_BLOCKS && Math.max(wide, high) <= LONGEST_SIDE;

/**
 * Frames are as their encoder made them, whoever sent them, so a key frame's first bytes say which that was.
 * @type {(data: Uint8Array) => Codec | undefined}
 */
export function codecOf(data) {
  /** @type {(at: number, ...bytes: number[]) => boolean} */
  const has = (at, ...bytes) => bytes.every((byte, i) => data[at + i] == byte);
  if (has(0, 0, 0, 1) || has(0, 0, 0, 0, 1)) return 'h264';
  if (has(3, 0x9d, 0x01, 0x2a)) return 'vp8';
  if (cut(data, TEMPORAL_DELIMITER)) return 'av1';
}

/**
 * Whether a decoder may be given a frame. Any frame can change the size, whatever its sender said of it.
 * @type {(codec: Codec, data: Uint8Array) => boolean}
 */
export const fits = (codec, data) => ({av1: av1Fits, h264: h264Fits, vp8: vp8Fits})[codec](data);

/**
 * It must be a delimiter, perhaps a sequence header, and one picture: a few bytes more for each would make thousands.
 * @param {Uint8Array} data
 */
function av1Fits(data) {
  const delimiter = cut(data, TEMPORAL_DELIMITER);
  if (!delimiter || delimiter.body.length) return false;
  const sequence = cut(delimiter.rest, SEQUENCE_HEADER);
  if (sequence) {
    const size = largest(sequence.body);
    if (!size || !modest(size.wide, size.high)) return false;
  }
  return cut((sequence ?? delimiter).rest, FRAME)?.rest.length === 0;
}

/**
 * RFC 6386, section 9.1.
 * @param {Uint8Array} data
 */
function vp8Fits(data) {
  const blocks = (/** @type {number} */ at) => Math.ceil(((data[at] | data[at + 1] << 8) & 0x3fff) / 16);
  return (data[0] & 1) == 1 || modest(blocks(6), blocks(8));
}

const SUBSET_PARAMETERS = 15;

/** @param {Uint8Array} data */
function h264Fits(data) {
  if (codecOf(data) != 'h264') return false; // it might be read as units that have lengths
  for (const {type, at} of units(data)) {
    if (type == SUBSET_PARAMETERS || type == SEQUENCE_PARAMETERS && !sequenceFits(data.subarray(at))) return false;
  }
  return true;
}

/**
 * No real stream has two zero bytes before its size, and a decoder may try both with and without the byte that then hides a start code.
 * @param {Uint8Array} data
 */
function sequenceFits(data) {
  const reader = new Reader(data), size = readSize(reader);
  if (!size || !modest(size.wide, size.high)) return false;
  return !data.subarray(0, Math.ceil(reader.at / 8)).some((byte, i) => byte == 0 && data[i - 1] === 0);
}
