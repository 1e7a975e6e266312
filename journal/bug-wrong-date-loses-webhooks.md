# One coordinator whose date is weeks ahead loses webhooks (Z7)

**How it showed.** In the play `nodedates`, seed 60979, at 53d2871. While the first coordinator's date was 45 days ahead, for 8 s, 251 stored reports were told by nobody (S8, S9). The reports were kept.

**Cause.** A coordinator gives up on an event that is over seven days old by its own date, before any try. Since K10's fix it also counts that event as done, so the others skip it.

**Test.** `TestOneCoordinatorsWrongDateLosesNoWebhook` fails, and is marked.

**Still open.** An independent review found it. In a trial, the age was judged by the coordinators' agreed date, and the same seed lost no webhook.
