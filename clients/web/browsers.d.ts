// What some browsers have, and TypeScript's own library does not.

interface AudioContext {
  setSinkId?(id: string): Promise<void>;
}

interface RTCConfiguration {
  encodedInsertableStreams?: boolean;
}
interface RTCRtpSender {
  createEncodedStreams(): ReadableWritablePair;
}
interface RTCRtpReceiver {
  createEncodedStreams(): ReadableWritablePair;
}

declare const MediaStreamTrackProcessor: new (init: {track: MediaStreamTrack; maxBufferSize?: number}) => {readable: ReadableStream<VideoFrame>};
declare const MediaStreamTrackGenerator: new (init: {kind: 'video'}) => MediaStreamTrack & {writable: WritableStream<VideoFrame>};

declare const trustedTypes: {createPolicy(name: string, rules: {createScriptURL(url: string): string}): {createScriptURL(url: string): string}};

// In an AudioWorklet.
declare const sampleRate: number;
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;
