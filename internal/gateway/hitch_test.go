package gateway

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
)

// The tool is held up once, and then runs at some speed. The feed gives up on one that has long been fellBehind.
func TestOnlyAToolThatComesNoNearerIsTakenToBeBehindForGood(t *testing.T) {
	const hitch = 3 * time.Second
	for speed, hopeless := range map[float64]bool{1: true, 1.05: false} {
		c, wall := &captureClock{rate: 48000}, time.Unix(1e9, 0)
		c.report(time.Second, wall, &rtcp.SenderReport{NTPTime: uint64(wall.Unix()+2208988800) << 32})
		var run, longest time.Duration
		var doubt string
		for media := time.Duration(0); media < 2*time.Minute; media += audioTick {
			came := media
			if media > 5*time.Second {
				came = max(media, 5*time.Second+hitch+time.Duration(float64(media-5*time.Second)/speed))
			}
			_, doubt = c.admit(time.Second+came, uint32(media*48000/time.Second))
			if run += audioTick; c.explain(time.Second+came, doubt) != fellBehind {
				run = 0
			}
			longest = max(longest, run)
		}
		if (longest > giveUpAfter) != hopeless || (doubt == "") == hopeless {
			t.Errorf("at %v times real time it was behind for good for %v, and in the end: %q", speed, longest, doubt)
		}
	}
}

func TestARefusedOfferIsLoggedButNotEachTime(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	g := new(Gateway)
	for range 3 {
		g.logged(g.negotiate(publishing)).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/whip", nil))
	}
	if strings.Count(log.String(), "send a join token") != 1 {
		t.Errorf("the log has: %s", &log)
	}
}
