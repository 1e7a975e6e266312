package leg

import (
	"fmt"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"math"
	"testing"
)

const prompt, late = 0.05, 1.5

func within(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s is %.4g, want %g to %g", what, got, least, most)
	}
}

func TestALegIsMeasuredWithoutBeingFilled(t *testing.T) {
	for _, kbps := range []float64{500, 3000, 20000} {
		k := newLink(kbps, 0, prompt)
		k.run(300, 3)
		within(t, "the rate in kbit/s", k.expectedKbps(), 0.85*kbps, 1.15*kbps)
	}
}

func TestTheFirstTrainSetsTheLevelWhateverTheFarClockReads(t *testing.T) {
	for _, clock := range []Seconds{-5, 5} {
		e := standard.newEstimator(forecast.Guess())
		for n := range 2 {
			e.Observe(forecast.Sample{Arrived: clock + float64(n+1)*1200/625_000, Bytes: 1200})
		}
		within(t, fmt.Sprint("the level in kbit/s, with a clock that reads ", clock), e.Model().Level/125, 2500, 5000)
	}
}

func TestTheForecastKnowsOfAQueueBeforeItsNews(t *testing.T) {
	k := newLink(1000, 0, late)
	k.run(500, 5)
	k.run(2000, 0.5)
	k.hear()
	within(t, "the wait in seconds", k.forecast.Futures[forecast.Expected].Wait, 0.45, 0.6)
}

// provenThin is a link of 400 kbit/s that has been overfilled, has drained, and has since carried a little less than it can.
func provenThin(bucketBytes float64, round Seconds) *link {
	k := newLink(400, bucketBytes, round)
	k.run(300, 3)
	k.run(1200, 1)
	k.run(60, 4)
	for range 10 {
		k.run(250, 0.5)
		k.run(480, 0.2)
	}
	return k
}

func TestTrainsThatPassInABucketDoNotMakeALegWide(t *testing.T) {
	for _, round := range []Seconds{prompt, late} {
		for _, bucketBytes := range []float64{1600, 8000, 32_000} {
			k := provenThin(bucketBytes, round)
			for range 100 {
				k.run(300, 0.1)
				within(t, fmt.Sprint("kbit/s behind ", bucketBytes, " bytes, with news after ", round), k.expectedKbps(), 300, 1100)
			}
		}
	}
}

func TestWithLateNewsALegLearnsHowLargeItsBucketIs(t *testing.T) {
	within(t, "the bucket of a plain queue", provenThin(0, late).proof.bucket.size(), 0, smallestBucket)
	within(t, "a bucket of 1,600 bytes", provenThin(1600, late).proof.bucket.size(), 1000, trialBytes)
	within(t, "a bucket of 32,000 bytes", provenThin(32_000, late).proof.bucket.size(), 32_000, largestBucket)
}

func TestWithLateNewsAThinLegThatWidensIsSoonKnownToBeWide(t *testing.T) {
	for _, bucketBytes := range []float64{0, 1600} {
		k := provenThin(bucketBytes, late)
		k.rate = 125 * 3000
		k.run(300, 5)
		within(t, fmt.Sprint("kbit/s behind ", bucketBytes, " bytes"), k.expectedKbps(), 1500, math.Inf(1))
	}
}

func TestALegYieldsToAQueueButNotToALongerRoute(t *testing.T) {
	limitAfter := func(extra func(Seconds) Seconds) Rate {
		k := newLink(12000, 0, prompt)
		k.run(2000, 3)
		for from := k.now; k.now < from+4; {
			k.length = 0.025 + extra(k.now-from)
			k.run(2000, forecast.Horizon/2)
		}
		return k.Limit
	}
	if limit := limitAfter(func(Seconds) Seconds { return 0.05 }); limit != 0 {
		t.Errorf("a longer route holds the leg to %.0f kbit/s", limit/125)
	}
	if limitAfter(func(after Seconds) Seconds { return 0.05 + 0.01*after }) == 0 {
		t.Error("a queue that others keep filling sets no limit")
	}
}
