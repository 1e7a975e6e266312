# In a group, the gateway's picture stopped

The first test that put Chromium, Firefox, a native party and a WHIP tool in one call found it. In 15 s the others had 57, 57 and 3 of the tool's pictures, and about 600 of each other's.

**Cause.** The manual said that the gateway has one layer, but nothing told the planner. It moved receivers to other layers, as it does for any party, and the gateway went on writing only the first.
The gateway's other test with browsers has two parties.

**Fix.** A party whose frames are secondhand keeps to one layer. `TestBrowsersANativePartyAndTheGatewayAllSeeAndHearEachOther` fails without that.

**Not chosen:** writing the one picture to every layer. It doubles the uplink, and a frame skipped for one layer breaks that layer's chain, which costs everyone a key frame.
`examples/mjpeg` also wrote only the first layer. There every frame stands alone, so it does that.
