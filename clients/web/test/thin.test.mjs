// The microphone's bitrate on a link that is too thin for a picture.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {Audio} from '../src/worker/audio/encode.js';

test('the microphone keeps to what the endpoint orders, and goes back when that ends', () => {
  Object.assign(globalThis, {AudioData: class {
    close() {}
  }, AudioEncoder: class {
    constructor({output}) { this.output = output; }
    configure({bitrate}) { Object.assign(this, {state: 'configured', bitrate}); }
    close() { this.state = 'closed'; }
    encode() { this.output({byteLength: this.bitrate / 400, copyTo() {}}); }
  }});
  const orders = [0, 12, 12, 32, 0, 0], sizes = [];
  const audio = Object.assign(new Audio({call: (_, data) => orders[sizes.push(data.length) - 1]}), {muted: false});
  orders.forEach((_, tick) => audio.take(new Float32Array(960), 20 * tick, tick >= 4));
  assert.deepEqual(sizes, [80, 80, 30, 30, 80, 160]);
});
