// Whether a draft's call is still going on. A Web Lock says so too, but other tabs stop seeing that once the site's data is cleared.

const CHANNEL = 'harborline.draft.';
// A Worker that is busy for two seconds still answers in time.
const TRIES = 4, ANSWER_MS = 500;

/**
 * Answers for a draft until this Worker ends, even while its page is held up.
 * @param {string} name
 */
export function answerFor(name) {
  const channel = new BroadcastChannel(CHANNEL + name);
  channel.onmessage = ({data}) => data == 'who' && channel.postMessage('here');
}

/** @param {string} name */
export async function isBeingWritten(name) {
  const channel = new BroadcastChannel(CHANNEL + name);
  let answered = false;
  channel.onmessage = ({data}) => answered ||= data == 'here';
  for (let i = 0; i < TRIES && !answered; i++) {
    channel.postMessage('who');
    await new Promise(wake => setTimeout(wake, ANSWER_MS));
  }
  channel.close();
  return answered;
}
