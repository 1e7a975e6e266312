// Plays sound as a WebRTC track that the page sends to itself, for an echo canceller that hears nothing else. See journal/browser-faults.md.

/** What this adds to the sound's delay: a jitter buffer that was measured at 60 ms, a packet, and an audio element. */
export const LOOPBACK_MS = 80;
// A connection is tied to one of the device's addresses, and so falls silent when the network changes.
const SILENT_MS = 300, DEAD_MS = 5000;

/**
 * Whether a microphone's echo canceller hears only WebRTC tracks. On Android that is so unless the phone has its own, which is offered as 'all'.
 * @param {MediaStreamTrack} microphone
 */
export function hearsOnlyWebRTC(microphone) {
  const mode = /** @type {boolean | string | undefined} */ (microphone.getSettings().echoCancellation);
  if (mode !== true) return mode == 'remote-only';
  const offered = /** @type {unknown[]} */ (microphone.getCapabilities?.().echoCancellation ?? []);
  return /Android.*Chrome\//.test(navigator.userAgent) && !offered.includes('all');
}

export class Loopback {
  element = new Audio();

  #source;
  #input;
  #near = new RTCPeerConnection();
  #far = new RTCPeerConnection();
  #born = performance.now();
  #heardAt = -Infinity;
  /** @type {number | undefined} */
  #stamp;

  /** @param {AudioNode} source */
  constructor(source) {
    this.#source = source;
    source.connect(this.#input = new MediaStreamAudioDestinationNode(/** @type {AudioContext} */ (source.context), {channelCount: 1}));
    this.#connect().catch(() => {}); // it is then never heard, and is made again
  }

  async #connect() {
    const near = this.#near, far = this.#far;
    near.onicecandidate = ({candidate}) => far.addIceCandidate(candidate).catch(() => {});
    far.onicecandidate = ({candidate}) => answered.then(() => near.addIceCandidate(candidate)).catch(() => {});
    far.ontrack = ({track}) => this.element.srcObject = new MediaStream([track]);
    near.addTrack(this.#input.stream.getTracks()[0]);
    const answered = (async () => {
      await near.setLocalDescription();
      await far.setRemoteDescription(/** @type {RTCSessionDescription} */ (near.localDescription));
      await far.setLocalDescription();
      // The bits cost nothing, so Opus is given enough to lose nothing, in its shortest packets.
      const sdp = far.localDescription?.sdp.replace('useinbandfec=1', 'maxaveragebitrate=128000\r\na=ptime:10');
      await near.setRemoteDescription({type: 'answer', sdp});
    })();
    await answered;
  }

  /** Looks at the connection. Call it often. It says whether what goes in is being played, or never will be. */
  poll() {
    const now = performance.now(), stamp = this.#far.getReceivers()[0]?.getSynchronizationSources()[0]?.rtpTimestamp;
    if (stamp != undefined && stamp != this.#stamp) [this.#stamp, this.#heardAt] = [stamp, now];
    if (this.element.paused && this.element.srcObject) this.element.play().catch(() => {});
    if (now - Math.max(this.#heardAt, this.#born) > DEAD_MS) return 'dead';
    return now - this.#heardAt < SILENT_MS && !this.element.paused ? 'playing' : 'silent';
  }

  close() {
    this.#source.disconnect(this.#input);
    this.#near.close();
    this.#far.close();
    this.element.srcObject = null;
  }
}
