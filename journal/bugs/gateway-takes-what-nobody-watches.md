# A call with a tool that only sends was stored as frozen (DE5, DE7)

**Found** by an independent test of devices.

**How it showed.** On a clean link, half the seconds were bad, and a processor was blamed. The gateway also downloaded 2.5 Mbit/s that nobody watched. Opus of over 400 kbit/s was dropped with no word.

**Cause.** Every camera and microphone stayed wanted, and what no tool took was ruled lost. The errors of writing a frame were ignored.

**Fix.** One function asks for just the tracks that some session watches, whenever a session, a party or a track comes or goes. A refused frame's error is in `unsent`.

**Cost.** A new watcher's sound begins a round trip later.

**Tests.** `TestWithNoWatcherNothingCountsAsPlayedAtEitherEnd`, `TestAPictureThatTheTokenBarsHasThatForItsReason`.
