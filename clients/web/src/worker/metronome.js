// Beats 30 times a second. A hidden tab's own timers beat once.
const BEAT_MS = 1000 / 30;

/** @type {number | undefined} */
let timer;

/** @param {(() => void) | null} beat What to call from now on, if anything. */
export function metronome(beat) {
  clearTimeout(timer);
  if (!beat) return;
  beat();
  timer = setTimeout(metronome, BEAT_MS * 1.25 - (performance.now() + BEAT_MS / 4) % BEAT_MS, beat);
}
