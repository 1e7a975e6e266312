package consensus

import "time"

// Answering asks the peers, and returns a bit for each that answers.
func (g *Group) Answering() uint8 {
	heard, _ := g.peers.askWithin(g.ctx, g.node.Load().Answer(), AskTimeout)
	return g.bitsOf(heard)
}

// Answered is the same of the group's last review. It asks nobody.
func (g *Group) Answered() uint8 { return uint8(g.answered.Load()) }

// Leave is that of its Node. A founding may still follow, but that begins another history.
func (g *Group) Leave() []time.Duration { return g.node.Load().Leave() }

// Reach is that of its Node's Answer.
func (g *Group) Reach() uint64 { return g.node.Load().Answer().Reach() }

func (g *Group) bitsOf(heard []Answer) (peers uint8) {
	for _, a := range heard {
		peers |= 1 << a.ID
	}
	return peers &^ (1 << g.config.ID)
}
