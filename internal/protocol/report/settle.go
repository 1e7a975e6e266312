package report

// together is how much later than its receiver a sender may stop counting, in milliseconds,
// and still have left with it: a party plays on for that long after it hangs up.
const together = 400

// Settle makes one confirmed ledger of what a stream's sender and its receiver each know. Both ends call it, and so does the store.
// Either may be a ledger that Settle returned. It reports false if the receiver ruled on frames that were never captured.
//
// The sender knows which frames were surely owed, and which may have been. The receiver knows which it ruled on, and those
// were owed too, as were any between. All that was owed and not played was lost. The rest of what may have been is Unheard.
func Settle(sent, received Ledger) (_ Ledger, ok bool) {
	sure := frames{sent.First, sent.First + sent.Captured}
	may := frames{sure.first - sent.UnheardBefore, sure.end + sent.Unheard - sent.UnheardBefore}
	if min(sent.UntilMs, received.UntilMs) > 0 && sent.UntilMs <= received.UntilMs+together {
		sure.end = may.end // the receiver stayed as long as the sender did
	}
	ruled := frames{received.First, received.First + received.Played + received.Lost}
	ok = ruled.len() == 0 || ruled.end <= max(may.end, sent.Total)

	owed := sure.cover(ruled)
	if may = may.cover(owed); may.len() == 0 {
		may = owed
	}
	return Ledger{
		From: sent.From, To: sent.To, Kind: sent.Kind, Track: sent.Track, Meeting: sent.Meeting, Confirmed: ok,
		First: owed.first, Captured: owed.len(), Played: received.Played, Lost: owed.len() - received.Played,
		Unheard: may.len() - owed.len(), UnheardBefore: owed.first - may.first, PlayedAssumed: received.PlayedAssumed,
	}, ok
}

// frames are those numbered from first until before end.
type frames struct{ first, end int }

func (f frames) len() int { return f.end - f.first }

// cover returns the fewest frames in a row that include both.
func (f frames) cover(o frames) frames {
	switch {
	case o.len() == 0:
		return f
	case f.len() == 0:
		return o
	}
	return frames{min(f.first, o.first), max(f.end, o.end)}
}
