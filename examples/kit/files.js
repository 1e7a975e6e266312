// Photos and manuals. These people trust each other, so a file of a fair size is taken without asking.
import {add, button, controls, note, stage} from './dom.js';
import {keep, kept} from './kept.js';
/** @import {Call, IncomingFile, OutgoingFile} from 'harborline' */

const MOST_BYTES = 20e6, TOO_LARGE = `is over the limit of ${MOST_BYTES / 1e6} MB`;

/** @type {Partial<Record<import('harborline').Reason, string>>} */
const FAILURES = {
  file_refused: 'was refused', file_cancelled: 'was cancelled', file_not_taken: 'was not taken', file_left: 'stopped, because one of you left',
  file_corrupt: 'was damaged on the way', too_many_files: 'was not sent: 16 files are on their way already',
};

/** A name that cannot turn round what follows it, or hide its own ending. @param {string} name */
const plain = name => name.replace(/\p{Bidi_Control}/gu, '');

/** @type {(name: string, rest: string) => HTMLElement} */
const about = (name, rest) => note(`\u2068${plain(name)}\u2069${rest}`);

/** @type {(whose: string, file: IncomingFile | OutgoingFile) => HTMLElement} */
function follow(whose, file) {
  const line = about(file.name, `, ${whose}`), bar = add(line, 'progress', {max: file.size}), cancel = button('Cancel', () => file.cancel(), line), outcome = add(line, 'span');
  const slow = add(line, 'span', {textContent: 'It gets only what the pictures leave. '});
  button('Hurry', () => (Object.assign(file, {hurry: true}), draw()), slow);
  const draw = () => {
    bar.value = file.progress;
    bar.hidden = cancel.hidden = !['offered', 'moving'].includes(file.state);
    slow.hidden = bar.hidden || !('hurry' in file) || file.hurry;
    if (bar.hidden) outcome.textContent = file.error ? FAILURES[file.error.reason] ?? 'could not be sent' : 'has arrived';
  };
  file.addEventListener('change', draw);
  draw();
  line.scrollIntoView({block: 'end'});
  return line;
}

/**
 * Nothing goes until its sender has said to whom: an interpreter need not see a wound.
 * @type {(call: Call, files: File[]) => void}
 */
function address(call, files) {
  const people = [...call.parties.values()].filter(party => !party.recorder);
  const line = about(files.map(file => file.name).join(', '), people.length ? '' : ': nobody is here to take it.');
  for (const {name, displayName} of people) {
    const choice = button(`Send to ${displayName}`, () => {
      choice.remove();
      if (!line.children.length) line.remove();
      for (const file of files) {
        // Someone is waiting to look at a photo, so it may take some of the live picture's sharpness.
        follow(`for ${displayName}`, call.sendFile(file, {to: name, hurry: file.type.startsWith('image/')}));
      }
    }, line);
  }
  line.scrollIntoView({block: 'end'});
}

const shrink = () => stage.querySelector('.large')?.remove();

/** It covers the pictures, but no control. @type {(src: string, alt: string) => void} */
function enlarge(src, alt) {
  shrink();
  const large = add(stage, 'div', {className: 'large'});
  add(large, 'img', {src, alt, onclick: shrink});
  button('Close the photo', shrink, large).focus();
}

/** @param {Call} call */
export function passFiles(call) {
  const picker = add(controls, 'input', {type: 'file', hidden: true}), unsaved = new Set();
  button('Send a file', () => picker.click());
  picker.onchange = () => {
    const files = [...picker.files ?? []].filter(file => file.size <= MOST_BYTES || void about(file.name, ` ${TOO_LARGE}`));
    if (files.length) address(call, files);
    picker.value = '';
  };
  call.addEventListener('file', ({detail: file}) => {
    const from = `from ${call.parties.get(file.from)?.displayName}`;
    if (file.size > MOST_BYTES) {
      about(file.name, `, ${from}, ${TOO_LARGE}`);
      return file.cancel();
    }
    const line = follow(from, file);
    file.accept().then(blob => {
      const href = URL.createObjectURL(blob);
      unsaved.add(file);
      if (blob.type.startsWith('image/')) add(line, 'img', {src: href, alt: file.name, onclick: () => enlarge(href, file.name)});
      add(line, 'a', {href, download: plain(file.name), textContent: 'Save', onclick: () => void unsaved.delete(file)}).scrollIntoView();
    }, () => {}); // its line says why
  });
  call.addEventListener('state', () => call.state == 'ended' && unsaved.size && note('First save the files that you were sent. They go when this page is closed.'));
  addEventListener('beforeunload', event => unsaved.size && event.preventDefault());
  addEventListener('keydown', ({key}) => key == 'Escape' && shrink());
  // A photo gives way to whatever somebody points at, or begins to show.
  call.addEventListener('mark', ({detail}) => detail.still && shrink());
  call.addEventListener('track', ({detail}) => detail.track.video && !detail.closed && shrink());
  if (kept('unsaved')) note('The files that you had not saved went when this page was reloaded. Ask for them again.');
  addEventListener('pagehide', () => keep('unsaved', unsaved.size));
}
