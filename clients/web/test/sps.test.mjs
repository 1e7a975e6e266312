// Each pair is x264's parameters with their restriction taken out, and what FFmpeg's trace_headers read as the same with one put back.
import assert from 'node:assert/strict';
import {test} from 'node:test';
import {unbuffered} from '../src/worker/video/sps.js';

const frame = parameters => new Uint8Array(Buffer.from(`0000000167${parameters}00000168cb83cb20`, 'hex'));

for (const [name, lacking, whole] of [
  ['timing', '42c01ed900a02ff970110000030001000003003204', '42c01ed900a02ff97011000003000100000300320da0804248'],
  ['an aspect ratio and colours', '64001eacb201405ff2ffe000e000ad404080adc0000003004000000c81', '64001eacb201405ff2ffe000e000ad404080adc0000003004000000c8368201092'],
  ['a buffer model', '64001eacb201405ff2e02200000300020000030064c94001e848003d094d860040', '64001eacb201405ff2e02200000300020000030064c94001e848003d094d8600da08042480'],
  ['fields', '4d401ef20140c7e7c044000003000400000300c850', '4d401ef20140c7e7c044000003000400000300c87682010920'],
]) {
  test(`a restriction is added once to parameters with ${name}, and none to those that are cut short`, () => {
    assert.deepEqual(unbuffered(frame(lacking)), frame(whole));
    for (const kept of [whole, lacking.slice(0, 24)]) assert.deepEqual(unbuffered(frame(kept)), frame(kept));
  });
}
