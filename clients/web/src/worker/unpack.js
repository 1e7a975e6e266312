// Makes the WebAssembly module again from the streams that ../../strip/pack.go sorted its code into.

const BLOCK = 0x02, IF = 0x04, END = 0x0b, BR = 0x0c, BR_IF = 0x0d, BR_TABLE = 0x0e;
const I32_CONST = 0x41, I64_CONST = 0x42, F32_CONST = 0x43, F64_CONST = 0x44, RETURN_ADDRESS = 0xff;
const FIRST_FUNCTION = 0x1000, PREAMBLE = 8;
// How many numbers follow any other opcode.
const OPERANDS = Object.assign(new Uint8Array(256).fill(1, BLOCK, IF + 1).fill(1, 0x20, I64_CONST + 1).fill(2, 0x28, 0x3f), {0x10: 1, 0x11: 2, 0xfc: 1});

class Stream {
  /** @param {Uint8Array<ArrayBuffer>} bytes */
  constructor(bytes, at = 0) {
    this.bytes = bytes;
    this.at = at;
  }

  byte() {
    if (this.at >= this.bytes.length) throw new Error('it is cut short');
    return this.bytes[this.at++];
  }

  number() {
    let value = 0;
    for (let shift = 0, byte = 0x80; byte >= 0x80; shift += 7) value |= ((byte = this.byte()) & 0x7f) << shift;
    return value;
  }

  /** @param {number} length */
  take(length) {
    if (this.at + length > this.bytes.length) throw new Error('it is cut short');
    return this.bytes.subarray(this.at, this.at += length);
  }

  /**
   * Writes a number, and returns it. The last byte of a signed one is under 0x40.
   * @param {number} value
   */
  put(value, lastUnder = 0x80) {
    let rest = value;
    for (; rest >= lastUnder; rest >>>= 7) this.bytes[this.at++] = rest | 0x80;
    this.bytes[this.at++] = rest;
    return value;
  }

  /** @type {(from: Stream, numbers: number) => void} */
  copy(from, numbers) {
    while (numbers > 0) if ((this.bytes[this.at++] = from.byte()) < 0x80) numbers--;
  }
}

/** @type {(out: Stream, index: number, streams: Stream[]) => void} */
function unpackFunction(out, index, [ops, constants, labels, tables]) {
  const end = out.put(tables.number()) + out.at;
  out.copy(ops, 2 * out.put(ops.number())); // its locals
  for (let depth = 0, address = (FIRST_FUNCTION + index) * 0x10000; out.at < end;) {
    const op = ops.byte();
    out.bytes[out.at++] = op == RETURN_ADDRESS ? I64_CONST : op;
    if (op >= BLOCK && op <= IF) depth++;
    if (op == END) depth--;
    else if (op == RETURN_ADDRESS) out.put(address += ops.number(), 0x40);
    else if (op == BR || op == BR_IF) out.put(depth - labels.number());
    else if (op == BR_TABLE) for (let count = out.put(tables.number()), label = 0; count >= 0; count--) out.put(label += tables.number());
    else if (op == I32_CONST) out.copy(constants, 1);
    else if (op == F32_CONST || op == F64_CONST) for (const byte of ops.take(op == F32_CONST ? 4 : 8)) out.bytes[out.at++] = byte;
    else out.copy(ops, OPERANDS[op]);
  }
}

/** @param {Uint8Array<ArrayBuffer>} start The first bytes of a packed module, which say how long it is. */
export function lengthOf(start) {
  const file = new Stream(start, PREAMBLE + 1);
  return start.length > PREAMBLE + 5 ? file.number() + file.at : NaN;
}

/** @param {Uint8Array<ArrayBuffer>} packed */
export function unpack(packed) {
  const file = new Stream(packed, PREAMBLE + 1);
  if (file.number() + file.at != packed.length) throw new Error('it is cut short, or is not of this release');
  file.byte(); // the section's empty name
  const out = new Stream(new Uint8Array(file.number())), functions = file.number();
  const [before, after, ...streams] = Array.from({length: 6}, () => new Stream(file.take(file.number())));
  out.take(before.bytes.length).set(before.bytes);
  for (let index = 0; index < functions; index++) unpackFunction(out, index, streams);
  out.bytes.set(after.bytes, out.at);
  return out.bytes;
}
