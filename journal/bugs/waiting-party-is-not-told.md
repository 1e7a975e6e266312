# A party that lost its network while it waited was told nothing

NE11, found by an independent test of a party's networks. `Blocked` was watched for only until the first packet from a relay, and `Reach` needs a peer.

It now comes whenever neither a relay nor a peer has been heard for 8 s, which is four rounds of probes, and what a page waits. The cost is one more event in a long outage.

`TestACallThatWasBlockedSaysWhenThatIsOver` now cuts the network a second time, and waits in vain without the fix.
