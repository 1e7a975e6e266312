// @ts-nocheck
// All that the page says of trouble, in words for someone who is busy with a patient.

const ASK = 'Ask whoever invited you for a new link.';

/** By a CallError's reason: a title, what to do, and the label of a button that reloads the page, if that may help. */
const ENDINGS = {
  left: ['You have left the call', 'You can close this page.', 'Join again'],
  token_malformed: ['This link is not complete', `Part of it may have been cut off. Copy the whole link, and try again. Or: ${ASK}`],
  token_forged: ['This link does not work here', ASK],
  token_expired: ['This link has expired', ASK],
  forbidden: ['This link is not for a call', ASK],
  unsupported: ['This browser cannot make the call', 'Open the same link in a recent Chrome or Edge, or in Firefox on a computer.'],
  insecure: ['This page is not secure', 'Browsers allow a call only from an address that starts with https. Tell whoever invited you.'],
  download: ['The call could not be loaded', 'Check your connection.', 'Try again'],
  outdated: ['This page is out of date', 'Load it again. If that does not help, tell whoever invited you.', 'Load again'],
  full: ['The call is full', 'Four people are in it already. You can join when one of them leaves.', 'Try again'],
  in_use: ['This link is in use on another device', `Leave the call there first. If that is not you: ${ASK}`, 'Try again'],
  replaced: ['You joined in another window', 'The call goes on there.', 'Use this window'],
  removed: ['You were taken out of the call', ASK],
  call_ended: ['The call has ended', 'You can close this page.'],
};

export const ending = reason => ENDINGS[reason] ?? ['Something went wrong', 'The call had to stop.', 'Join again'];

export function deviceTrouble(device, error) {
  const without = device == 'camera' ? 'You can still hear, see and speak.' : 'You can still listen and write.';
  const button = device == 'camera' ? 'Start video' : 'Unmute';
  if (error.name == 'NotAllowedError') return `The ${device} is blocked. Allow it with the icon beside the address, then press ${button}. ${without}`;
  if (error.name == 'NotFoundError') return `No ${device} was found. Plug one in, then press ${button}. ${without}`;
  return `The ${device} is not working. Close any other program that uses it, then press ${button}. ${without}`;
}

export const STATUS = {
  offline: 'You are offline. The call will go on by itself when your connection is back.',
  unanswered: 'The call cannot be reached. Check your connection. Still trying…',
  cut_off: 'Nothing is getting through. Check your connection, or try another network. Still trying…',
  busy: 'The service is very busy. Waiting for a free line…',
  unreachable: names => `The connection to ${names} was lost. Reconnecting…`,
  unproven: 'The connection is too slow for a live call. If it is by satellite, ask whoever invited you for a link that says so.',
  apart: 'Someone may be here whose link has expired. To meet you they need a new one.',
  split: 'Others are in this call who cannot see or hear you. To bring everyone together, press Leave and then Join again.',
  unsent: 'That message was not sent, as the connection is behind. Try again in a moment.',
  missed: n => `${n == 1 ? 'A message' : `${n} messages`} could not be delivered to you.`,
  undelivered: (name, n) => `${n == 1 ? 'Your last message' : `Your last ${n} messages`} may not have reached ${name}.`,
  unheard: 'Nobody else is here yet to read that message.',
  saving: 'One moment: keep this page open while the call’s report is saved.',
  reporting: 'One moment: the call’s report is being sent. If you close this page, it is sent the next time.',
};

// By the sender's reason. Any other is a want of capacity.
const CAUSES = {
  'random loss': 'the network is losing data',
  'late feedback': 'the connection keeps stalling',
  'uncertain': 'the connection is unsteady',
  'sharing': 'something else is using the connection',
};
// Under this the picture is visibly soft.
const SHARP_KBPS = 600;

/** Says why the picture that is sent is poor, or nothing if it is not. */
export function quality({kbps, why}) {
  const cause = CAUSES[why] ?? 'the connection is slow';
  if (!why || why == 'full rate' || kbps >= SHARP_KBPS) return '';
  return kbps > 0 ? `Your picture is less sharp, because ${cause}. Sound comes first.` : `Your picture is paused, because ${cause}. Sound comes first.`;
}
