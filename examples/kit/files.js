// Photos and manuals. These people trust each other, so a file of a fair size is taken without asking.
import {add, button, controls, note} from './dom.js';
/** @import {Call, IncomingFile, OutgoingFile} from 'harborline' */

const MOST_BYTES = 20e6;

/** @type {(text: string, file: IncomingFile | OutgoingFile) => HTMLElement} */
function follow(text, file) {
  const line = note(text), bar = add(line, 'progress', {max: file.size}), cancel = button('Cancel', () => file.cancel(), line), outcome = add(line, 'span');
  const draw = () => {
    bar.value = file.progress;
    bar.hidden = cancel.hidden = !['offered', 'moving'].includes(file.state);
    if (bar.hidden) outcome.textContent = file.error ? `failed: ${file.error.message}` : 'has arrived';
  };
  file.addEventListener('change', draw);
  draw();
  return line;
}

/** @param {Call} call */
export function passFiles(call) {
  const picker = add(controls, 'input', {type: 'file', hidden: true});
  button('Send a file', () => picker.click());
  picker.onchange = () => {
    const people = [...call.parties.values()].filter(party => !party.recorder);
    if (!people.length) note('Nobody is here to take it.');
    for (const file of picker.files ?? []) {
      // Someone is waiting to look at a photo, so it may take some of the live picture's sharpness.
      for (const party of people) follow(`${file.name}, for ${party.displayName}`, call.sendFile(file, {to: party.name, hurry: file.type.startsWith('image/')}));
    }
    picker.value = '';
  };
  call.addEventListener('file', ({detail: file}) => {
    const line = follow(`${file.name}, from ${call.parties.get(file.from)?.displayName}`, file);
    if (file.size > MOST_BYTES) return file.cancel();
    file.accept().then(blob => {
      const href = URL.createObjectURL(blob);
      if (blob.type.startsWith('image/')) add(line, 'img', {src: href, alt: file.name, onclick: ({target}) => Object(target).classList.toggle('large')});
      add(line, 'a', {href, download: file.name, textContent: 'Save'}).scrollIntoView();
    }, () => {}); // its line says why
  });
}
