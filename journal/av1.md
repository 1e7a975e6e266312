# AV1, with a quantizer for each frame

## The problem

An independent review found that we sent 360 lines on links that could carry 720, which bad seconds cannot see. Its rig is now `scripts/quality`
([docs/quality.md](../docs/quality.md)), on the lab's network in place of its own. This is H.264, one run, the mean of both directions. 4G is a recorded drive that is not in this repository.

| | Clean | Cliff | 12% loss | 4G | 500 kbit/s |
|---|--:|--:|--:|--:|--:|
| PSNR, dB | 40.7 | 36.7 | 39.1 | 36.1 | 34.9 |
| Frozen, % | 0 | 1.8 | 0 | 2.0 | 0 |
| Picture's delay, ms | 159 | 203 | 261 | 230 | 165 |
| PESQ | 3.74 | 3.30 | 3.21 | 3.20 | 3.80 |
| Sound's delay, ms | 245 | 315 | 370 | 340 | 250 |
| Cores | 1.50 | 1.08 | 1.30 | 1.04 | 0.88 |
