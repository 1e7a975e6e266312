# Parties saw different frozen pictures

BR14, BR18 and BR19, found by an independent test of the browser client.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| BR14 | A latecomer's board stayed empty. | The mark came before any picture, and that empty still was kept. | It is given again when a track is first painted. |
| BR18 | Drawing undid another party's freeze. | Any mark on another frame counted as a freeze. | Lines on a picture that has been shown are not one. Of two freezes within 1.5 s, the later name gives way. |
| BR19 | A frame that was 1 s old was not exact. | Finding a later frame had decoded and dropped it. | Pictures that are decoded early are kept until they are 4 s old. |

A second decoder would not mend BR19: it needs every frame since the key frame, which has no bound.

**Cost.** After a mark, a sender at 720p holds up to 165 MB of pictures, falling to none in 4 s.

**Tests.** `board.test.mjs` and `pointing.test.mjs`, in `clients/web/test`.
