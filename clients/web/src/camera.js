// Pictures from a video track, by whichever means this browser has.

// A camera in poor light gives more pictures than one in this time.
const STALLED_MS = 300;

/**
 * @typedef {(picture: VideoFrame) => void} Take
 * @typedef {{stop(): void, beat?(): void, poll?(): void}} Film
 */

/** @param {MediaStreamTrack} track */
function isCamera(track) {
  const {displaySurface, groupId} = track.getSettings();
  return !displaySurface && !!groupId;
}

/**
 * Gives each picture to take, which must close it, until it is stopped. If it has a beat, that must be called 30 times a second.
 * Its poll must be called now and then. Each picture comes with whether it was drawn, as on a display or a canvas, and not filmed.
 * @type {(track: MediaStreamTrack, take: (picture: VideoFrame, drawn: boolean) => void) => Film}
 */
export function film(track, take) {
  const filmed = isCamera(track), drawn = () => !filmed || ['detail', 'text'].includes(track.contentHint);
  return ('MediaStreamTrackProcessor' in self ? fromProcessor : fromElement)(track, picture => take(picture, drawn()));
}

/** Says whether the last camera ended by itself while it was being sent. A track that its owner stops has no such event, and a screen or a clip is meant to end. */
export class Failure {
  happened = false;
  /** @type {MediaStreamTrack | null | undefined} */
  #track;
  #ended = () => this.happened = !!this.#track?.enabled;

  /** @type {(track: MediaStreamTrack | null | undefined, screen: boolean) => void} */
  watch(track, screen) {
    if (!track && this.#track?.readyState == 'ended') return; // its owner may have had the event first
    this.#track?.removeEventListener('ended', this.#ended);
    this.happened = false;
    this.#track = track && !screen && isCamera(track) ? track : null;
    this.#track?.addEventListener('ended', this.#ended);
  }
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
 * A source that has stopped is not passed off as live. Out of view only its pixels show that, and a display's are too many to read.
 * @type {typeof fromProcessor}
 */
function fromElement(track, take) {
  const element = Object.assign(document.createElement('video'), {muted: true, playsInline: true, srcObject: new MediaStream([track])});
  let fresh = true, disabled = false, stopped = false, newAt = 0, drawnAt = 0;
  const onPicture = () => (fresh = true, newAt = performance.now(), element.requestVideoFrameCallback(onPicture));
  const onDraw = () => (drawnAt = performance.now(), stopped || requestAnimationFrame(onDraw));
  if ('requestVideoFrameCallback' in HTMLVideoElement.prototype) element.requestVideoFrameCallback(() => (onPicture(), onDraw()));
  const unchanged = track.getSettings().displaySurface ? () => false : watchPixels(element);
  const stalled = () => performance.now() - drawnAt < STALLED_MS ? drawnAt - newAt > STALLED_MS : unchanged();
  return {
    beat() {
      if (disabled && track.enabled) element.srcObject = new MediaStream([track]); // or a source that is still would stay black
      disabled = !track.enabled;
      if (element.paused) element.play().catch(() => {}); // an interruption pauses it too, and its last picture is not live
      if (element.paused || element.readyState < element.HAVE_CURRENT_DATA) return;
      if (fresh || !stalled()) take(new VideoFrame(element, {timestamp: 0}));
      fresh = !track.enabled;
    },
    stop: () => (stopped = true, Object.assign(element, {srcObject: null})),
  };
}

/**
 * Returns a function that says whether an element's last two samples were alike in every pixel.
 * @param {HTMLVideoElement} element
 */
function watchPixels(element) {
  let last = new Uint32Array(), sampledAt = -Infinity, alike = false;
  return () => {
    if (performance.now() - sampledAt < STALLED_MS || !element.videoWidth) return alike;
    const {videoWidth: width, videoHeight: height} = element;
    const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(width, height).getContext('2d', {willReadFrequently: true}));
    pen.drawImage(element, 0, 0);
    const pixels = new Uint32Array(pen.getImageData(0, 0, width, height).data.buffer);
    const wasAlike = alike; // the picture that stays must be sent, since another may have been between the samples
    alike = pixels.every((pixel, i) => pixel == last[i]);
    [last, sampledAt] = [pixels, performance.now()];
    return alike && wasAlike;
  };
}
