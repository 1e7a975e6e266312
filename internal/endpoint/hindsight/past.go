package hindsight

import (
	"math"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

const longQueue = 0.1

// A View is what the sender knows of one receiver before a frame.
type View struct {
	Now      forecast.Seconds
	Path     *flight.Path
	Receiver *plan.Receiver
	// Back is how the way back is doing, and Behind how late the receiver's own media is.
	Back   forecast.Doubt
	Behind forecast.Seconds
	// Ordered is what an encoder that lags has been told.
	Ordered          plan.Ordered
	Group, Flinching bool
}

// A Past is what is remembered of one receiver's path, frame by frame. The zero value is ready.
type Past struct {
	// sent, planned and rates are the last frames' bitrates, what the plan had for them, and the path's rate at each. All are rings, in which frames have been written.
	sent    [30]float64
	planned [12]float64
	rates   [90]float64
	frames  int
	// queued, late and widest are fading peaks. queuing is the share of the time with a queue, and met the last three.
	queued  [3]float64
	late    [2]float64
	widest  [2]float64
	queuing float64
	met     [3]float64
	// dippedAt is when it last had a long one.
	dippedAt forecast.Seconds
	// before is the bitrate before the present dip, or 0 if there is none. Recovers says that a dip has ended.
	before   float64
	recovers bool
}

// Sent ends a frame, which Describe began.
func (m *Past) Sent(kbps float64) {
	m.sent[m.frames%len(m.sent)] = kbps
	m.frames++
}

// Familiar reports that the path is calm, or has come back from a dip before. A first fall may be a cliff, where the floor is owed.
func (m *Past) Familiar(v *View) bool {
	const dip, calm, back, settled = 0.08, 0.04, 0.7, 2.0
	queued := v.Path.Queued()
	drained := max(queued, m.queued[0]) < calm
	restored := min(m.meanSent(0, len(m.sent)/2), m.meanSent(0, 1)) > back*m.before
	if queued > dip && m.before == 0 && v.Now > settled {
		m.before = max(v.Receiver.Recent, m.meanSent(10, len(m.sent)), 1)
	} else if m.before > 0 && drained && restored {
		m.before, m.recovers = 0, true
	}
	return m.recovers || m.before == 0 && !v.troubled()
}

func (v *View) troubled() bool {
	const usualQueue = 0.03
	warned := v.Receiver.Most > 0 || v.Back.Fall > 0
	return warned || v.Path.Wait(forecast.Expected) > usualQueue || v.Path.Rate() < v.Path.Level()/2
}

// mean is that of a ring's entries between so many back from the newest, when count have been written.
func mean(ring []float64, count, from, to int) (sum float64) {
	for back := from; back < to; back++ {
		sum += ring[(count-1-back+len(ring))%len(ring)]
	}
	return sum / float64(to-from)
}

func (m *Past) meanSent(from, to int) float64 { return mean(m.sent[:], m.frames, from, to) }
func (m *Past) meanRate(from, to int) float64 { return mean(m.rates[:], m.frames+1, from, to) }

func (m *Past) follow(path *flight.Path, tight *forecast.Forecast, late forecast.Seconds) {
	if m.frames == 0 {
		for i := range m.rates {
			m.rates[i] = 1500
		}
	}
	m.rates[m.frames%len(m.rates)] = min(path.Rate()/125*(1-tight.Futures[forecast.Out].Weight), 4000)
	for i, memory := range [...]float64{0.3, 1.5, 10} {
		m.queued[i] = max(m.queued[i]*(1-plan.Interval/memory), min(path.Queued(), 0.6))
	}
	for i, memory := range [...]float64{1, 8} {
		m.late[i] = max(m.late[i]*(1-plan.Interval/memory), min(late, 1))
		m.widest[i] = max(m.widest[i]*(1-plan.Interval/memory), min(path.Level()/125, 8000))
	}
	m.queuing += (flag(path.Queued() > longQueue) - m.queuing) / min(float64(m.frames+30), 600)
}

// These put figures on scales that a small net can use. A change to them, or to Describe, calls for new weights.

func kbps(k float64) float64          { return math.Log(min(k, 12000) + 150) }
func rate(r forecast.Rate) float64    { return kbps(r / 125) }
func wait(t forecast.Seconds) float64 { return math.Log(min(max(t, 0), 3) + 0.03) }

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// Describe begins a frame, and fills in the features of a choice whose other fields say what was planned.
func (m *Past) Describe(v *View, c *Choice) {
	path, r, all := v.Path, v.Receiver, c.Features[:0]
	add := func(values ...float64) {
		for _, value := range values {
			all = append(all, float32(value))
		}
	}
	// Of a path's two legs, the tight one is that which a frame would take longer to cross.
	tight, loose := path.Legs()
	late, promptest, direct := loose.Age-loose.Promptest, loose.Promptest, tight == nil
	if direct {
		tight = loose
	}
	strain := func(f *forecast.Forecast) float64 {
		return f.Futures[forecast.Expected].Wait + 5000/min(f.Level, f.Rate)
	}
	swapped := strain(loose) > strain(tight)
	if swapped {
		tight, loose = loose, tight
	}
	m.follow(path, tight, late)
	met, expected, spare := path.Queued(), path.Rate()/125, plan.Deadline-path.Transit
	sent := func(frames int) float64 { return m.meanSent(0, frames) }
	seconds := [...]float64{m.meanRate(0, 30), m.meanRate(30, 60), m.meanRate(60, 90)}
	sharp := min(1000, max(min(seconds[0], seconds[1], seconds[2])-90, 150)/2) // the least that is not mush

	// The plan, and the picture so far.
	add(kbps(c.Planned), flag(c.Planned == 0), float64(min(r.Skipped, 10)), c.Cost, kbps(r.Recent))
	add(kbps(sent(1)), kbps(sent(4)), kbps(sent(10)), kbps(sent(20)), kbps(sent(29)))
	add(kbps(sharp), min(sent(29)/sharp, 2), min(sent(12)/sharp, 2), min(c.Planned/sharp, 3))
	// The path's past.
	add(kbps(m.meanRate(0, 6)), kbps(seconds[0]), kbps(seconds[1]), kbps(seconds[2]), kbps(m.widest[0]), kbps(m.widest[1]))
	add(wait(met), wait(m.met[0]), wait(m.met[2]), wait(m.queued[0]), wait(m.queued[1]), wait(m.queued[2]), math.Sqrt(m.queuing))
	add(wait(m.late[0]), wait(m.late[1]), wait(late))
	// The path now, and the way back.
	add(wait(spare), wait(promptest), wait(path.Ambient()), math.Sqrt(path.Loss()))
	add(wait(v.Behind), wait(v.Back.Lag), v.Back.Trouble, v.Back.Fall, flag(direct), flag(swapped))
	add(flag(v.Group), flag(r.Most > 0), flag(r.Enough > 0), c.Uploads, min(v.Now, 8), flag(v.Flinching), rate(path.Flying()/(path.Round()+0.02)))
	// Its legs.
	add(rate(tight.Last), rate(tight.Rate), rate(tight.Level), rate(tight.Usual), tight.Spread, math.Sqrt(tight.Stalls), math.Sqrt(tight.Jitter))
	add(wait(tight.Age-tight.Promptest), wait(tight.Promptest))
	high, likely, low, out := tight.Futures[forecast.High], tight.Futures[forecast.Expected], tight.Futures[forecast.Low], tight.Futures[forecast.Out]
	add(wait(high.Wait), wait(likely.Wait), wait(low.Wait), out.Weight, low.Weight, rate(low.Rate), wait(out.Wait))
	add(rate(loose.Rate), rate(loose.Usual), math.Sqrt(loose.Stalls), wait(loose.Futures[forecast.Expected].Wait), loose.Futures[forecast.Out].Weight)
	add(min(path.Wait(forecast.Expected)/max(spare, 0.02), 2), min(c.Planned/expected, 2), min(sent(6)/expected, 3), flag(max(tight.Limit, loose.Limit) > 0))
	// The plan and the forecast are noisy, and these are steadier.
	m.planned[m.frames%len(m.planned)] = c.Planned
	if met > longQueue {
		m.dippedAt = v.Now
	}
	add(kbps(mean(m.planned[:], m.frames+1, 0, 4)), kbps(mean(m.planned[:], m.frames+1, 0, len(m.planned))), kbps(m.meanRate(0, 3)), kbps(m.meanRate(0, 15)))
	add(wait((v.Now-m.dippedAt)/5), wait(m.met[1]), kbps(mean(m.planned[:], m.frames+1, 1, 2)))
	// The encoder.
	add(kbps(v.Ordered.Last))
	add(flag(c.Brittle), float64(min(c.Lag, 4)), min(v.Ordered.Next/expected, 3), min(v.Ordered.Last/expected, 3))
	m.met = [...]float64{met, m.met[0], m.met[1]}
}
