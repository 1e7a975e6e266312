// Gives a page small pictures of one colour, tones, and the means to tell them.
export function props() {
  self.picture = colour => {
    const canvas = Object.assign(document.createElement('canvas'), {width: 160, height: 96}), pen = canvas.getContext('2d');
    self.drawing = setInterval(() => {
      Object.assign(pen, {fillStyle: colour}).fillRect(0, 0, 160, 96);
      Object.assign(pen, {fillStyle: 'white'}).fillRect(150 * Math.random(), 0, 9, 9);
    }, 33);
    return canvas.captureStream().getTracks()[0];
  };
  self.colourOf = ({video}) => {
    const pen = new OffscreenCanvas(8, 8).getContext('2d');
    pen.drawImage(video, 0, 0, 8, 8);
    return ['red', 'lime', 'blue'].filter((_, i) => pen.getImageData(4, 4, 1, 1).data[i] > 128).join();
  };
  self.tone = frequency => {
    const context = new AudioContext(), source = new OscillatorNode(context, {frequency}), out = new MediaStreamAudioDestinationNode(context);
    source.connect(new GainNode(context, {gain: 0.3})).connect(out);
    source.start();
    return out.stream.getTracks()[0];
  };
  self.pitchOf = source => {
    if (!source.ear) {
      const context = new AudioContext();
      source.ear = context.createMediaStreamSource(new MediaStream([source.audio])).connect(new AnalyserNode(context, {fftSize: 8192}));
    }
    const {ear} = source, levels = new Float32Array(ear.frequencyBinCount);
    ear.getFloatFrequencyData(levels);
    const loudest = Math.max(...levels);
    return loudest > -60 && 50 * Math.round(levels.indexOf(loudest) * ear.context.sampleRate / ear.fftSize / 50);
  };
  self.nurse = () => call.parties.get('nurse');
}
