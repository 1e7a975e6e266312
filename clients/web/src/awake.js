// A canvas does not keep the screen on, as a video element does.

/**
 * Keeps the screen on until the signal aborts. A browser lets go whenever the page is hidden.
 * @param {AbortSignal} signal
 */
export function stayAwake(signal) {
  /** @type {WakeLockSentinel | undefined} */
  let held;
  async function ask() {
    if (document.hidden || held?.released === false) return;
    held = await navigator.wakeLock?.request('screen').catch(() => undefined); // a battery saver may refuse
    if (signal.aborted) held?.release();
  }
  document.addEventListener('visibilitychange', ask, {signal});
  signal.addEventListener('abort', () => held?.release());
  ask();
}
