# With late feedback, the sender can miss a fall (F5h)

**Found** in development, in 3 of 30 calls with real processes. The picture stops for 2 to 6 s.

**Causes.** With late feedback, a fall is known only from a queue in the peer's picture on the way back.

- If that picture is small just then, there is no queue. So it was in both traced stops of over 5 s, among 100 calls whose feedback turned late at the fall. A still scene does it too.
- After a dip, the link passes for a radio for 15 s, and a fall is taken for one more dip. Then 10 streams of 200 stopped for over 2 s. One was traced, and its leg counted as restless.

| Attempt | Result |
|---|---|
| Take a picture that shrinks and pauses for a fall | It froze ours at each still scene: [SE1](a-still-picture-passed-for-a-fall.md). |
| Never excuse a fall for an earlier one (`Again`) | 7 of 200 for 10. That rule [gained 2 points](../dips-and-late-news.md) on calls with late feedback. |
| Count only an earlier fall to under 700 kbit/s | 9 for 10, and +0.05 ± 0.18 points on 100 such calls |

None was kept. What is left to try is to find a fall from the rate of the peer's small trains. That takes about 0.3 s, by when the queue is a second long, so it could only shorten these stops.

**Tests.** `TestAFallThatThePeersSmallPictureHidesStopsNoPictureForLong` and `TestAFallSoonAfterADipStopsNoPictureForLong` are marked.
