# Naming the protocol

## The problem

In 8 of 8 mixes of two releases' parties, relays and coordinators, everyone was let in and nothing played. Relays showed "ok", and parties "nobody else is here yet".
Phones cannot all be upgraded at once, so this is the ordinary state of a fleet.

## Options

| Option | Verdict |
|---|---|
| Raise the version in each packet's header | The relay's kernel program drops other versions, so nothing could answer. The party would still hear silence. |
| An HTTP error, such as 426 | Released parties take a 4xx from every coordinator for a bad token, and tell the user so. |
| A header, or a new path | A page would need it allowed across origins, and an old coordinator's 404 is final. |
| **A number in the Hello, and `refused: "outdated"` in the Welcome** | Chosen. Every release prints a refusal that it does not know, and stops. |

A party that is *newer* gets 503, because one refusal is final and the next coordinator may have been upgraded. For the same reason a Welcome with no number is a failure to try again, and not a refusal.

An old party that is talking does not heed a refusal, and asks again 20 ms after each answer if it is waiting for news. So that answer is held for a second.

A relay of another protocol is not listed, and the status names it. An old coordinator would list a new relay, so a relay that gets an answer with the wrong number offers that coordinator no seats from then on.

## Left for later

A relay's Join does not name the protocol. No party of another protocol can get a ticket now, so that matters only once a coordinator accepts two protocols at once, as a rolling upgrade from 2 to 3 will need.
