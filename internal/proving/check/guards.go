package check

import (
	"slices"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// The guards' numbers.
const (
	cleanRoomKbps  = 2800 // a link with this much room throughout, and no loss, is clean
	cleanKbps      = 2250
	cleanFrom      = 10 // seconds
	cleanWireRatio = 1.25
	wireRatio      = 2
	// nearFloorKbps is the bitrate under which a second counts as at the floor, allowing for frames' varying size.
	nearFloorKbps = 1.25 * floorKbps
)

// LighterFloor names the floor where the loss is from 10% to 20%, so that the gate can count those calls apart.
const LighterFloor = "floor-from-10"

// The floor's numbers.
const (
	severeSurvival  = 0.8 // a path that spares fewer packets has severe loss
	lighterSurvival = 0.9 // the floor is owed from here on, as it is at 12% loss
	hopeless        = 0.65
	severeSeconds   = 10
	floorRoomKbps   = 250 // room for the floor and its repair
	floorGapMs      = 1000
	floorWindow     = 5 // seconds
	floorLeastKbps  = 135
	floorAudioPct   = 95
)

// faultless reports whether the pair has one network each, full media, and no event to disturb it.
func (c *checker) faultless(p pair) bool {
	s := p.video
	oneNetwork, plainMedia := len(s.sender.Networks) == 1 && len(s.receiver.Networks) == 1, s.sender.Media.IsZero() && len(p.named) == 0
	return len(c.scenario.Events) == 0 && oneNetwork && plainMedia
}

// undisturbed reports whether the links alone shape the call.
func (c *checker) undisturbed(p pair) bool {
	return c.faultless(p) && len(c.scenario.FeedbackDelay) == 0 && p.video.sender.Encoder == scenario.Encoder{}
}

// clean reports whether the pair has a steady, lossless path with room for full quality all to itself.
func (c *checker) clean(p pair) bool {
	return c.undisturbed(p) && len(c.scenario.Parties) == 2 && len(p.offers) > 0 &&
		p.offers[0].room() >= cleanRoomKbps && p.offers[0].survive == 1 &&
		!slices.ContainsFunc(p.offers, func(o offer) bool { return o != p.offers[0] })
}

func (c *checker) cleanLink(p pair, score Score) {
	from := int(p.video.begin) + cleanFrom
	if !score.Clean || from >= len(score.Seconds.Kbps) {
		return
	}
	if kbps := meanOf(score.Seconds.Kbps[from:]); kbps < cleanKbps {
		c.misses("clean-rate", "%s: %.0f kbit/s on a clean link, want %d", score.Stream, kbps, cleanKbps)
	}
}

func meanOf(values []int) float64 {
	sum := 0
	for _, v := range values {
		sum += v
	}
	return float64(sum) / float64(len(values))
}

// wire compares each sender's bytes on the wire with those of its encodings that anyone played, and of its files that anyone read.
func (c *checker) wire(pairs []pair) {
	for i := range c.scenario.Parties {
		sender := &c.scenario.Parties[i]
		own := slices.DeleteFunc(slices.Clone(pairs), func(p pair) bool { return p.video.sender != sender })
		if len(own) == 0 {
			continue
		}
		played, playedVideo := playedBySecond(own)
		var sent, used, sentAbove, usedAbove float64 // in all seconds, and in those above the floor
		offered := c.offeredBySecond(sender)
		for second := range int(seconds(c.scenario.Duration)) {
			sent, used = sent+offered[second], used+played[second]
			if playedVideo[second]/125 > nearFloorKbps {
				sentAbove, usedAbove = sentAbove+offered[second], usedAbove+played[second]
			}
		}
		for _, f := range c.Files {
			if f.From == sender.ID {
				used, usedAbove = used+float64(f.Bytes), usedAbove+float64(f.Bytes)
			}
		}
		if used > 0 || sender.Media.IsZero() {
			c.WireRatio = max(c.WireRatio, hundredths(sent/max(1, used)))
		}
		limit := float64(wireRatio)
		if c.clean(own[0]) {
			limit = cleanWireRatio
		}
		if sentAbove > limit*usedAbove {
			c.misses("wire", "%s sent %.2f times the bytes played, want at most %g", sender.ID, sentAbove/usedAbove, limit)
		}
	}
}

func playedBySecond(pairs []pair) (all, ofVideo map[int]float64) {
	all, ofVideo = map[int]float64{}, map[int]float64{}
	for _, p := range pairs {
		for _, s := range p.streams() {
			for _, play := range s.onTime {
				if from := play.capture; !from.tallied {
					from.tallied = true
					all[int(from.t)] += float64(from.Bytes)
					if from.Kind == video {
						ofVideo[int(from.t)] += float64(from.Bytes)
					}
				}
			}
		}
	}
	return all, ofVideo
}

func (c *checker) offeredBySecond(sender *scenario.Party) map[int]float64 {
	offered := map[int]float64{}
	for _, link := range uplinks(sender) {
		for _, line := range c.links[link.name] {
			offered[line.second] += float64(line.OfferedBytes)
		}
	}
	return offered
}

// floor holds a call to the floor where that promise is unambiguous: it has a long spell of severe loss,
// on a path that always has room and is shorter than the deadline. Late feedback and a plain encoder are no excuse.
// Below that room, it guards that audio goes on alone.
func (c *checker) floor(p pair, score Score) {
	if !c.faultless(p) {
		return
	}
	all := p.seconds()
	first, end := p.counted()
	thin := func(o offer) bool { return o.room() > 0 && o.room() < floorKbps && o.survive > severeSurvival }
	if seconds, heard := p.audioWhile(all, setUp, thin); c.undisturbed(p) && seconds >= floorWindow && heard < floorAudioPct {
		c.misses("audio-alone", "%s: %.1f%% of audio played while there was room for audio only", score.Stream, heard)
	}
	promise := "floor"
	seconds, heard := p.audioWhile(all, 0, func(o offer) bool { return o.survive <= severeSurvival })
	if seconds < severeSeconds || heard >= floorAudioPct {
		if seconds < severeSeconds {
			promise = LighterFloor
		}
		seconds, heard = p.audioWhile(all, 0, func(o offer) bool { return o.survive <= lighterSurvival })
	}
	if seconds < severeSeconds || slices.ContainsFunc(p.offers, func(o offer) bool {
		return o.room() < floorRoomKbps || o.delay >= deadline || o.survive < hopeless
	}) {
		return
	}
	if heard < floorAudioPct {
		c.breaks(promise, "%s: %.1f%% of audio played under severe loss", score.Stream, heard)
	}
	if score.LongestGapMs > floorGapMs {
		c.breaks(promise, "%s: a gap of %d ms", score.Stream, score.LongestGapMs)
	}
	for from := first; from+floorWindow <= end; from++ {
		if kbps := meanOf(score.Seconds.Kbps[from : from+floorWindow]); kbps < floorLeastKbps {
			c.breaks(promise, "%s: %.0f kbit/s in the %d s from %d s", score.Stream, kbps, floorWindow, from)
		}
	}
}

// audioWhile counts the seconds throughout which a condition held, as it had for
// settled seconds before, and returns the percentage of their audio that played.
func (p pair) audioWhile(all []second, settled int, holds func(offer) bool) (seconds int, heardPct float64) {
	var spoken, heard int
	first, end := p.counted()
	for i := max(first, settled); i < end; i++ {
		span := p.offers[(i-settled)*ticksPerSecond : (i+1)*ticksPerSecond]
		if !slices.ContainsFunc(span, func(o offer) bool { return !holds(o) }) {
			seconds, spoken, heard = seconds+1, spoken+all[i].spoken, heard+all[i].heard
		}
	}
	return seconds, percent(heard, spoken)
}
