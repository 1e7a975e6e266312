// The notice that the call is recorded, the button for that, and what became of each recording.
import {ask} from './ask.js';
import {button, note, recording} from './dom.js';
import {keep, kept} from './kept.js';

// Longer than a double click, whose second half would undo the first.
const SETTLE_MS = 1500;
// A recording may end while this page is not in the call, and so the backend is asked this often.
const ASK_MS = 2000;

/** @typedef {{id: number, files: string[] | null, whole: boolean}} Outcome */

/** @param {Outcome} outcome */
function describe({files, whole}) {
  if (!files) return 'Nothing was recorded. The backend’s terminal says why.';
  const names = new Intl.ListFormat('en').format(files), parts = files.length > 1 ? ' It is split wherever another visit may have begun.' : '';
  return whole ? `Saved as ${names}.${parts}` : `Saved as ${names}, but part of the call is missing. The backend’s terminal says which.${parts}`;
}

let told = kept('told') ?? 0;

/** @param {Outcome[]} outcomes Of all that have ended, in order. */
function tell(outcomes) {
  for (const outcome of outcomes.filter(({id}) => id > told)) {
    note(`A recording has ended. ${describe(outcome)}`);
    told = outcome.id;
    setTimeout(() => keep('told', outcome.id), ASK_MS); // or a reload could take it away unread
  }
}

export const stopRecording = async () => tell(await ask('DELETE', '/recorder'));

/** @type {(call: import('harborline').Call, mayRecord: boolean) => void} */
export function showRecording(call, mayRecord) {
  const record = button('Record', () => Promise.all([call.recording ? stopRecording() : ask('PUT', '/recorder'), new Promise(wake => setTimeout(wake, SETTLE_MS))]));
  record.hidden = !mayRecord;
  if (mayRecord) setInterval(() => ask('GET', '/recorder').then(tell, () => {}), ASK_MS);
  call.addEventListener('recording', () => {
    recording.textContent = call.recording ? 'This call is being recorded' : '';
    record.textContent = call.recording ? 'Stop recording' : 'Record';
    if (!call.recording && call.state == 'joined') note('The recording has stopped.');
  });
}
