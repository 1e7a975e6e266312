package client

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/proving/nodetest"
)

func TestASearchGetsWhatItAskedForFromACoordinatorThatIgnoresItsFilter(t *testing.T) {
	dir := t.TempDir()
	auth.Generate(dir)
	keys, err := auth.Load(dir, auth.Coordinator)
	if err != nil {
		t.Fatal(err)
	}
	addr := nodetest.Serve(t, keys.ServerTLS(), func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(Page{Reports: []Listed{{ID: "c/a%7Cb", Stored: time.Unix(1, 0)}, {ID: "c/z", Stored: time.Unix(2, 0)}}})
	})
	c := New(keys.Pin, nil)
	defer c.Close()
	for query, want := range map[string]string{"party=a|b": "c/a%7Cb", "until=1970-01-01T00:00:02Z": "c/a%7Cb", "since=1970-01-01T00:00:02Z": "c/z"} {
		filter, _ := url.ParseQuery(query)
		if p, err := c.Search(t.Context(), addr, "", "", false, filter); err != nil || len(p.Reports) != 1 || p.Reports[0].ID != want {
			t.Errorf("%s gives %+v, %v", query, p, err)
		}
	}
}
