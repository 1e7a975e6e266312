// @ts-nocheck
// Which codecs this browser really has. Asking is not enough: Firefox on Linux offers an H.264 that holds frames back for seconds.

/** In order of preference. H.264 obeys a new bitrate at once, where VP8 takes most of a second. */
export const CODECS = {h264: 'avc1.42e01f', vp8: 'vp8'};
/** @typedef {keyof typeof CODECS} Codec */
export const FPS = 30;
// Ample for a slow phone to start an encoder.
const TRIAL_MS = 1500;

export const acceleration = software => software ? 'prefer-software' : 'no-preference';

export const videoConfig = ({codec, software}, width, height, kbps) => ({
  codec: CODECS[codec], hardwareAcceleration: acceleration(software), width, height, framerate: FPS, bitrate: Math.round(kbps * 1000),
  latencyMode: 'realtime', bitrateMode: 'constant', avc: {format: 'annexb'},
});

/** Frames are as their encoder made them, whoever sent them, so a key frame's first bytes say which that was. */
export function codecOf(data) {
  if (data[0] == 0 && data[1] == 0 && (data[2] == 1 || data[2] == 0 && data[3] == 1)) return 'h264';
  if (data[3] == 0x9d && data[4] == 0x01 && data[5] == 0x2a) return 'vp8';
}

/**
 * Lists the encoders that will do, best first, as {codec, software, obeys}. One that obeys gives each frame back
 * without waiting for the next, and takes a new bitrate without a key frame. VP8 is listed in any case.
 */
export async function encoders() {
  const kinds = Object.keys(CODECS).flatMap(codec => [{codec, software: false}, {codec, software: true}]);
  const tried = await Promise.all(kinds.map(async kind => ({...kind, obeys: await obeys(kind)})));
  return tried.filter(({codec, obeys}) => obeys || codec == 'vp8');
}

async function obeys(kind) {
  const [width, height] = [640, 360];
  let answer;
  const encoder = new VideoEncoder({output: chunk => answer(chunk.type), error: () => answer()});
  const encode = (kbps, timestamp) => new Promise(resolve => {
    const picture = new VideoFrame(new Uint8Array(width * height * 1.5), {format: 'I420', codedWidth: width, codedHeight: height, timestamp});
    answer = resolve;
    try {
      encoder.configure(videoConfig(kind, width, height, kbps));
      encoder.encode(picture);
    } catch { // it has failed since the last picture
      resolve();
    }
    picture.close();
    setTimeout(resolve, TRIAL_MS);
  });
  const obeyed = await encode(1000, 0) == 'key' && await encode(500, 33333) == 'delta';
  if (encoder.state != 'closed') encoder.close();
  return obeyed;
}
