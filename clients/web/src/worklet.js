// The sound card's side of a call: it cuts the microphone into 20 ms blocks, and mixes the others' for the loudspeaker.
// It talks straight to the Worker, so that a busy page breaks no sound. Times here are Date.now()'s.

const RATE = 48000, BLOCK = 960;
// Sound this far behind its time is dropped. Less is made up by playing a little faster, or slower.
const MOST_LATE_MS = 80, MOST_SKEW = 0.02, SKEW_PER_MS = 0.0005;

// One party's sound, as blocks of {samples, due}.
class Voice {
  blocks = [];
  #at = 0; // in the first block, in samples and their fractions
  #last = 0;
  #playing = false;
  #late = 0;

  addTo(out, now) {
    const blocks = this.blocks, late = () => now - blocks[0].due - this.#at / RATE * 1000;
    while (blocks.length && (late() > MOST_LATE_MS || late() > blocks[0].latest - blocks[0].due)) blocks.shift(), this.#at = 0;
    if (blocks.length) {
      this.#playing = late() > (this.#playing ? -MOST_LATE_MS : 0);
      this.#late += (late() - this.#late) / 50; // the card asks for sound in bursts
    }
    const step = RATE / sampleRate * (1 + Math.max(-MOST_SKEW, Math.min(this.#late * SKEW_PER_MS, MOST_SKEW)));
    for (let i = 0; i < out.length; i++) {
      this.#playing &&= blocks.length > 0;
      if (this.#playing) {
        const {samples} = blocks[0], whole = Math.floor(this.#at), next = samples[whole + 1] ?? blocks[1]?.samples[0] ?? samples[whole];
        this.#last = samples[whole] + (next - samples[whole]) * (this.#at - whole);
        if ((this.#at += step) >= samples.length) this.#at -= blocks.shift().samples.length;
      } else {
        this.#last *= 0.99; // fading, where stopping would click
      }
      out[i] += this.#last;
    }
  }
}

registerProcessor('harborline', class extends AudioWorkletProcessor {
  #voices = new Map();
  #worker;
  #block = new Float32Array(BLOCK);
  #filled = 0;
  #at = 0;
  #before = 0;

  constructor() {
    super();
    this.port.onmessage = ({ports: [worker]}) => {
      this.#worker = worker;
      worker.onmessage = ({data}) => {
        if (!data.samples) return this.#voices.delete(data.from);
        if (!this.#voices.has(data.from)) this.#voices.set(data.from, new Voice());
        this.#voices.get(data.from).blocks.push(data);
      };
    };
  }

  process([[heard]], [[out]]) {
    const now = Date.now();
    for (const voice of this.#voices.values()) voice.addTo(out, now);
    for (let i = 0; this.#worker && i < out.length; i++) this.#hear(heard?.[i] ?? 0, now);
    return true;
  }

  // Takes a sample at the card's rate, and makes those at Opus's that lie before it.
  #hear(sample, now) {
    for (; this.#at < 1; this.#at += sampleRate / RATE) {
      this.#block[this.#filled++] = this.#before + (sample - this.#before) * this.#at;
      if (this.#filled == BLOCK) {
        this.#worker.postMessage({samples: this.#block, at: now});
        this.#filled = 0;
      }
    }
    this.#at -= 1;
    this.#before = sample;
  }
});
