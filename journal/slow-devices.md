# A slow device gives up pictures before sound

**Problem.** On one core a page's sound was 270 to 370 ms late, and on half a core it was lost: PESQ 1.1 to 1.6. The page still took 2.5 Mbit/s of picture, and so did a hidden one.
Sound's codecs wait for the processor behind the picture's, and its buffer follows the longest wait of the last ten seconds.
