// The yardstick: Chromium's own WebRTC with H.264, and a direct connection to each other party.

/** @type {(name: string, message: unknown) => Promise<unknown>} */
const post = (name, message) => fetch(`/far/mail/${name}`, {method: 'POST', body: JSON.stringify(message)});
/** @param {string} name */
const collect = async name => (await fetch(`/far/mail/${name}`)).json();

/** @param {RTCPeerConnection} pc */
function preferH264(pc) {
  const codecs = RTCRtpReceiver.getCapabilities('video')?.codecs.filter(({mimeType}) => /h264|rtx|red|fec/i.test(mimeType)) ?? [];
  for (const transceiver of pc.getTransceivers()) if (transceiver.receiver.track.kind == 'video') transceiver.setCodecPreferences(codecs);
}

/** @type {(pc: RTCPeerConnection, name: string) => Promise<never>} */
async function takeCandidates(pc, name) {
  for (;;) await pc.addIceCandidate(await collect(name));
}

/**
 * @param {string} me
 * @param {string} other
 * @param {MediaStream} media What the other is sent.
 * @param {{show: (video: HTMLVideoElement) => void, sharp: boolean}} options With sharp, it gives up frames and never lines.
 */
export async function connect(me, other, media, {show, sharp}) {
  const pc = new RTCPeerConnection({bundlePolicy: 'max-bundle'}), offers = me < other;
  pc.ontrack = ({track, streams: [srcObject]}) => track.kind == 'video' && show(Object.assign(document.createElement('video'), {autoplay: true, srcObject}));
  pc.onicecandidate = ({candidate}) => candidate && post(`ice-${me}-${other}`, candidate);
  const video = media.getTracks().map(track => pc.addTrack(track, media)).find(({track}) => track?.kind == 'video');
  if (!video) pc.addTransceiver('video', {direction: 'recvonly'});
  if (!offers) await pc.setRemoteDescription(await collect(`sdp-${other}-${me}`));
  preferH264(pc);
  await pc.setLocalDescription();
  post(`sdp-${me}-${other}`, pc.localDescription);
  if (offers) await pc.setRemoteDescription(await collect(`sdp-${other}-${me}`));
  if (sharp) await video?.setParameters({...video.getParameters(), degradationPreference: 'maintain-resolution'});
  takeCandidates(pc, `ice-${other}-${me}`);
}
