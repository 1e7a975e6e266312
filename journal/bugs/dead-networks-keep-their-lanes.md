# Two dead networks kept a working third out of the call

DE2, found by an independent test of the clients. A party has four lanes, and only one that had never worked gave way to a new network. Two networks that had each worked by UDP and by TLS held all four.

The lane that has been silent longest now gives way, once the relays have ignored it for a second. One that never worked still goes first. No cost was seen.

`TestNetworksThatHaveDiedGiveUpTheirLanes` fails without the fix.
