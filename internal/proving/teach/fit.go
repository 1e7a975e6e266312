package teach

import (
	"math"
	"math/rand/v2"
	"sync"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
)

const (
	// Each fit moves a frame's correction by step times its slope, and keeps only so much of the last, so that one with no slope behind it fades.
	step, kept = 12, 0.99
	// The net is fitted to that by Adam, with weight decay. A batch is summed in shards, whatever the number of cores, so that the result repeats.
	batch, shards, epochs = 2048, 8, 2
	learningRate, decay   = 0.0015, 0.05
)

// newNet scales the inputs to suit the lessons, and draws weights that correct next to nothing.
func newNet(lessons []lesson, dice *rand.Rand) *hindsight.Net {
	n, count := new(hindsight.Net), float64(len(lessons))
	for i := range n.Mean {
		var sum, squares float64
		for k := range lessons {
			v := float64(lessons[k].features[i])
			sum, squares = sum+v, squares+v*v
		}
		mean := sum / count
		n.Mean[i], n.Scale[i] = float32(mean), float32(1/math.Sqrt(max(squares/count-mean*mean, 0)+1e-3))
	}
	draw := func(row []float32, deviation float64) {
		for i := range row {
			row[i] = float32(dice.NormFloat64() * deviation)
		}
	}
	for j := range n.W1 {
		draw(n.W1[j][:], 1/math.Sqrt(hindsight.Inputs))
	}
	for j := range n.W2 {
		draw(n.W2[j][:], 1/math.Sqrt(hindsight.First))
	}
	for e := range n.W3 {
		draw(n.W3[e][:], 0.01)
	}
	return n
}

// addGradient adds to g that of half the squared miss of one lesson.
func addGradient(g, n *hindsight.Net, l *lesson) {
	var p hindsight.Pass
	var back [hindsight.First]float32
	miss := n.Run(&l.features, l.encoder, &p) - (kept*l.by - step*l.slope)
	g.B3[l.encoder] += miss
	for j, out := range p.Second {
		if out > 0 {
			d := miss * n.W3[l.encoder][j]
			g.W3[l.encoder][j], g.B2[j] = g.W3[l.encoder][j]+miss*out, g.B2[j]+d
			for i, in := range &p.First {
				g.W2[j][i] += d * in
				back[i] += d * n.W2[j][i]
			}
		}
	}
	for j, out := range p.First {
		if out > 0 {
			g.B1[j] += back[j]
			row, d := &g.W1[j], back[j]
			for i, in := range &p.In {
				row[i] += d * in
			}
		}
	}
}

// add adds a share of another net's weights to n's.
func add(n, other *hindsight.Net, share float32) {
	from := other.Rows()
	for j, row := range n.Rows() {
		for i := range row {
			row[i] += share * from[j][i]
		}
	}
}

// gradient is the mean over a random batch.
func gradient(n *hindsight.Net, lessons []lesson, dice *rand.Rand) *hindsight.Net {
	var parts [shards]hindsight.Net
	var working sync.WaitGroup
	for shard := range parts {
		own := rand.New(rand.NewPCG(dice.Uint64(), 0))
		working.Go(func() {
			for range batch / shards {
				addGradient(&parts[shard], n, &lessons[own.IntN(len(lessons))])
			}
		})
	}
	working.Wait()
	g := new(hindsight.Net)
	for shard := range parts {
		add(g, &parts[shard], 1.0/batch)
	}
	return g
}

// fit moves a net one step down the lessons' slopes.
func fit(n *hindsight.Net, lessons []lesson, dice *rand.Rand) {
	const warmUp = 30
	weights, means, squares := n.Rows(), new(hindsight.Net).Rows(), new(hindsight.Net).Rows()
	steps := max(epochs*len(lessons)/batch, warmUp)
	for t := 1; t <= steps; t++ {
		pace := float32(learningRate * min(float64(t)/warmUp, 1) * (1 - float64(t)/float64(steps+1)))
		unbias := float32(1 - math.Pow(0.99, float64(t)))
		for j, row := range gradient(n, lessons, dice).Rows() {
			for i, g := range row {
				mean, square := 0.9*means[j][i]+0.1*g, 0.99*squares[j][i]+0.01*g*g
				means[j][i], squares[j][i] = mean, square
				weights[j][i] -= pace * (mean/(float32(math.Sqrt(float64(square/unbias)))+1e-6) + decay*weights[j][i])
			}
		}
	}
}
