// What sound and picture share, on their way to and from the endpoint.

/**
 * A frame that the endpoint has handed over, at the time `at`, when it was `age` old.
 * @typedef {object} Frame
 * @property {string} from
 * @property {string} path
 * @property {'audio' | 'video'} kind
 * @property {number} stay
 * @property {number} number
 * @property {number} layer
 * @property {boolean} key
 * @property {boolean} decodeOnly It is too late to show, but later ones refer to it.
 * @property {Uint8Array<ArrayBuffer>} data
 * @property {number} at
 * @property {number} age
 * @property {number} captured
 * @property {number} waited How long the endpoint held it after it was whole.
 * @property {number} [decoded] When it left the decoder.
 * @property {number} [begun] When the worklet began to play it.
 * @property {boolean} [ruled]
 * @property {boolean} [played]
 *
 * @typedef {'played' | 'late' | 'undecodable'} Verdict
 * @typedef {import('./endpoint.js').Endpoint} Endpoint
 * @typedef {import('./record.js').Record} Record
 */

/**
 * What a player is lent.
 * @typedef {object} Host
 * @property {Endpoint} endpoint
 * @property {Pick<MessagePort, 'postMessage'>} page
 * @property {MessagePort} speaker The worklet.
 * @property {Record} [record]
 * @property {(why: string) => void} [failed] Told whenever a decoder is given up.
 * @property {(ms: number) => void} [waited] Told how long each frame of sound took to decode.
 * @property {(codec: import('./video/codecs.js').Codec) => void} undecodable Told of a codec for which none is left.
 */

export const DEADLINE_MS = 400;
/** Making a decoder holds up the others, so one that fails is replaced no oftener than this. */
export const REOPEN_MS = 500;
/** What one party can make us hold in a decoder that is behind, as the endpoint would for a reader. */
export const MOST_FRAMES = 150;

/**
 * The endpoint counts a frame as played only when it is told so here, and as lost if it hears nothing. Only the first verdict counts.
 * @type {(frame: Frame, verdict: Verdict, endpoint?: Endpoint) => void}
 */
export function rule(frame, verdict, endpoint) {
  if (frame.ruled) return;
  frame.ruled = true;
  frame.played = !frame.decodeOnly && endpoint?.confirm(frame, verdict) && verdict == 'played';
}

/** @param {EncodedAudioChunk | EncodedVideoChunk} chunk */
export function bytesOf(chunk) {
  const data = new Uint8Array(chunk.byteLength);
  chunk.copyTo(data);
  return data;
}
