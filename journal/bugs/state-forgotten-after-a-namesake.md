# A muted party that came back after a namesake was shown as unmuted (H7)

**How it showed.** A party that was muted, with its camera off, slept while another device used its name. Once it was back, its peer had it as unmuted for the rest of the call.
And each new handshake with the same stay told the application "unmuted", and a moment later "muted".

**Found by** an independent review of the latest fixes.

**Cause.** The peer began its record of that party afresh, but their channel went on, so the sender had nothing new to tell. At a new channel the state was cleared, since only a state that is not the default was ever sent.

**Fix.** The last state is kept with the channel that it came by. A new channel leaves the old state standing, and a party that has ever had a state begins each channel with its present one.

**Test.** `TestAMutedPartyIsStillMutedWhenItComesBackAfterANamesake` and `TestANewHandshakeTellsOnlyOfStatesThatChanged` fail without the fix.

**Cost.** One record of two bytes in some new channels.

**Review.** An independent review ran 15 calls with such visits on real processes, and 60 random ones in the simulator. Each muted party was shown as muted at the end.
