// Pictures from a video track, by whichever means this browser has.

// A camera in poor light gives more pictures than one in this time.
const STALLED_MS = 300;

/**
 * @typedef {(picture: VideoFrame) => void} Take
 * @typedef {{stop(): void, beat?(): void, poll?(): void}} Film
 */

/**
 * Gives each picture to take, which must close it, until it is stopped. If it has a beat, that must be called 30 times a second.
 * Its poll must be called now and then. Each picture comes with whether it is of a display.
 * @type {(track: MediaStreamTrack, take: (picture: VideoFrame, display: boolean) => void) => Film}
 */
export function film(track, take) {
  const display = !!track.getSettings().displaySurface;
  return ('MediaStreamTrackProcessor' in self ? fromProcessor : fromElement)(track, picture => take(picture, display));
}

/**
 * A screen that is still gives a picture only to a new reader. So a track that has been disabled, however briefly, gets one.
 * @type {(track: MediaStreamTrack, take: Take) => Film}
 */
function fromProcessor(track, take) {
  let missed = false;
  const start = () => read(track, picture => (missed ||= !track.enabled, take(picture)));
  let stop = start();
  return {
    stop: () => stop(),
    poll() {
      if (missed && track.enabled) {
        stop();
        stop = start();
      }
      missed = !track.enabled;
    },
  };
}

/** @type {(track: MediaStreamTrack, take: Take) => () => void} */
function read(track, take) {
  const reader = new MediaStreamTrackProcessor({track}).readable.getReader();
  let stopped = false;
  (async () => {
    let next;
    while (!(next = await reader.read()).done && !stopped) take(next.value);
    // Only now: to cancel a read can leak the picture that is on its way, and Chromium stops a camera that has two open.
    next.value?.close();
    reader.cancel();
  })();
  return () => stopped = true;
}

/**
 * A page hears of an element's new pictures only while its tab is in view, so the Worker says when to take one.
 * While it does hear, a source that has stopped is not passed off as live.
 * @type {typeof fromProcessor}
 */
function fromElement(track, take) {
  const element = Object.assign(document.createElement('video'), {muted: true, playsInline: true, srcObject: new MediaStream([track])});
  let fresh = true, stopped = false, newAt = 0, drawnAt = 0;
  const onPicture = () => (fresh = true, newAt = performance.now(), element.requestVideoFrameCallback(onPicture));
  const onDraw = () => (drawnAt = performance.now(), stopped || requestAnimationFrame(onDraw));
  if ('requestVideoFrameCallback' in HTMLVideoElement.prototype) element.requestVideoFrameCallback(() => (onPicture(), onDraw()));
  const stalled = () => drawnAt - newAt > STALLED_MS && performance.now() - drawnAt < STALLED_MS;
  return {
    beat() {
      if (element.paused) element.play().catch(() => {}); // an interruption pauses it too, and its last picture is not live
      if (element.paused || element.readyState < element.HAVE_CURRENT_DATA) return;
      if (fresh || !stalled()) take(new VideoFrame(element, {timestamp: 0}));
      fresh = !track.enabled;
    },
    stop: () => (stopped = true, Object.assign(element, {srcObject: null})),
  };
}
