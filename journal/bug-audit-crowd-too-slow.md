# The audit's crowds came too slowly once a Hello waited for the store

**How it showed.** At 324df1d, `audit seats` said that both relays had stopped forwarding ten admitted calls (B9), and it and `audit attack` outlasted their honest calls, by 6 and 22 s. No attack worked.

**Cause.** A first Hello now waits for a commit, and commits of stays are 20 ms apart. The audit fetched 200 tickets in turn, which took about 5 s, and meanwhile its admitted calls sent nothing. A relay keeps a silent seat for 4 s.
That it tells such a call is checked by `audit attack`, and held.

**Fix.** The audit fetches a crowd's tickets 25 at a time. The relay is sent the same packets in the same order, and no limit has changed.

**Test.** Both plays then ran clean, at f5bf0a8.

**Cost.** None. It shows a cost of [A5's fix](bug-crashed-stays-forgotten.md): first Hellos that come one after another take over 20 ms each.

**Review.** An independent review read the change, and ran nothing. The numbers of calls and all the checks are as before, and the Joins only come closer together, so it is as strict.
