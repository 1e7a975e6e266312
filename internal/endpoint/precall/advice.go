package precall

import "fmt"

const (
	// Past slowMs there and back, a lost packet cannot be sent again within the 400 ms deadline
	// of a call between two such links. Past longMs a link must be declared long.
	slowMs, longMs = 130, 300
	// unevenMs between the median and the slowest trips is a tenth of the deadline.
	unevenMs = 40
	// Loss is there and back. Under someLossPct it is a packet or two of those that were timed.
	someLossPct, heavyLossPct = 4, 20
	// Sound takes soundKbps with its headers, the smallest picture needs pictureKbps in all, and a sharp one sharpKbps.
	soundKbps, pictureKbps, sharpKbps = 90, 240, 1200
)

// Advice says what to expect of a call by a way that works, in whole sentences about the network of the given name.
func (w Way) Advice(name string) (advice []string) {
	say := func(format string, args ...any) { advice = append(advice, name+" "+fmt.Sprintf(format, args...)) }
	switch {
	case w.RTTMs > longMs:
		say("takes %.0f ms there and back, as a satellite does. If it is one, declare it a long link, in the token or with --long-link and --long-delay: until then nothing may play.", w.RTTMs)
	case w.RTTMs > slowMs:
		say("takes %.0f ms there and back. There is little time to send a lost packet again, so more of the link will go on repair.", w.RTTMs)
	}
	if w.SlowMs-w.RTTMs > unevenMs {
		say("is uneven: some packets take %.0f ms longer than most. Another download or a weak signal can cause that, and it can freeze the picture.", w.SlowMs-w.RTTMs)
	}
	switch {
	case w.LossPct >= heavyLossPct:
		say("loses %.0f%% of packets there and back. Expect a coarse picture and some freezes. Try a better signal or a cable.", w.LossPct)
	case w.LossPct >= someLossPct:
		say("loses %.0f%% of packets there and back. Calls repair that, at some cost in sharpness.", w.LossPct)
	}
	if len(advice) == 0 {
		say("has little delay or loss: %.0f ms to relay %q and back.", w.RTTMs, w.Relay)
	}
	switch kbps := min(w.UpKbps, w.DownKbps); {
	case kbps == 0:
	case kbps < soundKbps:
		say("carries only about %d kbit/s. There will be no picture, and the sound will be thin and may break up.", kbps)
	case kbps < pictureKbps:
		say("carries only about %d kbit/s. That is enough for sound, but not for a picture.", kbps)
	case w.DropsBursts:
		say("lost much of a burst of packets, so its bandwidth is not known. It is at most about %d kbit/s, and may be too little for a picture. A limit on the link's rate can cause that, or a busy relay.", kbps)
	case kbps < sharpKbps:
		say("carries about %d kbit/s. That is enough for sound and a coarse picture.", kbps)
	default:
		say("carries %d kbit/s or more, which is enough for a sharp picture.", kbps)
	}
	return advice
}
