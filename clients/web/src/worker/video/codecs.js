// Which codecs this browser really has. Asking is not enough: Firefox on Linux offers an H.264 that holds frames back for seconds.
import {bytesOf} from '../frame.js';
import {VP8_COLOURS} from './colour.js';
import {fits} from './size.js';

/** In order of preference. AV1 keeps the most detail, and H.264 takes the least CPU. VP8 takes most of a second to obey a new bitrate. */
export const CODECS = {av1: 'av01.0.05M.08', h264: 'avc1.42e01f', vp8: 'vp8'};
export const FPS = 30;
// Ample for a slow phone to start an encoder.
const TRIAL_MS = 1500;

/**
 * @typedef {keyof typeof CODECS} Codec
 * @typedef {object} Kind A kind of encoder.
 * @property {Codec} codec
 * @property {boolean} software
 * @property {boolean} [obeys] It gives each frame back without waiting for the next, and takes a new bitrate or quantizer without a key frame.
 */

/** @type {(software: boolean) => HardwareAcceleration} */
const acceleration = software => software ? 'prefer-software' : 'no-preference';

/** @type {(codec: Codec, software: boolean) => VideoDecoderConfig} */
export const decoderConfig = (codec, software) => ({
  codec: CODECS[codec], optimizeForLatency: true, hardwareAcceleration: acceleration(software), ...codec == 'vp8' && {colorSpace: VP8_COLOURS},
});

/**
 * With no kbps, each frame must be given its quantizer.
 * @type {(kind: Kind, width: number, height: number, kbps?: number) => VideoEncoderConfig}
 */
export const encoderConfig = ({codec, software}, width, height, kbps) => ({
  codec: CODECS[codec], hardwareAcceleration: acceleration(software), width, height, framerate: FPS, latencyMode: 'realtime', avc: {format: 'annexb'},
  ...kbps ? {bitrateMode: 'constant', bitrate: Math.round(kbps * 1000)} : {bitrateMode: 'quantizer'},
});

/** @type {(keyFrame: boolean, quantizer?: number) => VideoEncoderEncodeOptions & {av1: object}} */
export const frameOptions = (keyFrame, quantizer) => ({keyFrame, av1: {quantizer}});

/** Lists the encoders that will do, best first. VP8 is listed in any case. */
export async function encoders() {
  /** No hardware's AV1 has been tried, and the quantizer's constants are libaom's. @type {Kind[]} */
  const kinds = [{codec: 'av1', software: true}, ...(/** @type {const} */ (['h264', 'vp8'])).flatMap(codec => [{codec, software: false}, {codec, software: true}])];
  const tried = await Promise.all(kinds.map(async kind => ({...kind, obeys: await obeys(kind)})));
  return tried.filter(({codec, obeys}) => obeys || codec == 'vp8');
}

/** Lists the codecs that the browser says it decodes. One that then fails is given up in the call. */
export async function decoders() {
  const all = /** @type {Codec[]} */ (Object.keys(CODECS));
  const answers = await Promise.all(all.map(codec => VideoDecoder.isConfigSupported(decoderConfig(codec, false)).catch(() => null)));
  return all.filter((_, i) => answers[i]?.supported);
}

/** @param {Kind} kind */
async function obeys(kind) {
  const [width, height] = [640, 360], pixels = new Uint8Array(width * height * 1.5);
  /** @type {(chunk?: EncodedVideoChunk) => void} */
  let answer;
  const encoder = new VideoEncoder({output: chunk => answer(chunk), error: () => answer()});
  /** @type {(number: number, how: {kbps?: number, quantizer?: number}) => Promise<EncodedVideoChunk | undefined>} */
  const encode = (number, {kbps, quantizer}) => new Promise(resolve => {
    if (quantizer) crypto.getRandomValues(pixels.subarray(0, 16 * width));
    const picture = new VideoFrame(pixels, {format: 'I420', codedWidth: width, codedHeight: height, timestamp: number * 33333});
    answer = resolve;
    try {
      if (kbps || !number) encoder.configure(encoderConfig(kind, width, height, kbps));
      encoder.encode(picture, frameOptions(false, quantizer));
    } catch { // it has failed since the last picture
      answer();
    }
    picture.close();
    setTimeout(resolve, TRIAL_MS);
  });
  // AV1's quantizer once ran only to 63, so a browser may take these two for the same.
  const [first, second] = kind.codec == 'av1' ? [{quantizer: 100}, {quantizer: 250}] : [{kbps: 1000}, {kbps: 500}];
  const key = await encode(0, first), next = key && await encode(1, second);
  if (encoder.state != 'closed') encoder.close();
  if (key?.type != 'key' || next?.type != 'delta') return false;
  return kind.codec != 'av1' || next.byteLength < key.byteLength / 2 && fits('av1', bytesOf(key));
}
