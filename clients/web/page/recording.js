// The notice that the call is recorded, or has a telephone in it. It cannot be closed, and nothing on the page covers it.
import {$, leaveFullScreen, setText} from './dom.js';

/**
 * @param {boolean} recording
 * @param {boolean} telephone
 */
export function drawRecording(recording, telephone) {
  const notice = [recording && 'This call is being recorded', telephone && 'A phone line is not encrypted'].filter(Boolean).join('. ');
  if (notice.length > ($('recording').textContent ?? '').length) leaveFullScreen();
  setText($('recording'), notice);
}
