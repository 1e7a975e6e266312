// What both examples' pages do: get a token, join, show the others, record, pass files and leave.
import {Call, Input} from 'harborline';
import {add, button, controls, note, recording, status} from './dom.js';
import {passFiles} from './files.js';
import {showPictures} from './stage.js';
import {describe} from './words.js';

// Longer than a double click, whose second half would undo the first.
const SETTLE_MS = 1500;

/** @type {(method: string, path: string) => Promise<any>} */
async function ask(method, path) {
  const response = await fetch(path, {method, headers: {Invitation: location.hash.slice(1)}});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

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

const stopRecording = async () => note(`Saved as ${await ask('DELETE', '/recorder')}`);

/** @type {(call: Call, mayRecord: boolean) => void} */
function showRecording(call, mayRecord) {
  const record = button('Record', () => Promise.all([call.recording ? stopRecording() : ask('PUT', '/recorder'), new Promise(wake => setTimeout(wake, SETTLE_MS))]));
  record.hidden = !mayRecord;
  call.addEventListener('recording', () => {
    recording.textContent = call.recording ? 'This call is being recorded' : '';
    record.textContent = call.recording ? 'Stop recording' : 'Record';
    if (!call.recording && call.state == 'joined') note('The recording has stopped.');
  });
}

/** @param {MediaTrackConstraints} [wishes] For the camera. */
export async function enter(wishes) {
  addEventListener('error', ({error}) => status.textContent = error?.message);
  addEventListener('hashchange', () => location.reload());
  const {url, token, role, mayRecord} = await ask('POST', '/token');
  const call = new Call({url, token, pointing: true}), ownPicture = showPictures(call);
  const draw = () => {
    document.body.dataset.state = call.state;
    status.textContent = describe(call);
  };
  for (const name of ['state', 'trouble', 'roster']) call.addEventListener(name, draw);
  draw();
  button('Join', () => call.join()).id = 'join';

  /** @type {(label: string, input: Input, send: (track: MediaStreamTrack | null) => void) => void} */
  const device = (label, input, send) => {
    if (!call.maySend(label.toLowerCase())) return;
    const toggle = button(label, () => void input.toggle());
    input.addEventListener('change', () => {
      send(input.track);
      toggle.ariaPressed = String(input.on);
      if (input.error) note(`${label}: ${input.error.message}`);
    });
    call.addEventListener('state', () => call.state == 'joining' ? input.open() : call.state == 'joined' || input.close());
  };
  const showCamera = ownPicture('You');
  device('Microphone', new Input('audio'), track => call.setAudio(track));
  device('Camera', new Input('video', wishes), track => (call.setVideo(track), showCamera(track)));
  showRecording(call, mayRecord);
  passFiles(call);
  tellWhoLeaves(call);
  // It may appear under the second half of a double tap on Join.
  button('Leave', ({detail}) => detail < 2 && Promise.all([mayRecord && call.recording && stopRecording(), call.hangup()])).id = 'leave';

  return {
    role,

    /** @type {(label: string, options: import('harborline').PublishOptions, open: () => Promise<MediaStream>) => void} */
    offer(label, options, open) {
      if (!call.maySend(options.name)) return;
      const show = ownPicture(`You: ${options.name}`);
      /** @type {import('harborline').Publication | undefined} */
      let sent;
      const toggle = button(label, async () => {
        if (sent?.closed === false) return sent.close();
        const [track] = (await open()).getTracks();
        sent = await call.publish(track, options).catch(error => (track.stop(), Promise.reject(error)));
        sent?.addEventListener('close', () => (track.stop(), show(null), toggle.ariaPressed = 'false'));
        show(track);
        toggle.ariaPressed = 'true';
      });
    },

    /** @param {{sendKbps: number, receiveKbps: number}} limits */
    cap(limits) {
      call.setLimits(limits);
      // The count goes on through a reload, for as long as the tab does.
      const used = add(controls, 'small'), key = `used${location.hash}`, before = Number(sessionStorage.getItem(key));
      setInterval(async () => {
        const {sentBytes, receivedBytes} = await call.stats(), bytes = before + sentBytes + receivedBytes;
        sessionStorage.setItem(key, String(bytes));
        used.textContent = `${(bytes / 1e6).toFixed(1)} MB used, at up to ${limits.sendKbps + limits.receiveKbps} kbit/s`;
      }, 1000);
    },
  };
}
