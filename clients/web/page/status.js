// The notice above the pictures. It shows the one thing most worth saying, of those that have not been closed.
import {$, setText} from './dom.js';

// Passing news stays this long.
const FLASH_MS = 6000;

let flashed = {text: '', until: 0};
/** @type {string[]} */
let closed = [];

/** @param {string} text */
export function flash(text) {
  flashed = {text, until: performance.now() + FLASH_MS};
  closed = closed.filter(old => old != text);
}

/**
 * One that was closed is shown again only if it ends and comes back.
 * @param {string[]} urgent What comes before passing news.
 * @param {string[]} others In order. Either list may have blanks.
 */
export function drawStatus(urgent, others) {
  const all = [...urgent, performance.now() < flashed.until ? flashed.text : '', ...others].filter(Boolean);
  closed = closed.filter(text => all.includes(text));
  const text = all.find(text => !closed.includes(text)) ?? '';
  setText($('status'), text);
  $('close-status').onclick = () => {
    closed.push(text);
    drawStatus(urgent, others);
  };
}
