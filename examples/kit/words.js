// What the page says of the call as a whole.

/** @type {Partial<Record<import('harborline').Reason, string>>} */
const ENDINGS = {
  full: 'The call is full. Reload to try again.',
  in_use: 'This link is in use on another device. You can move the call to this one.',
  replaced: 'You joined in another window. The call goes on there.',
  removed: 'You were taken out of the call.',
  call_ended: 'The call has ended.',
  token_expired: 'This page has been open too long. Reload to join.',
  outdated: 'This page is out of date. Reload to join.',
  older_party: 'Somebody in the call has an older page. They must reload before you can join.',
  download: 'The call could not be loaded. Check your connection, and reload.',
};

/** @type {Partial<Record<import('harborline').Trouble, string>>} */
const TROUBLES = {
  sound_blocked: 'Tap anywhere for sound.',
  apart: 'Somebody may be here whom you cannot meet. One of you must reload.',
  unproven: 'The connection is too slow for a live call.',
  encoder_failed: 'This browser is failing to send your picture or sound.',
  decoder_failed: 'This browser is failing to play a picture or sound.',
};

/** @param {import('harborline').Call} call */
export function describe({state, error, trouble, parties, displayName}) {
  if (error) return ENDINGS[error.reason] ?? 'The call had to stop. Reload to join again.';
  if (trouble) return TROUBLES[trouble] ?? 'The call cannot be reached just now. Still trying.';
  const joined = [...parties.values()].some(party => !party.recorder) ? '' : 'Nobody else is here.';
  return {new: `${document.title}, as ${displayName}`, joining: 'Joining…', joined, leaving: 'Leaving…', ended: 'You have left. Reload to join again.'}[state];
}
