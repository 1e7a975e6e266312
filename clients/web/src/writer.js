// Whether a draft's call is still going on. Its Worker says so unless the tab is frozen, and a Web Lock does even then.
// But a page shares no locks with one from the other side of a clearing of the site's data. A new frame always has the present ones.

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

/** @type {<T>(use: (locks: LockManager) => Promise<T>) => Promise<T | undefined>} */
async function withPresentLocks(use) {
  const frame = globalThis.document?.createElement('iframe');
  try {
    document.head.append(frame);
    return await use(/** @type {Window} */ (frame.contentWindow).navigator.locks);
  } catch { // there is no document, or storage is forbidden
    return undefined;
  } finally {
    frame?.remove();
  }
}

/**
 * Shows every tab that a draft is being written, until ended resolves or the tab goes.
 * @type {(name: string, ended: Promise<unknown>) => Promise<unknown>}
 */
export const claim = (name, ended) => withPresentLocks(locks => locks.request(CHANNEL + name, {ifAvailable: true}, lock => lock && ended));

/** @param {string} name */
export async function isBeingWritten(name) {
  if ((await withPresentLocks(locks => locks.query()))?.held?.some(lock => lock.name == CHANNEL + name)) return true;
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
