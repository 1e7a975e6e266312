package leg

const ( // searched; see journal/jitter.md
	// A fall is first taken to have brought fallenLoss, as firmly as fallenPieces would show, and always leastFallenLoss.
	fallenLoss, fallenPieces, leastFallenLoss = 0.3, 15.0, 0.12
	// Trains of talliedBytes in all measure a rate. Jitter may have closed them up by talliedBunching.
	talliedBytes, talliedBunching = 3000.0, 0.03
	// Only talliedShare of it is used, since nothing else would drain a queue that nobody hears of.
	talliedShare = 0.96
)

// A Tally sums up a peer's video: how many Pieces it sent us and how many were Lost, and how many Bytes of its trains kept the way back Busy for how long.
type Tally struct{ Pieces, Lost, Bytes, Busy float64 }

func (t Tally) since(before Tally) Tally {
	return Tally{t.Pieces - before.Pieces, t.Lost - before.Lost, t.Bytes - before.Bytes, t.Busy - before.Busy}
}

func (t Tally) loss() float64 {
	return max((t.Lost+fallenPieces*fallenLoss)/(t.Pieces+fallenPieces), leastFallenLoss)
}

func (t Tally) rate() (_ Rate, measured bool) {
	return talliedShare * t.Bytes / (t.Busy + talliedBunching), t.Bytes > talliedBytes
}
