package consensus

// Answering asks the peers, and returns a bit for each that answers.
func (g *Group) Answering() (peers uint8) {
	heard, _ := g.peers.askWithin(g.ctx, g.node.Load().Answer(), AskTimeout)
	for _, a := range heard {
		peers |= 1 << a.ID
	}
	return peers &^ (1 << g.config.ID)
}
