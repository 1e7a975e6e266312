// The messages stay with the tab for a reload, as the token does, and go with that when the call is over.
import {choices, remember} from './choices.js';
import {$, element} from './dom.js';
import {CHAT} from './words.js';

/** @typedef {{from: string, text: string, notes: string[]}} Line */

let over = false;

/** @type {(line: Element) => Line} */
function read(line) {
  const file = line.querySelector('.file'), texts = (/** @type {string} */ selector) => [...line.querySelectorAll(selector)].map(part => part.textContent ?? '');
  const [from = ''] = texts(':scope > b');
  if (file) return {from, text: texts('.file > span:first-child').join(''), notes: [CHAT.fileGone]};
  return {from, text: [...line.childNodes].filter(node => node instanceof Text).map(node => node.data).join(''), notes: texts(':scope > i')};
}

/** @type {(token: string) => {lines: Line[], draft: string} | undefined} */
function load(token) {
  try {
    const kept = JSON.parse(sessionStorage.transcript);
    delete sessionStorage.transcript; // so that a tab which crashes does not show an old one as whole
    return kept.token == token ? kept : undefined;
  } catch { /* there is none, or storage is forbidden */ }
}

/** @type {(call: import('../src/index.js').Call, chat: import('./chat.js').Chat, token: string) => void} */
export function keepTranscript(call, chat, token) {
  const list = $('messages'), input = $('text', HTMLTextAreaElement), kept = load(token);
  for (const {from, text, notes} of kept?.lines ?? []) chat.add(from, text).append(...notes.map(note => element('i', {}, note)));
  input.value = kept?.draft ?? input.value;
  chat.seen();
  if (!kept && choices().messages?.id == call.id) chat.add('', element('i', {}, CHAT.cleared));
  new MutationObserver((_, observer) => (remember('messages', {id: call.id}), observer.disconnect())).observe(list, {childList: true});
  // A page is hidden before it goes, and a phone may then drop it with no further event.
  const save = () => {
    try {
      delete sessionStorage.transcript;
      if (!over && document.hidden) sessionStorage.transcript = JSON.stringify({token, lines: [...list.children].map(read), draft: input.value});
    } catch { /* storage is forbidden or full, and the next page says that they were cleared */ }
  };
  document.addEventListener('visibilitychange', save);
}

export function dropTranscript() {
  over = true;
  try {
    delete sessionStorage.transcript;
  } catch { /* none was kept */ }
}
