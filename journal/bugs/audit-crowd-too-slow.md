# The audit's crowds came too slowly once a Hello waited for the store

**How it showed.** At 324df1d, `audit seats` said that both relays had stopped forwarding ten admitted calls (B9), and it and `audit attack` outlasted their honest calls, by 6 and 22 s. No attack worked.

**Found by** the outside check, with real processes.

**Cause.** A first Hello now waits for a commit, and commits of stays are 20 ms apart. The audit fetched 200 tickets in turn, which took about 5 s, and meanwhile its admitted calls sent nothing. A relay keeps a silent seat for 4 s.
That it tells such a call is checked by `audit attack`, and held.

**Fix.** The audit fetches a crowd's tickets 25 at a time. The relay is sent the same packets in the same order, and no limit has changed.

**Test.** Both plays then ran clean, at f5bf0a8.

**Cost.** None. It shows a cost of [A5's fix](crashed-stays-forgotten.md): first Hellos that come one after another take over 20 ms each.

**Review.** An independent review read the change, and ran nothing. The numbers of calls and all the checks are as before, and the Joins only come closer together, so it is as strict.
A second review fetched the tickets in turn again, which took 5 s, while the admitted calls went on talking, and with 120 s of honest calls. Both relays then kept B9, so the slower Hellos hid no breach.
Its first try talked after every ticket, and the silent lane got no notice, by inference as its socket had overflowed. The second met [R16](stopped-with-a-packet-in-hand.md), in a part that was unchanged.
