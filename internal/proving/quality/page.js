// One party of the benchmark. It shows the other's picture, and notes when each numbered frame left its own camera.

const settings = Object.fromEntries(new URLSearchParams(location.search));
let notes = '';
/** @type {(what: string, value: unknown, at?: number) => void} */
const note = (what, value, at = Date.now()) => notes += `${what} ${at} ${value}\n`;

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

/** @param {string} from */
async function load(from) {
  /** @type {typeof import('../../../clients/web/index.js', {with: {'resolution-mode': 'import'}})} */
  const {Call} = await import(`${from}/src/index.js`);
  const call = new Call({...settings, url: settings.url, token: location.hash.slice(1), records: !!settings.records});
  await call.ready;
  return call;
}

async function join() {
  if (settings.visit == '2' && !sessionStorage.visited) {
    await load('/far');
    sessionStorage.visited = true;
    return location.reload();
  }
  // Voice processing is off, so that the sound's score is the call's and not the filters'.
  const media = await navigator.mediaDevices.getUserMedia({
    video: {width: 1280, height: 720, frameRate: 30},
    audio: {echoCancellation: false, noiseSuppression: false, autoGainControl: false, channelCount: 1},
  });
  const [camera] = media.getVideoTracks(), [microphone] = media.getAudioTracks(), [stage] = document.getElementsByTagName('main');
  noteCaptures(camera.clone());
  const loaded = settings.visit == '0' ? await load('') : undefined;
  await fetch('/ready');
  const call = loaded ?? await load('/far');
  note('loaded', '');
  call.addEventListener('roster', () => call.parties.forEach(({video}) => video.isConnected || stage.replaceChildren(video)));
  call.addEventListener('records', ({detail}) => detail.trim().split('\n').forEach(line => note('record', line)));
  call.setAudio(microphone);
  call.setVideo(camera);
  await call.join();
  note('joined', '');
  setInterval(() => call.parties.forEach(({video}) => note('lines', video.height)), 250);
}

setInterval(() => {
  fetch('/notes', {method: 'POST', body: notes});
  notes = '';
}, 1000);
join().catch(error => note('error', error));
