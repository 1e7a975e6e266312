// The microphone and the camera, and what is sent beside them.
import {Input} from 'harborline';
import {button, note} from './dom.js';
import {keep, kept} from './kept.js';
/** @import {Call, Publication, PublishOptions} from 'harborline' */

// Chromium lists the usual device again under these ids.
const ALIASES = ['default', 'communications'];

/** @type {(call: Call, label: string, input: Input, send: (track: MediaStreamTrack | null) => void) => void} */
function control(call, label, input, send) {
  if (!call.maySend(label.toLowerCase())) return;
  const toggle = button(label, () => (input.toggle(), keep(label, input.on)));
  toggle.ariaPressed = 'false';
  /** @type {Element | undefined} */
  let saidOff;
  input.addEventListener('change', () => {
    send(input.track);
    if (input.on) saidOff?.remove();
    toggle.ariaPressed = String(input.on);
    if (input.track) keep(`${input.track.kind}input`, input.track.getSettings());
    if (input.error) note(`${label}: ${input.error.message}`);
  });
  call.addEventListener('state', () => {
    // What was turned off stays off through a reload. So does what may have been.
    if (call.state == 'joining' && [null, true].includes(kept(label))) input.open();
    else if (call.state == 'joining') saidOff = note(`Your ${label.toLowerCase()} is off.`);
    else if (call.state != 'joined') input.close();
  });
}

/**
 * The last device of a kind that is not the room's own, which is usually the one that was plugged in.
 * @param {'audioinput' | 'videoinput'} kind
 */
export async function plugged(kind) {
  const listed = (await navigator.mediaDevices.enumerateDevices()).filter(device => device.kind == kind);
  const real = listed.filter(({deviceId}) => !ALIASES.includes(deviceId)), room = kept(kind) ?? listed[0];
  const other = real.findLast(({deviceId, groupId}) => deviceId != room.deviceId && groupId != room.groupId);
  if (!other || real.length < 2) throw new Error(`plug it in first. This device has no ${kind == 'audioinput' ? 'microphone' : 'camera'} but the room’s.`);
  return {exact: other.deviceId};
}

/**
 * Returns a function that adds a button for one more track.
 * @type {(call: Call, ownPicture: (label: string, track: string) => (track: MediaStreamTrack | null) => void, wishes?: MediaTrackConstraints)
 *   => (label: string, options: PublishOptions, open: () => Promise<MediaStream>) => void}
 */
export function useDevices(call, ownPicture, wishes) {
  const microphone = new Input('audio'), showCamera = ownPicture('You', 'camera');
  control(call, 'Microphone', microphone, track => call.setAudio(track));
  control(call, 'Camera', new Input('video', wishes), track => (call.setVideo(track), showCamera(track)));

  return (label, options, open) => {
    if (!call.maySend(options.name)) return;
    const show = ownPicture(`You: ${options.name}`, options.name);
    /** @type {Publication | undefined} */
    let sent;
    /** @type {MediaStreamTrack | undefined} */
    let track;
    /** @type {Element | undefined} */
    let saidOff;
    // Muted means that nothing is heard, since any sound's device may hear the room.
    const hush = () => {
      const heard = microphone.on || !call.maySend('microphone');
      if (heard) saidOff?.remove();
      if (track?.kind != 'audio' || track.readyState == 'ended' || track.enabled == heard) return;
      track.enabled = heard;
      if (heard) return;
      saidOff?.remove();
      saidOff = note(`Your microphone is off, so the ${options.name} is not heard either.`);
    };
    microphone.addEventListener('change', hush);
    const toggle = button(label, async () => {
      if (sent?.closed === false) return sent.close();
      const [opened] = (await open()).getTracks();
      track = opened;
      hush();
      sent = await call.publish(opened, options).catch(error => (opened.stop(), Promise.reject(error)));
      sent?.addEventListener('close', () => (opened.stop(), show(null), toggle.ariaPressed = 'false'));
      show(opened);
      toggle.ariaPressed = 'true';
    });
  };
}
