# After a mute of 11 minutes, a gateway's watcher heard nothing (H4)

**How it showed.** A party spoke again after 11 to 22 minutes of silence. Chromium, as a watcher, dropped its sound for up to 11 minutes more, while both confirmed ledgers counted that as played.

**Found by** an independent review of the clients.

**Cause.** The RTP sequence number stepped by every tick that was skipped. A step of over 32,768 is one back, and SRTP drops what follows as replays.

**Fix.** It steps by 10 at most, and the timestamp carries the rest.

**Test.** `TestAWatcherHearsAPartyAgainAfterALongMute` fails without the fix.

**Cost.** None.

**Review.** An independent review read the fix, and reran the first case on real processes, with ticks sped up: after mutes of 30,000 and 33,600 ticks, Chromium received all of the next 500 sounds.
