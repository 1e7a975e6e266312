import {plugged} from '../kit/devices.js';
import {enter} from '../kit/room.js';

const room = await enter(), {mediaDevices} = navigator;

// Each of these buttons is there only if the token allows its track.
room.offer('Exam camera', {name: 'exam', priority: 'high'}, async () => mediaDevices.getUserMedia({video: {deviceId: await plugged('videoinput'), height: 720}}));
room.offer('Stethoscope', {name: 'stethoscope', content: 'music'}, async () => mediaDevices.getUserMedia({
  audio: {deviceId: await plugged('audioinput'), echoCancellation: false, noiseSuppression: false, autoGainControl: false},
}));
room.offer('Share screen', {name: 'screen', content: 'detail'}, () => mediaDevices.getDisplayMedia());

// The rest of the clinic needs its line too.
if (room.role == 'nurse') room.cap({sendKbps: 1500, receiveKbps: 1000});
