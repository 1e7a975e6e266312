// @ts-nocheck
// How large a picture a frame asks its decoder for. A few bytes can ask for gigabytes, so this is read before decoding.
import {codecOf} from './codecs.js';

// In macroblocks of 16 by 16: H.264's level 4.2, which holds 1920 by 1080 either way up. Its longest side is the level's too.
const MOST_BLOCKS = 8704, LONGEST_SIDE = 263;
const modest = (wide, high) => wide * high <= MOST_BLOCKS && Math.max(wide, high) <= LONGEST_SIDE;

/** Whether a decoder may be given a frame. Any frame can change the size, whatever its sender said of it. */
export const fits = (codec, data) => codec == 'vp8' ? vp8Fits(data) : codec != 'h264' || h264Fits(data);

// RFC 6386, section 9.1.
function vp8Fits(data) {
  const blocks = at => Math.ceil(((data[at] | data[at + 1] << 8) & 0x3fff) / 16);
  return (data[0] & 1) == 1 || modest(blocks(6), blocks(8));
}

const SEQUENCE_PARAMETERS = 7, SUBSET_PARAMETERS = 15;

function h264Fits(data) {
  if (codecOf(data) != 'h264') return false; // it might be read as units that have lengths
  for (let i = 1; (i = data.indexOf(1, i + 1)) > 0;) {
    const unit = data[i - 1] == 0 && data[i - 2] == 0 && data[i + 1] & 0x1f;
    if (unit == SUBSET_PARAMETERS || unit == SEQUENCE_PARAMETERS && !sequenceFits(data.subarray(i + 2))) return false;
  }
  return true;
}

// Decoders differ on which other profiles have the fields that High added, and so on where the size is.
const BASELINE = 66, MAIN = 77, HIGH = 100;

// H.264, section 7.3.2.1.1. It takes 8 bits and 4:2:0 only, as the others need up to four times the memory.
function sequenceFits(data) {
  const {bits, number, sound} = reader(data), profile = bits(8);
  bits(16), number();
  if (profile == HIGH) {
    if (number() != 1 || number() != 0 || number() != 0) return false;
    bits(1);
    for (let list = 0, lists = 8 * bits(1); list < lists; list++) {
      for (let left = bits(1) * (list < 6 ? 16 : 64), scale = 8; left > 0 && scale != 0; left--) {
        const code = number();
        if (code > 256) return false;
        scale = (scale + (code & 1 ? (code + 1) / 2 : -code / 2)) & 255;
      }
    }
  } else if (profile != BASELINE && profile != MAIN) {
    return false;
  }
  number();
  const order = number();
  if (order == 0) number();
  if (order == 1) {
    bits(1), number(), number();
    for (let left = number(); left > 0 && sound(); left--) number();
  }
  number(), bits(1);
  const wide = number() + 1, high = (number() + 1) * (2 - bits(1));
  return order <= 2 && sound() && modest(wide, high);
}

// Reads a unit's bits and Exp-Golomb numbers, and is sound until it meets the unit's end or nonsense. Two zero bytes are
// either: no real stream has them before its size, and a decoder may try both with and without the byte that then hides a start code.
function reader(data) {
  let at = 0, byte = 1, left = 0, sound = true;
  function bit() {
    if (left == 0) {
      sound &&= at < data.length && (data[at] > 0 || byte > 0);
      byte = data[at++];
      left = 8;
    }
    return byte >> --left & 1;
  }
  function bits(count) {
    let value = 0;
    while (count-- > 0) value = 2 * value + bit();
    return value;
  }
  function number() {
    let length = 0;
    while (sound && !bit()) sound &&= ++length <= 15; // decoders read longer ones differently, and no real stream has any
    return 2 ** length - 1 + bits(length);
  }
  return {bits, number, sound: () => sound};
}
