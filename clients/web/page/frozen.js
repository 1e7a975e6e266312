// A frozen picture, in front of the live ones.
import {Board} from '../src/index.js';
import {$, leaveFullScreen, setText} from './dom.js';

/** @type {(call: import('../src/index.js').Call, board: Board) => string} */
function caption(call, {still, by}) {
  if (!still) return '';
  const nameOf = (/** @type {string} */ party) => call.parties.get(party)?.displayName ?? party;
  const who = by == call.party ? 'You' : nameOf(by) || 'Somebody', whose = still.party == call.party ? 'your' : still.party == by ? 'their own' : `${nameOf(still.party)}’s`;
  return `${who} froze ${whose} picture. ${still.exact ? 'Draw on it to point.' : 'This one is from a moment later, so the marks may be out of place.'}`;
}

/** @param {import('../src/index.js').Call} call */
export function frozenPicture(call) {
  const board = new Board(call), section = $('frozen');
  section.prepend(Object.assign(board.canvas, {role: 'img', ariaLabel: 'The frozen picture'}));
  board.addEventListener('change', () => {
    const focused = $('stage').contains(document.activeElement) || section.contains(document.activeElement);
    section.hidden = !board.still;
    $('stage').inert = !!board.still;
    setText($('frozen-caption'), caption(call, board));
    $('undo').hidden = !board.still?.exact;
    if (board.still) leaveFullScreen();
    if (focused) $(board.still ? 'thaw' : 'mute').focus();
  });
  $('undo').onclick = () => board.undo();
  $('thaw').onclick = () => board.close();
  return board;
}
