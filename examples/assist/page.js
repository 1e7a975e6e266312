import {enter} from '../kit/room.js';

const room = await enter({facingMode: 'environment'});

room.offer('Share screen', {name: 'screen', content: 'detail'}, () => navigator.mediaDevices.getDisplayMedia());

// That is at most 450 MB an hour.
if (room.role == 'technician') room.cap({sendKbps: 700, receiveKbps: 300});
