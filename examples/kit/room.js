// What both examples' pages do: get a token, join, show the others, record, pass files and leave.
import {Call} from 'harborline';
import {ask} from './ask.js';
import {useDevices} from './devices.js';
import {add, button, controls, note, status} from './dom.js';
import {passFiles} from './files.js';
import {keep, kept} from './kept.js';
import {showRecording, stopRecording} from './recording.js';
import {showPictures} from './stage.js';
import {describe} from './words.js';

/** @param {Call} call */
function tellWhoLeaves(call) {
  /** @type {import('harborline').Party[]} */
  let people = [];
  call.addEventListener('roster', () => {
    if (call.state != 'joined' && call.state != 'joining') return;
    for (const {name, displayName} of people) if (!call.parties.has(name)) note(`${displayName} has left.`);
    people = [...call.parties.values()].filter(party => !party.recorder);
  });
}

/** @param {MediaTrackConstraints} [wishes] For the camera. */
export async function enter(wishes) {
  addEventListener('error', ({error}) => status.textContent = error?.message);
  addEventListener('hashchange', () => location.reload());
  const {url, token, role, mayRecord} = await ask('POST', kept('moving') ? '/move' : '/token');
  keep('moving', false);
  const call = new Call({url, token, pointing: true}), ownPicture = showPictures(call);
  const move = button('Use this device', () => (keep('moving', true), location.reload()));
  move.id = 'move';
  const draw = () => {
    move.hidden = call.error?.reason != 'in_use';
    document.body.dataset.state = call.state;
    status.textContent = describe(call);
  };
  for (const name of ['state', 'trouble', 'roster']) call.addEventListener(name, draw);
  draw();
  button('Join', () => call.join()).id = 'join';

  const offer = useDevices(call, ownPicture, wishes);
  showRecording(call, mayRecord);
  passFiles(call);
  tellWhoLeaves(call);
  // It may appear under the second half of a double tap on Join.
  button('Leave', ({detail}) => detail < 2 && Promise.all([mayRecord && call.recording && stopRecording(), call.hangup()])).id = 'leave';

  return {
    role,
    offer,

    /** @param {{sendKbps: number, receiveKbps: number}} limits */
    cap(limits) {
      call.setLimits(limits);
      // The count goes on through a reload, for as long as the tab does.
      const used = add(controls, 'small'), before = kept('used') ?? 0;
      setInterval(async () => {
        const {sentBytes, receivedBytes} = await call.stats(), bytes = before + sentBytes + receivedBytes;
        keep('used', bytes);
        used.textContent = `${(bytes / 1e6).toFixed(1)} MB used, at up to ${limits.sendKbps + limits.receiveKbps} kbit/s`;
      }, 1000);
    },
  };
}
