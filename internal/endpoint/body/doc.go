// Package body encodes what is sealed inside the packets between parties.
//
// Numbers are varints, unless a size is given. Times count from the writer's own dialling, in 50 µs unless they say ms.
// So nothing wraps, and a short call spends few bytes on either.
//
// # Media
//
// A body is the low 16 bits of the sender's clock in milliseconds, any number of audio frames, and at most one tail. The tag's low
// two bits say which, and a tail's next two are its layer. Bits 4 and 5 are its track, or bits 3 and 4 for audio. Bit 6 of a tail's
// tag marks a frame as sated: well under its order, and so no mush. Bit 7, or bit 5 for audio, marks it as secondhand: only a
// gateway's tool has dated it.
//
//	audio    tag(1)=3 [skipped] number captured(ms) length data
//	padding  tag(1)=0 zeros
//	chunk    tag(1)=12 file offset data
//	source   tag(1)=1 seq symbol
//	repair   tag(1)=2 first count(1) seed(1) mix
//
//	symbol = frame index count piece
//	the pieces of a frame, joined = captured(ms) frames-back-to-reference (0: key) frames-skipped-before data
//
// A mix is the sum over GF(256) of "count" symbols from "first" on, each after its length in two bytes and times a weight drawn from
// "seed" and its "seq" ("internal/endpoint/repair"). A resend is a source symbol again, in a new packet. Audio is protected by
// sending it again in other packets.
//
// # Feedback
//
//	reports 0 at  then one for each party that is addressed:
//	  flags(1) now newest(2) length acks [newest not-usable]...  then up to three legs:
//	    behind<<4|lane stamp(2) wait since model
//	  If 64 is added to length, the legs follow  flags(1) [newest not-usable]...  for each of the other three pictures
//
// A report goes every 25 ms, and up to every 90 on a thin uplink or 180 behind a queue. To a sender with no picture it goes every
// 150 ms, or 400 if that is muted too, except for 2 s after a loss. It goes even when nothing arrived, and through a relay one
// packet serves all the senders in one kind of place. Slots and lanes count from the first of their kind. "acks" has a bit for each packet before "newest". For each layer it lists the frames that the
// decoder is sure to get, which become safe references. "now" is the sender's clock as the receiver bounds it, from which the sender
// knows the deadline as the receiver sees it. A leg is a downlink, or a direct path, that the sender's packets have lately come by:
// the last of them, its stamp, how long it waited and how long ago it came, and the receiver's model of the leg, a byte for each
// field, with its rates cut to this sender's share.
//
// # Files
//
//	offer   8 file ended(1) flags(1) size length name length type
//	        8 file ended(1) flags(1) length [sha-256]           with flag 1: the sender has heard that it is accepted. Flag 2 is for a hurry
//	status  9 file ended(1) flags(1) arrived read
//
// These are Feedback bodies. A sender repeats its offer, at least once a second while it hears nothing, and each draws a status. A
// status also follows any change, at most every 100 ms. Its flags say that the file is accepted, and that its sum has come. "ended"
// is 0, or from 1 on: done, cancelled, refused, not taken, left, corrupt. A chunk is whole blocks of 64 bytes, but for the file's
// last, and ends at most 1 MiB past "read". Reports say which to send again.
//
// # Goodbyes
//
//	goodbye  = 1 flags(1) for(4) sent (n-2)<<3|count (sent arrived)...  [left]  [least width]  [owed]  [verdicts]
//	flags    = leaving, timed, has owed, has verdicts, content, unfiled, receive-only, offered
//	owed     = may-first×n first×n end×n may-end×n total×n until(ms) (length name)×(n-2)
//	verdicts = first×n played×n lost×n assumed×n
//
// A goodbye is a Feedback body with all that one stay has to tell another when either hangs up. "for" is the high half of the
// reader's stay id, which its runs share. "sent", "arrived" and "left" are each a time, and how far that clock had leapt by then. A
// leap may have been a sleep or no time at all, so every duration is a range.
//
// # Presence: runs and clocks
//
//	flags(1) sent  [run(4) sent lead declared(ms)]  [least width]  [floor(ms)]  [leapt(ms) leapt-by]  [ask]  [introduction]  router's part
//	introduction = flags(1: receive-only, n-2) length certificate too-old×n       for the first n streams
//
// In a call of three or four, "ask" is the kbit/s that the writer needs of the reader's downlink.
//
// If a packet stamped "t1" by its sender arrives at "t2", the receiver's clock is at most "t2 - t1" ahead. Every
// Presence, report and audio frame is such a sample. A party keeps the tightest, widens it by 1,000 ppm as it ages, and sends it
// back as "lead". A frame plays only if its age by that bound is under 400 ms at the instant of hand-over. "least" and "width"
// bound true time, from the application, the system or the relays. When both parties have that, it can give a tighter bound.
//
// A browser's clock may leap, since a page cannot tell a sleep from a step in its date. "leapt" (flag 32) is when it last did. Both
// ends then drop every bound, and what waits to be played. The party that leapt sends a peer no media, and takes no "lead" from it,
// until that peer has echoed a time since the leap.
//
// A party whose link is declared long takes each direction to last at least "floor": the delay that was declared. If that is over
// half of its least round trip, or is 400 ms or more, it cannot be true, and "floor" is that half less 25 ms, and at most 275. A
// receiver credits at most half of the parties' own round trip, less 25 ms. "declared" is how much the floors take off "lead". The
// newest replaces any earlier one.
//
// # The channel
//
// Group keys, a party's state and its messages go by a reliable channel for each pair, in Presence packets:
//
//	255 have [from bytes]       bytes: records, each after its length
//	record = 0 (slots(1) key(16))...  |  1 flags(1: muted, camera off, screen) paused(1: sound, picture) since(ms)×2 track...  |  2 message  |  3 count  |  4 missed  |  5 pause(1)  |  6 wants  |  7 decoders(1: H.264, VP8, AV1)  |  8 mark  |  9 heard(1: by slot, for a recorder)  |  10 blurred(second)  |  11 why-paused(1: none, link, relay, device)  |  12 invitation  |  13 steady(1)
//	         0 0 (slots(1) key(16))...       adds keys that are from or for an extra place
//	track  = flags(1: paused, closed, content×2, number×2) since(ms) length name
//	mark   = length party stay(4) track frame (count (x(2) y(2))...)...
//	wants  = changed(1) kbps×4 limit
//
// A party has eight streams: sound and picture in turn, for each track number from 0 to 3. Its state lists every track that it has
// published, and its wants are whole too. "changed" has a bit for each stream that is wanted but not number 0, or the reverse.
// "limit" is the most kbit/s of all its reader's packets to it, or 0.
//
// "steady" says whether its writer's path has room to spare, so that its pictures may be shown as soon as they are whole.
// "invitation" is at most 1,024 bytes from one driver to the other, which replace the last. Pages open direct paths by it.
// "why-paused" says what has run short, while its reader is sent no picture for the sake of sound. A record of an unknown kind is skipped.
//
// A party that sends no "decoders" has H.264 and VP8. A mark replaces its sender's last, and waits until that is acknowledged. Its
// "stay" is the first half of any run of the picture's party. A segment holds up to 900 of the oldest bytes that are not
// acknowledged, and is repeated, by each path in turn, until they are. When either party changes slots their channel starts again.
// The messages that were not acknowledged then follow a "count" of those that were, so that none is lost or doubled. A party keeps
// its place in the messages from the last 4,096 stays that sent any, and in those to the last 16 stays. For any other the count
// starts at twice all that it has sent. It comes with how many messages went before, so a stay that it has forgotten can tell how
// many it missed.
//
// Messages wait outside the channel, and enter it 2 kB ahead, so keys never queue behind many. A party whose application has 1 MB of
// a peer's messages still to hear says "pause" 1, and "pause" 0 once it has heard some. Beyond 4 MB it ignores that peer's segments.
// "missed" is counted like a message, and stands for so many that were not kept: a peer that falls a minute behind a pace of 64 kB a
// minute stops holding up the others, and has 1 MB kept for it. A party that hangs up sends its last messages before its goodbye,
// for up to 18 s, and for as long as one is taken in each 5 s. Neither end scores that time.
package body
