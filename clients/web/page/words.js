// All that the page says of trouble, in words for someone who is busy with a patient.

const ASK = 'Ask whoever invited you for a new link.';
const list = (/** @type {string[]} */ names) => new Intl.ListFormat('en').format(names);

/**
 * By a CallError's reason: a title, what to do, and the label of a button that reloads the page, if that may help.
 * @type {Record<string, [string, string, string?]>}
 */
const ENDINGS = {
  left: ['You have left the call', 'You can close this page.', 'Join again'],
  over: ['You have left the call', 'To join it again, open the link that you were sent.'],
  token_malformed: ['This link is not complete', `Part of it may have been cut off. Copy the whole link, and try again. Or: ${ASK}`],
  token_forged: ['This link does not work here', ASK],
  token_expired: ['This link has expired', ASK],
  token_early: ['This link does not work yet', 'Come back at the time that you were given.', 'Try again'],
  forbidden: ['This link is not for a call', ASK],
  unsupported: ['This browser cannot make the call', 'Open the same link in a recent Chrome or Edge, or in Firefox on a computer.'],
  insecure: ['This page is not secure', 'Browsers allow a call only from an address that starts with https. Tell whoever invited you.'],
  no_coordinator: ['This page is not set up for calls', 'It has the wrong address for the service. Tell whoever invited you.', 'Try again'],
  download: ['The call could not be loaded', 'Check your connection.', 'Try again'],
  outdated: ['This page is out of date', 'Load it again. If that does not help, tell whoever invited you.', 'Load again'],
  full: ['The call is full', 'Four people are in it already. You can join when one of them leaves.', 'Try again'],
  older_party: ['You cannot join this call yet', 'Someone in it has an older app, which could not show that you are listening. Tell whoever invited you.', 'Try again'],
  in_use: ['This link is in use on another device', `Leave the call there first. If that is not you: ${ASK}`, 'Try again'],
  replaced: ['You joined in another window', 'The call goes on there.', 'Use this window'],
  removed: ['You were taken out of the call', ASK],
  filed: ['Your part in the call was ended', `Someone else used your link to close it. If that was not you: ${ASK}`, 'Join again'],
  call_ended: ['The call has ended', 'You can close this page.'],
};

export const ending = (reason = '') => ENDINGS[reason] ?? ['Something went wrong', 'The call had to stop.', 'Join again'];

/** @param {number} ms */
export function summary(ms) {
  const minutes = Math.round(ms / 60000);
  return `You were in the call for ${minutes > 1 ? `${minutes} minutes` : ms < 60000 ? 'less than a minute' : 'a minute'}.`;
}

/**
 * Says why either device could not be opened, or nothing.
 * @param {Error | null} microphone
 * @param {Error | null} camera
 */
export function deviceTrouble(microphone, camera) {
  /** @type {(error: Error | null, device: string, button: string) => string} */
  const explain = (error, device, button) => {
    const is = device.includes(' and ') ? 'are' : 'is';
    if (!error) return '';
    if (error.name == 'NotAllowedError') return `The ${device} ${is} blocked. Allow that with the icon beside the address, then press ${button}.`;
    if (error.name == 'NotFoundError') return `The ${device} ${is} missing. Plug in, then press ${button}.`;
    return `The ${device} ${is} not working. Close any other program that may be in the way, then press ${button}.`;
  };
  if (microphone?.name == camera?.name) return explain(microphone, 'microphone and camera', 'Unmute and Start video');
  return `${explain(microphone, 'microphone', 'Unmute')} ${explain(camera, 'camera', 'Start video')}`.trim();
}

/** @type {Partial<Record<import('../src/index.js').Trouble, string>>} */
const TROUBLES = {
  sound_blocked: 'Sound has stopped, and nobody can hear you. Tap anywhere to start it again.',
  no_coordinator: 'The call cannot be reached. Check your connection. Still trying…',
  waiting: 'The service cannot let anyone in just now. Still trying…',
  cut_off: 'Nothing is getting through. Check your connection, or try another network. Still trying…',
  busy: 'The service is very busy. Waiting for a free line…',
  unproven: 'The connection is too slow for a live call. If it is by satellite, ask whoever invited you for a link that says so.',
  apart: 'Someone may be here whose link has expired. To meet you they need a new one.',
  encoder_failed: 'This browser is failing to send your picture or sound, and is trying another way. If this stays, use a recent Chrome or Edge.',
  decoder_failed: 'This browser is failing to play a picture or sound, and is trying another way. If this stays, use a recent Chrome or Edge.',
};

export const trouble = (/** @type {keyof typeof TROUBLES} */ name) => TROUBLES[name] ?? '';

export const STATUS = {
  offline: 'You are offline. The call will go on by itself when your connection is back.',
  unreachable: (/** @type {string[]} */ names) => `The connection to ${list(names)} was lost. Waiting for it to come back…`,
  unreached: (/** @type {string[]} */ names) => `${list(names)} joined, but cannot be reached. One of you may need another network. Still trying…`,
  left: (/** @type {string[]} */ names) => `${list(names)} left the call, or may be reloading the page.`,
  mayReturn: (/** @type {string[]} */ names) => `${list(names)} left the call, or may be reloading the page. Waiting…`,
  alone: (/** @type {string[]} */ names) => `${list(names)} left the call. You are the only one here now.`,
  replaced: (/** @type {MediaStreamTrack | null} */ track) => `Your ${track?.kind == 'audio' ? 'microphone' : 'camera'} has gone. Now using ${track?.label || 'another'}.`,
  covered: (/** @type {string} */ name, /** @type {string} */ track) => `${name} is now showing their ${track.replaceAll('-', ' ')}. Press Back to live to see it.`,
  taken: 'Nobody can hear you: your microphone is switched off, or something else is using it.',
  bothMuted: 'You are muted, so your stethoscope or other sound is not heard either.',
  unsent: 'That device could not be opened. Another program may be using it.',
  unshared: 'Your screen is not being shared. If you meant to share it, this device’s settings may have to allow that.',
  noSpeaker: 'That loudspeaker could not be used.',
  saving: 'One moment: keep this page open until the call’s report is saved. That may need a connection.',
  reporting: 'One moment: the call’s report is being sent. If you close this page, it is sent the next time.',
  refused: 'The service did not accept the call’s report. Tell whoever invited you.',
};

export const CHAT = {
  tooLong: 'This message is too long to send. Shorten it, or send it in parts.',
  unsent: 'That message was not sent, as the connection is behind. Try again in a moment.',
  unheard: 'Nobody else is here to read that message.',
  cleared: 'The earlier messages were cleared when this page was loaded again.',
  fileGone: 'This page was reloaded, and no longer has the file.',
  garbled: 'Part of this message is not text, and cannot be shown.',
  missed: (/** @type {number} */ n) => `${n == 1 ? 'A message' : `${n} messages`} could not be delivered to you.`,
  undelivered: (/** @type {string} */ name) => `This may not have reached ${name}.`,
};

/**
 * By the sender's reason. Any other is a want of capacity.
 * @type {Record<string, string>}
 */
const CAUSES = {
  'random loss': 'the network is losing data',
  'late feedback': 'the connection keeps stalling',
  'uncertain': 'the connection is unsteady',
  'limit': 'a limit on data is set',
  'file': 'a file is being hurried',
  'sharing': 'something else is using the connection',
};
// Under this the picture is visibly soft.
const SHARP_KBPS = 600;

/**
 * Says why the picture that is sent is poor, or nothing if it is not.
 * @param {import('../src/index.js').Quality} quality
 */
export function quality({kbps, why}) {
  const cause = CAUSES[why] ?? 'the connection is slow';
  if (why == 'processor') return 'This device is too busy, so pictures give way to sound. Close other programs, or stop your video.';
  if (!why || why == 'full rate' || kbps >= SHARP_KBPS) return '';
  return kbps > 0 ? `Your picture is less sharp, because ${cause}. Sound comes first.` : `Your picture is paused, because ${cause}. Sound comes first.`;
}

export const FILES = {
  to: (/** @type {string} */ name) => `You, to ${name}`,
  size: (/** @type {number} */ bytes) => bytes < 1e6 ? `${Math.ceil(bytes / 1e3)} kB` : `${(bytes / 1e6).toFixed(1)} MB`,
  accept: 'Accept', decline: 'Decline', cancel: 'Cancel', save: 'Save', hurry: 'Hurry', hurryCosts: 'Your picture is less sharp meanwhile.',
  outgoing: {offered: 'Waiting to be accepted.', done: 'Delivered.'},
  unsaved: 'First save the files that you were sent. They go when this page is closed.',
  incoming: {done: 'Received.'},
  /** @type {Record<string, string>} */
  failed: {
    file_too_large: 'It is too large. The limit is 1 GB.',
    too_many_files: 'Not sent: 16 files are on their way already.',
    file_refused: 'Declined.',
    file_not_taken: 'It was not accepted within two minutes.',
    file_cancelled: 'Cancelled.',
    file_left: 'Stopped, because one of you left the call.',
    file_corrupt: 'It was damaged on the way.',
    bad_file: 'It could not be read.',
  },
};
