// A tile for each party and each of their pictures, and the frozen one in front of them.
import {Board} from 'harborline';
import {add, button, stage, voices} from './dom.js';
/** @import {Call, Party, Track} from 'harborline' */

/** @type {(party: Party, source: Party | Track) => string} */
function cover(party, source) {
  if (!party.reachable) return 'Connection lost';
  return source.frozen ? 'Waiting for the picture…' : '';
}

/** @type {(party: Party, source: Party | Track) => string} */
function caption(party, source) {
  if (source != party) return `${party.displayName}: ${source.name}`;
  const sounds = [...party.tracks.values()].filter(track => !track.video && !party.muted).map(track => `${track.name} on`);
  return [`${party.displayName} (${party.role})`, ...party.muted ? ['muted'] : [], ...party.reachable ? sounds : ['connection lost']].join(', ');
}

/** @param {Call} call */
export function showPictures(call) {
  const board = new Board(call), live = add(stage, 'div', {id: 'live'}), frozen = add(stage, 'div', {id: 'frozen', hidden: true});
  frozen.append(board.canvas);
  const hint = add(frozen, 'p'), news = add(frozen, 'p', {className: 'news', role: 'status'});
  let lines = 0;
  /** @type {(now: number) => void} */
  const count = now => undo.disabled = !(lines = now);
  const undo = button('Undo', () => (board.undo(), count(lines - 1)), frozen);
  board.canvas.addEventListener('gotpointercapture', () => count(lines + 1));
  // A board closes for everyone only where it was frozen, so a message asks the others to close theirs.
  const closing = () => JSON.stringify(['back to live', board.still?.party, board.still?.track, board.still?.frame]);
  button('Back to live', () => {
    const message = closing();
    board.close();
    return call.send(message);
  }, frozen);
  call.addEventListener('message', ({detail}) => detail.text == closing() && board.close());
  board.addEventListener('change', () => {
    count(0);
    live.hidden = !!board.still;
    frozen.hidden = !board.still;
    hint.textContent = board.still?.exact ? 'Frozen. Draw on it to point.' : 'Frozen a moment later, so marks may be out of place.';
  });
  board.addEventListener('covered', () => {
    news.textContent = board.covered.map(({party, track}) => `${party.displayName} is now showing their ${track}. Go back to live to see it.`).join(' ');
  });

  /** @type {Map<Party | Track, {figure: HTMLElement, label: HTMLElement}>} */
  const tiles = new Map();
  const newTile = (/** @type {Party | Track} */ source) => {
    const figure = add(live, 'figure');
    figure.append(source.element ?? '');
    button('Freeze', () => board.freeze(source), figure);
    return {figure, label: add(figure, 'figcaption')};
  };
  call.addEventListener('track', ({detail}) => detail.track.want());
  call.addEventListener('roster', () => {
    const gone = new Set(tiles.keys());
    for (const party of [...call.parties.values()].filter(party => !party.recorder)) {
      for (const source of [party, ...party.tracks.values()].filter(source => source.video)) {
        const tile = tiles.get(source) ?? newTile(source);
        tiles.set(source, tile);
        gone.delete(source);
        tile.figure.dataset.cover = cover(party, source);
        const home = source == party && party.cameraOff ? voices : live;
        if (tile.figure.parentNode != home) home.append(tile.figure);
        tile.label.textContent = caption(party, source);
      }
    }
    for (const source of gone) {
      tiles.get(source)?.figure.remove();
      tiles.delete(source);
    }
  });

  /** Returns a function that shows one of this party's own pictures, or with null hides it. */
  return (/** @type {string} */ textContent, /** @type {string} */ name) => {
    const figure = add(live, 'figure', {className: 'own', hidden: true}), video = add(figure, 'video', {muted: true, autoplay: true, playsInline: true});
    figure.dataset.cover = '';
    button('Freeze', () => board.freeze({freeze: () => call.freeze(name)}), figure);
    add(figure, 'figcaption', {textContent});
    return (/** @type {MediaStreamTrack | null} */ track) => {
      figure.hidden = track?.kind != 'video';
      video.srcObject = track && new MediaStream([track]);
    };
  };
}
