// The self-test: this device calls itself through a relay, as two parties, and says how that went. Its address ends with #TOKEN,TOKEN.
import {Call, Input, missing} from '../src/index.js';
import {url} from './cluster.js';
import {$} from './dom.js';
import {measure, verdictOn} from './selftest-figures.js';

const WARM_MS = 4000, MEASURED_MS = 6000, PATIENCE_MS = 20000;

const sleep = (/** @type {number} */ ms) => new Promise(wake => setTimeout(wake, ms));

/** @type {(name: string, value: unknown) => void} */
const note = (name, value) => $('result').append(`${name}: ${value}\n`);

/** Stand-ins for a camera and a microphone that are missing or refused. */
const made = {
  /** @param {AbortSignal} signal */
  video(signal) {
    const canvas = Object.assign(document.createElement('canvas'), {width: 640, height: 360}), pen = canvas.getContext('2d');
    const timer = setInterval(() => {
      if (pen) pen.fillStyle = `hsl(${performance.now() / 10} 70% 50%)`;
      pen?.fillRect(640 * Math.random() - 60, 360 * Math.random() - 60, 120, 120);
    }, 1000 / 30);
    signal.addEventListener('abort', () => (clearInterval(timer), canvas.remove()));
    document.body.append(canvas); // WebKit captures only what it shows
    return canvas.captureStream().getTracks()[0];
  },
  /** @param {AbortSignal} signal */
  audio(signal) {
    const context = new AudioContext(), tone = new OscillatorNode(context), out = new MediaStreamAudioDestinationNode(context);
    tone.connect(out);
    tone.start();
    signal.addEventListener('abort', () => context.close());
    return out.stream.getTracks()[0];
  },
};

/** @type {(kind: 'audio' | 'video', signal: AbortSignal) => Promise<MediaStreamTrack>} */
async function open(kind, signal) {
  const input = new Input(kind);
  signal.addEventListener('abort', () => input.close());
  await Promise.race([input.open(), sleep(PATIENCE_MS)]);
  const {width, height, sampleRate} = input.track?.getSettings() ?? {}, found = kind == 'video' ? `${width} by ${height}` : `${sampleRate} Hz`;
  note(kind == 'video' ? 'Camera' : 'Microphone', input.track ? found : `none (${input.error?.name ?? 'no answer'}), so one is made up`);
  return input.track ?? made[kind](signal);
}

/** @param {AbortSignal} signal */
async function run(signal) {
  const tokens = location.hash.slice(1).split(',');
  note('Browser', navigator.userAgent);
  note('Cores', navigator.hardwareConcurrency);
  if (missing().length) return `No: this browser lacks ${missing().join(', ')}.`;
  if (tokens.length != 2) return 'This link needs two tokens for one call, after a # and with a comma between them.';

  const began = performance.now(), [sender, receiver] = tokens.map(token => new Call({url, token, records: true}));
  signal.addEventListener('abort', () => [sender, receiver].forEach(call => call.hangup().catch(() => {})));
  if (sender.id != receiver.id || sender.party == receiver.party) return 'This link needs the tokens of two parties to one call.';
  sender.addEventListener('progress', ({detail}) => $('verdict').textContent = `Loading… ${Math.round(100 * detail)}%`);
  const [sent, got] = [sender, receiver].map(call => {
    /** @type {import('./selftest-figures.js').Line[]} */
    const lines = [];
    call.addEventListener('records', ({detail}) => lines.push(...detail.trim().split('\n').map(line => JSON.parse(line))));
    return lines;
  });
  receiver.addEventListener('roster', () => receiver.parties.forEach(party => {
    party.volume = 0; // or it would howl
    if (!party.element.isConnected) $('picture').replaceChildren(party.element);
  }));
  const joined = Promise.all([sender.join(), receiver.join()]); // at once, while the click still counts
  joined.catch(() => {});
  await sender.ready;
  note('Download and start', `${((performance.now() - began) / 1000).toFixed(1)} s`);
  $('verdict').textContent = 'Calling…';
  sender.setAudio(await open('audio', signal));
  sender.setVideo(await open('video', signal));
  if (!await Promise.race([joined, sleep(PATIENCE_MS)])) return `No: it could not join a call (${sender.trouble ?? receiver.trouble}).`;

  await sleep(WARM_MS);
  const from = sent.at(-1)?.t_us ?? 0;
  await sleep(MEASURED_MS + 1000); // the last frames have yet to be told of
  const figures = measure(sent, got, from, from + 1000 * MEASURED_MS), {received} = await receiver.stats();
  note('Way to the relay', received?.rtp ? 'UDP' : received?.webSocket ? 'WebSocket' : 'none');
  note('Picture', figures.fps ? `${figures.codec}, ${figures.lines} lines, ${figures.fps} a second, ${figures.pictureMs} ms late` : `none (${figures.codec})`);
  note('Sound', figures.soundPercent ? `${figures.soundPercent}% played, ${figures.soundMs} ms late, besides the devices' own delay` : 'none');
  note('Held back by', sender.quality.why);
  note('Trouble', sender.trouble ?? receiver.trouble ?? 'none');
  return verdictOn(figures);
}

$('start').onclick = async () => {
  const life = new AbortController();
  $('start').hidden = true;
  const verdict = await run(life.signal).catch(error => `No: ${error.message}.`);
  life.abort();
  $('picture').replaceChildren();
  note('Verdict', $('verdict').textContent = verdict);
  $('copy').hidden = false;
};
$('copy').onclick = () => navigator.clipboard.writeText($('result').textContent);
