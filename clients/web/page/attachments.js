// Files, as lines among the messages.
import {$, element, setText} from './dom.js';
import {CHAT, FILES} from './words.js';
/** @import {Call, IncomingFile, OutgoingFile} from '../src/index.js' */

/** The files that have been received, and exist only in this page. @type {Set<Element>} */
export const unsaved = new Set();
/** Those that were being sent, until somebody left. @type {Set<Element>} */
export const cutShort = new Set();

/**
 * @param {Call} call
 * @param {import('./chat.js').Chat} chat
 */
export function attachments(call, chat) {
  const picker = $('picker', HTMLInputElement);
  $('attach').onclick = () => picker.click();
  picker.onchange = () => {
    const people = [...call.parties.values()].filter(party => !party.recorder && call.state == 'joined');
    $('refusal').textContent = people.length ? '' : CHAT.unheard;
    for (const blob of picker.files ?? []) {
      for (const {name, displayName} of people) chat.add(FILES.to(displayName), outgoing(call.sendFile(blob, {to: name})));
    }
    picker.value = '';
  };
  call.addEventListener('file', ({detail: file}) => chat.add(chat.nameOf(file.from), incoming(file)));
}

/** @type {(text: string, onclick: () => void) => HTMLButtonElement} */
const button = (text, onclick) => element('button', {type: 'button', onclick}, text);

/** @param {OutgoingFile} file */
function outgoing(file) {
  const hurry = button(FILES.hurry, () => hurry.ariaPressed = String(file.hurry = !file.hurry));
  Object.assign(hurry, {ariaPressed: 'false', title: FILES.hurryCosts});
  const shown = line(file, FILES.outgoing, {offered: [button(FILES.cancel, () => file.cancel())], moving: [hurry, button(FILES.cancel, () => file.cancel())]});
  file.done.catch(({reason}) => reason == 'file_left' && cutShort.add(shown));
  return shown;
}

/** @param {IncomingFile} file */
function incoming(file) {
  const keep = (/** @type {Blob} */ blob) => {
    const href = URL.createObjectURL(blob);
    if (blob.type.startsWith('image/')) shown.append(element('a', {href, target: '_blank'}, element('img', {src: href, alt: file.name})));
    shown.append(element('a', {href, download: file.name, onclick: () => void unsaved.delete(shown)}, FILES.save));
    unsaved.add(shown);
  };
  const shown = line(file, FILES.incoming, {
    offered: [button(FILES.accept, () => file.accept().then(keep, () => {})), button(FILES.decline, () => file.cancel())],
    moving: [button(FILES.cancel, () => file.cancel())],
  });
  return shown;
}

/**
 * @param {IncomingFile | OutgoingFile} file
 * @param {Record<string, string>} words For each state.
 * @param {Record<string, Node[]>} buttons Likewise.
 */
function line(file, words, buttons) {
  const bar = element('progress', {max: file.size || 1, ariaLabel: file.name}), status = element('span'), actions = element('div');
  let drawn = '';
  const draw = () => {
    Object.assign(bar, {value: file.progress, hidden: file.state != 'moving'});
    setText(status, file.error ? FILES.failed[file.error.reason] ?? FILES.failed.bad_file : words[file.state] ?? '');
    if (drawn == file.state) return;
    actions.replaceChildren(...buttons[drawn = file.state] ?? []);
    if (drawn == 'moving') actions.scrollIntoView({block: 'nearest'}); // the bar has pushed them down
  };
  file.addEventListener('change', draw);
  draw();
  return element('div', {className: 'file'}, element('span', {}, element('bdi', {}, file.name), ` (${FILES.size(file.size)})`), bar, status, actions);
}
