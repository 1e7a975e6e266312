package reportlab

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// samples makes the reports of one run. The same number always gives the same report.
type samples struct {
	target Target
	seed   uint64
	epoch  time.Time
}

func newSamples(t Target) samples {
	return samples{t, rand.Uint64(), time.Now().UTC().Truncate(time.Second)}
}

// report returns report n, whose id is as random as a real one. Its sizes follow
// the fleet's: 65, 22 and 13 in 100 come from calls of two, three and four.
// Each edition has the same id and other content.
func (s samples) report(n, edition int) report.Report {
	random := rand.New(rand.NewPCG(s.seed, uint64(n)))
	name := func() string { return fmt.Sprintf("user-%06x", random.Uint32()>>8) }
	r := report.Report{Call: fmt.Sprintf("%016x-%d", random.Uint64(), n), Party: name(), Started: s.epoch, Seconds: edition}
	r.Stay, r.Issued = report.StayName(report.Keyless(s.seed*uint64(2*n+1))), s.epoch.Unix()
	r.Region = []string{"eu", "us", "asia"}[n%3]
	others := 1
	if share := random.IntN(100); share >= 87 {
		others = 3
	} else if share >= 65 {
		others = 2
	}
	frames := 1000 + random.IntN(30_000)
	for range others {
		other := name()
		for _, ends := range [][2]string{{r.Party, other}, {other, r.Party}} {
			for _, kind := range []string{"video", "audio"} {
				lost := random.IntN(frames / 20)
				r.Ledgers = append(r.Ledgers, report.Ledger{
					From: ends[0], To: ends[1], Kind: kind, Captured: frames, Played: frames - lost, Lost: lost, Confirmed: true,
				})
			}
		}
		r.Streams = append(r.Streams, report.Stream{From: other, BadSeconds: random.IntN(20), Kbps: random.IntN(2500)})
		for moves := int(random.ExpFloat64() * 1.5); moves > 0; moves-- {
			r.Moves = append(r.Moves, report.Move{
				AtMs: random.IntN(frames * 33), To: other, Path: fmt.Sprint("relay:eu-", random.IntN(20)), Network: "lte", Why: "silence",
			})
		}
	}
	return r
}

// sign gives a report the id of a stay that signs, as the SDK's do, and returns that stay's key. That takes about 0.4 ms.
func (s samples) sign(r *report.Report) *report.Key {
	key := report.NewKey(rand.NewChaCha8(sha256.Sum256([]byte(r.ID()))), r.Call, r.Party)
	r.Stay = report.StayName(key.Stay)
	return key
}

func (s samples) token(r report.Report) string {
	return mustToken(s.target.Keys.JoinToken(r.Call, r.Party, s.epoch, time.Hour))
}

func (s samples) operator() string {
	return mustToken(s.target.Keys.OperatorToken("test", s.epoch, 24*time.Hour))
}

// mustToken is for tokens whose names are good and whose keys are a coordinator's.
func mustToken(token string, err error) string {
	if err != nil {
		panic(err)
	}
	return token
}

// numberOf returns the n that a report's id was made from.
func numberOf(id string) (int, bool) {
	call, _, _ := strings.Cut(id, "/")
	_, digits, _ := strings.Cut(call, "-")
	n, err := strconv.ParseUint(digits, 10, 31)
	return int(n), err == nil
}
