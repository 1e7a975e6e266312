# A phone that had slept was never seen or heard again (W1)

**How it showed.** After 1 s of sleep, even before the call, 0 of 500 frames played, and no error was given.

**Found by** the independent review of `a965b38`.

**Cause.** The facade made a frame's time by adding to the moment when the library loaded. That kept the old date, and the SDK takes the older of a time's two readings, so every frame looked as old as all sleep since.

**Fix.** `Now` uses the clock that counts sleep, and a frame's time is counted back from the present.

**Test.** The one in `clients/phone/sleep_test.go`, which is the first case. It moves the date of loading. No machine was suspended.

**Cost.** None.

**Review.** `TestAPhonePlaysNothingOld` sends frames that are a deadline old through the facade, among fresh ones, and none plays. By reading: a sleep or a step of the date between capture and `WriteVideo` makes that one frame look older, never younger. Nothing was found.
