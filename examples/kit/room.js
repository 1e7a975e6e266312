// What both examples' pages do: get a token, join, show the others, record, pass files and leave.
import {Call, Input} from 'harborline';
import {add, button, controls, note, recording, status} from './dom.js';
import {passFiles} from './files.js';
import {showPictures} from './stage.js';

/** @type {(method: string, path: string) => Promise<any>} */
async function ask(method, path) {
  const response = await fetch(path, {method, headers: {Invitation: location.hash.slice(1)}});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** @param {Call} call */
function describe({state, error, trouble, parties, displayName}) {
  if (error) return `The call ended: ${error.message}`;
  if (trouble) return trouble == 'sound_blocked' ? 'Tap anywhere for sound.' : `Trouble: ${trouble.replaceAll('_', ' ')}. Still trying.`;
  const joined = [...parties.values()].some(party => !party.recorder) ? '' : 'Nobody else is here.';
  return {new: `${document.title}, as ${displayName}`, joining: 'Joining…', joined, leaving: 'Leaving…', ended: 'You have left. Reload to join again.'}[state];
}

/** @type {(call: Call, mayRecord: boolean) => void} */
function showRecording(call, mayRecord) {
  const record = button('Record', async () => call.recording ? note(`Saved as ${await ask('DELETE', '/recorder')}`) : ask('PUT', '/recorder'));
  record.hidden = !mayRecord;
  call.addEventListener('recording', () => {
    recording.textContent = call.recording ? 'This call is being recorded' : '';
    record.textContent = call.recording ? 'Stop recording' : 'Record';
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
  button('Leave', () => call.hangup()).id = 'leave';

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
      const used = add(controls, 'small');
      setInterval(async () => {
        const {sentBytes, receivedBytes} = await call.stats();
        used.textContent = `${((sentBytes + receivedBytes) / 1e6).toFixed(1)} MB used, at up to ${limits.sendKbps + limits.receiveKbps} kbit/s`;
      }, 1000);
    },
  };
}
