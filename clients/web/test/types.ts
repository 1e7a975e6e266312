// Compiled, and never run: the types must allow what the README does.
import {Call, CallError, missing, resubmit, type Report} from 'harborline';

const call = new Call({url: 'https://c0.example.org', token: '', longLink: true});
call.addEventListener('message', ({detail}) => detail.text.length);
call.addEventListener('roster', () => document.body.append(...[...call.parties.values()].map(party => party.video)));
call.setVideo(null, {screen: missing().length == 0});
await call.join().catch(error => error instanceof CallError && error.reason == 'full');
const reports: (Report | null)[] = [await call.hangup(), ...await resubmit()];
// @ts-expect-error: the roster is the call's to change
call.parties.clear();
call.addEventListener('track', ({detail: {track}}) => track.want({kbps: track.video?.width}));
call.publish(new MediaStreamTrack(), {name: 'chest', content: 'music'}).then(publication => publication.close());
