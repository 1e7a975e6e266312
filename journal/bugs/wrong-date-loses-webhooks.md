# One coordinator whose date is weeks ahead loses webhooks (Z7)

**How it showed.** In the play `nodedates`, seed 60979, at 53d2871. While the first coordinator's date was 45 days ahead, for 8 s, 251 stored reports were told by nobody (S8, S9). The reports were kept.

**Found by** the outside check, with real processes.

**Cause.** A coordinator gives up on an event that is over seven days old by its own date, before any try. Since K10's fix it also counts that event as done, so the others skip it.

**Fix.** An event's age is judged by the earliest date that the coordinators' clocks allow, if one is wrong. A coordinator that has not yet caught up gives up on nothing.

**Test.** `TestOneCoordinatorsWrongDateLosesNoWebhook` failed before. The first case lost no webhook with a trial of this fix, nor at 13d2a17, and nor did a new seed.

**Cost.** None was seen.

**Review.** An independent review found the bug, and its trial went by the agreed date. By reading, that is a coordinator's own until it has heard two others, so one that restarted with a wrong date would still have given up. Hence the earliest.
A second review found the mirror case. Beside a dead coordinator, one that restarts with its date a week behind dates its events so, and the third gave them up for both.
An event's age now counts from the latest that it can have been heard: `TestAnEventThatIsDatedTooEarlyIsNotGivenUpByAnother` failed before. That case was not run with real processes, and such an event's timestamp is still wrong.
