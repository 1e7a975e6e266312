// One party of the benchmark. It shows the other's picture, and notes when each numbered frame left its own camera.
import {connect} from './plain.js';

const settings = Object.fromEntries(new URLSearchParams(location.search));
let notes = '';
/** @type {(what: string, value: unknown, at?: number) => void} */
const note = (what, value, at = Date.now()) => notes += `${what} ${at} ${value}\n`;

const me = settings.party, scored = me == 'field' || me == 'desk', partner = me == 'field' ? 'desk' : 'field';
const others = ['field', 'desk', ...Array.from({length: Number(settings.extras)}, (_, i) => `extra${i}`)].filter(name => name != me);
const [stage, aside] = document.querySelectorAll('main, aside');
/**
 * To leave the CPU to the field party, the others look at no picture but the one that is scored.
 * @type {(watcher: string, sender: string) => boolean}
 */
const watches = (watcher, sender) => watcher == 'field' || watcher == 'desk' && sender == 'field';
/** @type {(from: string, picture: Element) => void} */
function show(from, picture) {
  if (picture.isConnected || !watches(me, from)) return;
  if (from == partner) stage.replaceChildren(picture);
  else aside.append(picture);
}

/** @param {MediaStreamTrack} track */
async function noteCaptures(track) {
  const CELL = 32, BITS = 10;
  const reader = new MediaStreamTrackProcessor({track}).readable.getReader(), strip = new Uint8Array(CELL * BITS * 3);
  for (let frame; (frame = (await reader.read()).value); frame.close()) {
    const at = Date.now();
    await frame.copyTo(strip, {rect: {x: 0, y: CELL / 2, width: CELL * BITS, height: 2}});
    let number = 0;
    for (let i = 0; i < BITS; i++) number |= strip[CELL * i + CELL / 2] >> 7 << i;
    note('capture', number, at);
  }
}

/** @type {(from: string) => Promise<typeof import('../../../clients/web/index.js', {with: {'resolution-mode': 'import'}})>} */
const client = from => import(`${from}/src/index.js`);

/** @typedef {(camera: MediaStreamTrack, microphone: MediaStreamTrack) => Promise<unknown>} Start */

/** @type {(from: string) => Promise<Start>} */
async function loadHarborline(from) {
  const {Call} = await client(from);
  const call = new Call({...settings, url: settings.url, token: location.hash.slice(1), records: true});
  await call.ready;
  call.addEventListener('roster', () => call.parties.forEach(party => watches(me, party.name) ? show(party.name, settings.canvas ? party.video : party.element) : party.want('camera', false)));
  call.addEventListener('records', ({detail}) => detail.trim().split('\n').forEach(line => note('record', line)));
  return (camera, microphone) => {
    call.setAudio(microphone);
    call.setVideo(camera);
    return call.join();
  };
}

/** @type {Start} */
const startPlain = (camera, microphone) => Promise.all(others.map(other => {
  const media = new MediaStream(watches(other, me) ? [microphone, camera] : [microphone]);
  return connect(me, other, media, {show: video => show(other, video), sharp: !!settings.sharp});
}));

/** @param {string} from */
const load = from => settings.stack == 'plain' ? startPlain : loadHarborline(from);

async function join() {
  if (settings.visit == '2' && !sessionStorage.visited) {
    await (await client('/far')).prefetch();
    sessionStorage.visited = true;
    return location.reload();
  }
  const height = scored ? 720 : 360, latency = settings.stack == 'plain' ? {} : {latency: 0.01}; // as an Input asks
  // Voice processing is off, so that the sound's score is the call's and not the filters'.
  const media = await navigator.mediaDevices.getUserMedia({
    video: {width: height * 16 / 9, height, frameRate: 30},
    audio: {echoCancellation: false, noiseSuppression: false, autoGainControl: false, channelCount: 1, ...latency},
  });
  const [camera] = media.getVideoTracks(), [microphone] = media.getAudioTracks();
  if (scored) noteCaptures(camera.clone());
  const loaded = settings.visit == '0' ? await load('') : undefined;
  await fetch('/ready');
  const start = loaded ?? await load('/far');
  note('loaded', '');
  await start(camera, microphone);
  note('joined', '');
  setInterval(() => stage.querySelectorAll('canvas, video').forEach(picture => note('lines', linesOf(picture))), 250);
}

/** @param {Element} picture */
const linesOf = picture => picture instanceof HTMLVideoElement ? picture.videoHeight : /** @type {HTMLCanvasElement} */ (picture).height;

setInterval(() => {
  fetch('/notes', {method: 'POST', body: notes});
  notes = '';
}, 1000);
join().catch(error => note('error', error));
