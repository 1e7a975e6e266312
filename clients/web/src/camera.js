// Pictures from a video track, by whichever means this browser has.

/**
 * @typedef {(picture: VideoFrame) => void} Take
 * @typedef {{stop(): void, beat?(): void}} Film
 */

/**
 * Gives each picture to take, which must close it, until it is stopped. If it has a beat, that must be called 30 times a second.
 * @type {(track: MediaStreamTrack, take: Take) => Film}
 */
export const film = (track, take) => 'MediaStreamTrackProcessor' in self ? fromProcessor(track, take) : fromElement(track, take);

/** @type {typeof film} */
function fromProcessor(track, take) {
  const reader = new MediaStreamTrackProcessor({track}).readable.getReader();
  let stopped = false;
  (async () => {
    let next;
    while (!(next = await reader.read()).done && !stopped) take(next.value);
    // Only now: to cancel a read can leak the picture that is on its way, and Chromium stops a camera that has two open.
    next.value?.close();
    reader.cancel();
  })();
  return {stop: () => stopped = true};
}

/**
 * A page hears of an element's new pictures only while its tab is in view, so the Worker says when to take one.
 * @type {typeof film}
 */
function fromElement(track, take) {
  const element = Object.assign(document.createElement('video'), {muted: true, playsInline: true, srcObject: new MediaStream([track])});
  return {
    beat() {
      if (element.paused) element.play().catch(() => {}); // an interruption pauses it too, and its last picture is not live
      else if (element.readyState >= element.HAVE_CURRENT_DATA) take(new VideoFrame(element, {timestamp: 0}));
    },
    stop: () => Object.assign(element, {srcObject: null}),
  };
}
