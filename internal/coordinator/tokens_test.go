package coordinator

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/ports"
)

// files waits until a report gets some status.
func (s *site) files(token string, r report.Report, want int) {
	s.t.Helper()
	s.within(time.Minute, fmt.Sprint("a report does not get ", want), func() bool {
		err := s.Submit(s.t.Context(), s.addr, token, r)
		if err == nil {
			return want == http.StatusNoContent
		}
		time.Sleep(50 * time.Millisecond) // a token may ask only so often
		refused, ok := errors.AsType[*refusal](err)
		return ok && refused.Status == want
	})
}

func TestATokenForAnotherAudienceFilesOnlyForAStayThatHadAPlace(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	own := s.token("tech", 0)
	s.stubFor(own, 1)
	was, _ := auth.Peek(own)
	claims := backend.Claims{Call: was.Call}
	claims.Audience = []string{"billing"}
	foreign, err := s.keys.Sign(claims, was.Party, was.Issued, time.Hour)
	must(t, err)
	s.files(foreign, stayOf(own, 2), http.StatusUnauthorized)
	s.files(foreign, stayOf(own, 1), http.StatusNoContent)
}

func TestInventedStaysLeaveRoomForOneThatHadAPlace(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	token := s.token("tech", 0)
	s.stubFor(token, 1)
	large := func(stay int) report.Report {
		r := stayOf(token, stay)
		r.Region = strings.Repeat("x", report.MaxSize-300)
		return r
	}
	for stay := range 100 {
		s.files(token, large(10+stay), http.StatusNoContent)
	}
	s.stopAll() // and with it the limit on their rate
	s.startAll()
	s.files(token, large(2), http.StatusForbidden)
	s.files(token, large(1), http.StatusNoContent)
}

func TestAPagesCheckOfATokenHeedsTheTokenLife(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	web, err := ports.Free(1)
	must(t, err)
	s.configs[0].Web, s.configs[0].TokenLife = web[0], 20*time.Minute
	s.startAll()
	for age, want := range map[time.Duration]int{0: http.StatusOK, 30 * time.Minute: http.StatusUnauthorized} {
		req, _ := http.NewRequest("GET", "http://"+web[0]+"/v1/hello", nil)
		req.Close = true
		req.Header.Set("Authorization", "Bearer "+s.token("tech", age))
		s.within(time.Minute, fmt.Sprint("the check does not give ", want), func() bool {
			resp, err := http.DefaultClient.Do(req)
			return err == nil && resp.Body.Close() == nil && resp.StatusCode == want
		})
	}
}
