// @ts-nocheck
// A party's records, as docs/testing-formats.md describes them, so that a call in a browser can be judged like any other.
import {now} from './endpoint.js';

const CRC = Uint32Array.from({length: 256}, (_, n) => Array.from({length: 8}).reduce(c => c >>> 1 ^ (c & 1 && 0xedb88320), n));

function sum(bytes) {
  let crc = -1;
  for (let i = 0; i < bytes.length; i++) crc = crc >>> 8 ^ CRC[(crc ^ bytes[i]) & 255];
  return (~crc >>> 0).toString(16).padStart(8, '0');
}

const micros = ms => Math.round(ms * 1000);

export class Record {
  #lines = [];
  #page;

  constructor(endpoint, page) {
    this.#page = page;
    const note = (name, ev, fields) => endpoint.on(name, e => this.write(now(), ev, fields(e)));
    endpoint.on('Lost', e => {
      const from = e.Track ? `${e.From}/${e.Track}` : e.From, kind = ['audio', 'video'][e.Kind], t = now();
      for (let i = 0; i < e.Frames; i++) this.write(t, 'lost', {from, kind, frame: e.Frame + i, why: e.Why});
    });
    note('Decision', 'decision', e => ({to: e.To, video_kbps: e.VideoKbps, fec_ratio: e.RepairRatio, path: e.Path, network: e.Network, why: e.Why}));
    note('Forecast', 'forecast', e => ({
      to: e.To, path: e.Path, network: e.Network, horizon_ms: Math.round(e.Horizon / 1e6),
      kbps: e.Kbps, kbps_p05: e.KbpsP05, loss_pct: e.LossPct, delay_ms: e.Delay / 1e6, age_ms: e.Age / 1e6,
    }));
    note('Path', 'path', e => ({state: e.State, path: e.Path, network: e.Network}));
    note('Refused', 'refused', e => ({relay: e.Relay, retry_after_ms: Math.ceil(e.RetryAfter / 1e6)}));
    note('Ledger', 'ledger', e => e);
    setInterval(() => this.flush(), 500);
  }

  write(ms, ev, fields) {
    this.#lines.push(JSON.stringify({t_us: micros(ms), ev, ...fields}) + '\n');
  }

  flush() {
    if (this.#lines.length) this.#page.postMessage({do: 'records', text: this.#lines.splice(0).join('')});
  }

  video({number: frame, captured, encodings}, codec) {
    if (!encodings.length) this.write(captured, 'capture', {kind: 'video', frame, bytes: 0, sum: sum([])});
    for (const {layer, key, ref, data, kbps} of encodings) {
      const made = {codec, ordered_kbps: Math.round(kbps), encoded_us: micros(now())};
      this.write(captured, 'capture', {kind: 'video', frame, layer, key, ref: key ? undefined : ref, bytes: data.length, sum: sum(data), ...made});
    }
  }

  audio(frame, captured, data) {
    this.write(captured, 'capture', {kind: 'audio', frame, bytes: data.length, sum: sum(data), encoded_us: micros(now())});
  }

  /** @param {import('./frame.js').Frame} frame */
  played({from, kind, number: frame, layer, data, path, played, at, waited, decoded, begun}) {
    const stages = played && {whole_us: micros(at - waited), decoded_us: micros(decoded), begun_us: begun && micros(begun)};
    this.write(at, played ? 'play' : 'decode', {from: from.replace(' ', '/'), kind, frame, layer, bytes: data.length, sum: sum(data), path, ...stages});
  }

  /** A picture that was handed over has been decoded, lined up with its sound, and drawn. */
  painted(at, {from, number: frame}, {width, height}) {
    this.write(at, 'paint', {from: from.replace(' ', '/'), frame, width, height});
  }
}
