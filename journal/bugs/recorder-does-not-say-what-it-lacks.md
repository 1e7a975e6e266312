# The recorder exited with 0, and said little or nothing, with a party or 12 s of speech missing (CO2, CO4, CO11, US6, LX3, LX4)

**Found** by independent tests of the connectors, and of ordinary surroundings.

**How it showed.** A party whose token had expired was not in the file, nor was a camera that gave only skipped frames, and nothing said so. A cut of 12 s was stated as 100 ms or not at all, if a stop, a mute or a redial followed it.
A second person under one party's name was filed under the first one's.

**Cause.** The statement was a count of `Lost` events, which come only with later frames. A name was looked up once.

**Fix.** Four times a second the recorder takes the endpoint's `Attendance`: each stay, when it dialled and was last heard, and since when each of its sources has been on or off.
Any time that is neither in the file nor known to have been off is stated, with its place. Verdicts now only excuse the skipped ticks of short gaps.
A party that was unmet or apart, or is only in the recorder's report, and a track with no frame, exit with 1. Names go by stay.

**What failed.** Held against what each party had on, the first version left 27 of 2,547 seconds unstated. After the recorder was paused, pictures from its socket were kept, but all at one instant.
They now get their own places, or else are stated. The audit then found a recorder that missed its killed predecessor, so a party's note now says if it only receives.
An independent test found a screen unstated that was shown only during a cut (RE3). A track that is first told of after an outage is now due from its start.
It also found a second stay unstated that fell within a cut (RE6), so the report is read by stay.

**What an hour left.** An hour with faults left 8 of 10,847 seconds unstated. A harsher repeat, with a mute, a screen or a redial every 4 s and a fault every 10, left 143 of 36,301, from five causes:

| How it showed | Cause | Fix |
|---|---|---|
| A screen of 2.9 s was not mentioned. | It was shown while the recorder was paused, and its party left before that was told of. | The times at which each party was not heard are stated, for "any other track". |
| 19 s of a party that dialled during a cut | Until its clock is known, a stay seems to have dialled as it was met. | It counts as unmet until then. |
| Up to 20 s of a screen that began during a cut | A track that has never been off is dated from its party's dial, which was before the cut. | Any that is first told of just after an outage is due from its start. |
| 1.3 s of a screen, just before it closed | Any change in the next 2 s passed for a pause within the gap. | Only a pause that ended with the gap excuses it. That is noted at once, since a second mute would hide it (CM2, from a test of this fix). |
| 1.04 s of speech had no place. | A gap needed 1.1 s. | It needs 1 s, as the manual says. |

Three calls of 21 minutes then left 9 of 19,865 seconds, all of one stay that fell within a pause of the recorder. Its predecessor's word of a mute had waited in the socket, and was taken to hold until it was read.
That time is now stated too.

**Word that is late with no outage.** A track that had never been off did not say when it began, so its first second or two were not stated. A sender now dates it. Words that were held up come together, and a look saw only the last, so the receiver also keeps when a source went on.

**A party that had crashed.** It stays listed, and counted as missing, so a whole recording exited with 1. The coordinators cannot say, since a call needs none.
Each party now tells a recorder in which slots it has heard anybody (record 9, which older releases ignore). One that was listed from the start, and that none has heard, is named but is not missing.
An independent test found that this excused two who talked only to each other (LX3). So the recorder must have met everybody else (`TestTwoPartiesThatARecorderCannotMeetMayHearEachOther`).
It also excused a crashed party that came back while the recorder had no media (LX4). A later stay now ends the excuse, whether the coordinators or the report tell of it.

**The hour, repeated.** Three calls ran for an hour on a busy machine, each with three parties, an expired token, a latecomer, a mute, screen, crash or redial every 4 s, and cuts, pauses and kills of parties, the recorder, relays and coordinators.
Every captured frame was stamped, and looked for in the file. Of 54,730 seconds of tracks, no run of over a second was both missing and unstated. The statements came to 24,131 seconds, rounded outwards and with what may have been muted.
That build had the dating of tracks, but not yet the word on crashed parties.

**Cost.** A party that is muted while it cannot be reached is stated too, as "up to". The coordinators do not name a party that is apart, so neither can the recorder.

**Tests.** `TestARecordingStatesWhatItLacks`, `TestARecordingStatesWhenItCannotKnowAPartysTracks`, `TestAPartyThatOnlyTheReportKnowsOfIsMissing`, `TestEachStayIsRecordedUnderItsOwnName`,
`TestAttendanceSaysWhenATrackBeganThoughThatIsHeardLate`, `TestAPartyThatCrashedBeforeTheRecorderCameIsNotMissing`, `TestARecorderIsToldWhetherTheOthersHaveHeardAPartyThatItCannotMeet`.
