package sdk_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestPartiesNamedBySignInSystemsTalkAreRemovedAndReport(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, ctx := localtest.Start(t, "a"), limited(t)
	addr, annas, bobs := cluster.Coordinators[0].Addr, "https://id.example.org/~anna/../?a=%2F&b#c", "auth0|"+strings.Repeat("+/=", 83)
	anna, bob := caller{name: annas}.join(t, cluster), caller{name: bobs}.join(t, cluster)
	if a, b := watch(t, anna).video(5).From, watch(t, bob).video(5).From; a != bobs || b != annas {
		t.Errorf("frames came from %q and %q", a, b)
	}
	operator, _ := cluster.Keys.OperatorToken("test", time.Now(), time.Hour)
	claims, _ := auth.Peek(operator)
	request, _ := http.NewRequestWithContext(ctx, "DELETE", "https://"+addr+"/v1/live/"+callName(t)+"/"+url.PathEscape(annas)+fmt.Sprint("?as_of=", time.Now().Unix()), nil)
	request.Header.Set("Authorization", "Bearer "+operator)
	answer, err := (&http.Transport{TLSClientConfig: claims.Pin.ClientTLS(auth.Coordinator), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil || answer.Body.Close() != nil || answer.StatusCode >= 300 {
		t.Fatal(answer, err)
	}
	for err == nil {
		_, err = anna.Read(ctx)
	}
	if !errors.Is(err, harborline.ErrRemoved) {
		t.Fatal(err)
	}
	for _, call := range []*harborline.Call{anna, bob} {
		filed, err := call.Hangup(ctx)
		found, notListed := cluster.Client.Search(ctx, addr, operator, "", false, url.Values{"party": {call.Party()}})
		first, notRead := cluster.Client.Get(ctx, addr, operator, callName(t)+"/"+url.PathEscape(call.Party()))
		if err := errors.Join(err, notListed, notRead); err != nil || len(found.Reports) != 1 {
			t.Fatal(found, err)
		}
		if found.Reports[0].ID != filed.ID() || first.Party != call.Party() || !strings.HasPrefix(first.Client, "go ") {
			t.Errorf("%s was listed as %s, and read as %+v", filed.ID(), found.Reports[0].ID, first)
		}
	}
}
