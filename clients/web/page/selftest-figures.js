// What the self-test makes of its two parties' records, which docs/testing-formats.md describes.

/** @typedef {{t_us: number, ev: string, kind?: string, frame?: number, codec?: string, height?: number, begun_us?: number}} Line */

// Speech is hard to follow with more lost than this. A picture jerks under so many a second, and a label cannot be read under so many lines.
const LEAST_SOUND_PERCENT = 95, LEAST_FPS = 20, LEAST_LINES = 360;

/** @param {number[]} values */
const median = values => Math.round(values.toSorted((a, b) => a - b)[values.length >> 1] ?? NaN);

/**
 * What became of the frames that were captured between two times, in microseconds.
 * @type {(sent: Line[], got: Line[], from: number, to: number) => Record<'lines' | 'fps' | 'pictureMs' | 'soundPercent' | 'soundMs', number> & {codec: string}}
 */
export function measure(sent, got, from, to) {
  /** @type {(kind: string, ends: Line[]) => (Line & {ms: number})[]} */
  const follow = (kind, ends) => {
    const captured = new Map(sent.filter(line => line.ev == 'capture' && line.kind == kind && line.t_us >= from && line.t_us < to).map(line => [line.frame, line.t_us]));
    return ends.map(line => ({...line, ms: ((line.begun_us ?? line.t_us) - (captured.get(line.frame) ?? NaN)) / 1000})).filter(({ms}) => !isNaN(ms));
  };
  const pictures = follow('video', got.filter(({ev}) => ev == 'paint')), sounds = follow('audio', got.filter(({ev, kind}) => ev == 'play' && kind == 'audio'));
  const seconds = (to - from) / 1e6;
  return {
    codec: sent.findLast(({codec}) => codec)?.codec ?? 'no codec', lines: median(pictures.map(({height = 0}) => height)) || 0,
    fps: Math.round(pictures.length / seconds), pictureMs: median(pictures.map(({ms}) => ms)),
    soundPercent: Math.min(Math.round(100 * sounds.length / (50 * seconds)), 100), soundMs: median(sounds.map(({ms}) => ms)),
  };
}

/** @param {ReturnType<typeof measure>} figures */
export function verdictOn({soundPercent, fps, lines}) {
  if (soundPercent < LEAST_SOUND_PERCENT) return soundPercent ? 'Poorly: the sound breaks up.' : 'No: no sound came through.';
  if (!fps) return 'Yes, but with sound only.';
  return fps < LEAST_FPS || lines < LEAST_LINES ? 'Yes, with a small or jerky picture.' : 'Yes.';
}
