// The notice that the call is recorded. It cannot be closed, and nothing on the page covers it.
import {$, leaveFullScreen, setText} from './dom.js';

/** @param {boolean} recording */
export function drawRecording(recording) {
  if (recording && !$('recording').textContent) leaveFullScreen();
  setText($('recording'), recording ? 'This call is being recorded' : '');
}
