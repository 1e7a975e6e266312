# A group sends by a relay that is too far, though direct paths would do (R15)

**How it showed.** In a review of long links, in virtual time. Four parties were 145 ms apart directly, and 290 ms by their only relay. After 15 s they sent nearly all their media by the relay, and next to nothing played. Two parties went direct, and played.

**Cause.** Not traced. A group prefers a relay, where one packet serves all.

**Test.** `TestAGroupGoesDirectWhenItsRelayIsTooFar` is marked.

**Still open.** No fix was tried. Two pairs that [join up](bug-slots-that-clash-at-a-restart.md) on such links become such a group.
