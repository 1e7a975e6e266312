// @ts-nocheck
// Pictures from a video track, by whichever means this browser has.

/** Gives each picture to take, which must close it, until the function that it returns is called. */
export function film(track, take) {
  return self.MediaStreamTrackProcessor ? fromProcessor(track, take) : fromElement(track, take);
}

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
  return () => stopped = true;
}

// A page hears of an element's new pictures only while its tab is in view, so a Worker says when to take one.
function fromElement(track, take) {
  const element = Object.assign(document.createElement('video'), {muted: true, playsInline: true, srcObject: new MediaStream([track])});
  element.play().catch(() => {});
  const poke = new Worker(new URL('worker/metronome.js', import.meta.url));
  poke.onmessage = () => element.readyState >= element.HAVE_CURRENT_DATA && take(new VideoFrame(element, {timestamp: 0}));
  return () => {
    poke.terminate();
    element.srcObject = null;
  };
}
