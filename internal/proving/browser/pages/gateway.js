// A client of the gateway: WHIP, WHEP, and an encoder that follows the call's plan.

export const camera = {width: 640, height: 360, frameRate: 30};

// gated passes a track's pictures on only while open() is true. A picture that never
// reaches the encoder is skipped for free. A browser that cannot do this sends them all.
function gated(track, open) {
  if (!window.MediaStreamTrackGenerator) return track;
  const out = new MediaStreamTrackGenerator({kind: 'video'});
  const gate = new TransformStream({transform: (picture, next) => open() ? next.enqueue(picture) : picture.close()});
  new MediaStreamTrackProcessor({track}).readable.pipeThrough(gate).pipeTo(out.writable).catch(() => {});
  return out;
}

export class Gateway {
  constructor(url, token) { Object.assign(this, {url, token}); }

  async #request(path, options = {}) {
    const headers = {'Authorization': `Bearer ${this.token}`, 'Content-Type': 'application/sdp'};
    const response = await fetch(new URL(path, this.url), {...options, headers});
    if (!response.ok) throw new Error(await response.text());
    return response;
  }

  // connect returns a function that ends the session. The gateway never calls out, so the offer needs no candidates.
  async #connect(path, pc) {
    await pc.setLocalDescription();
    const response = await this.#request(path, {method: 'POST', body: pc.localDescription.sdp});
    await pc.setRemoteDescription({type: 'answer', sdp: await response.text()});
    return () => this.#request(response.headers.get('Location'), {method: 'DELETE'}).finally(() => pc.close());
  }

  // publish sends a camera and a microphone. Give each status to the steer that it returns.
  async publish(media, codec = 'VP8') {
    let hold = false, applied = 300, halved = false, busy = false;
    const pc = new RTCPeerConnection({bundlePolicy: 'max-bundle'});
    const video = pc.addTransceiver(gated(media.getVideoTracks()[0], () => !hold),
      {direction: 'sendonly', sendEncodings: [{maxBitrate: applied * 1000}]}), {sender} = video;
    video.setCodecPreferences(RTCRtpSender.getCapabilities('video').codecs.filter(c => c.mimeType == `video/${codec}`));
    pc.addTransceiver(media.getAudioTracks()[0], {direction: 'sendonly'});
    const end = await this.#connect('/whip?steer=self', pc);

    async function steer(status) {
      hold = status.hold;
      if (busy || !status.kbps || Math.abs(status.kbps - applied) < applied * 0.08 && status.halved == halved) return;
      busy = true;
      const parameters = sender.getParameters();
      parameters.encodings[0].maxBitrate = (applied = status.kbps) * 1000;
      parameters.encodings[0].scaleResolutionDownBy = (halved = status.halved) ? 2 : 1;
      parameters.degradationPreference = 'maintain-framerate';
      await sender.setParameters(parameters).catch(() => applied = 0);
      busy = false;
    }
    return {steer, end};
  }

  // watch plays a party, or the first to be heard, in a video element, and returns a function that stops.
  watch(video, from = '') {
    const pc = new RTCPeerConnection({bundlePolicy: 'max-bundle'});
    video.srcObject = new MediaStream(['video', 'audio'].map(kind => pc.addTransceiver(kind, {direction: 'recvonly'}).receiver.track));
    return this.#connect(`/whep?from=${encodeURIComponent(from)}`, pc);
  }

  // statuses yields the newest status at each change, until the call has ended.
  async *statuses() {
    const reader = (await this.#request('/status')).body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = '', chunk; !(chunk = await reader.read()).done;) {
      const lines = (rest + chunk.value).split('\n');
      rest = lines.pop();
      if (lines.length) yield JSON.parse(lines.at(-1));
    }
  }
}
