package sealed

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
)

type hostNoter struct{ host string }

func (n *hostNoter) RoundTrip(r *http.Request) (*http.Response, error) {
	n.host = r.URL.Host
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAmazonsHostIsTheOneThatWasGiven(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		b, err := Open("https://" + host + "/reports")
		must(t, err)
		asked := new(hostNoter)
		b.transport.RoundTripper = asked
		if b.Claim(t.Context(), 1, Claim{}); asked.host != "reports."+host {
			t.Errorf("given %s, it asks %s", host, asked.host)
		}
	}
}

func TestAClaimIsWrittenWhereANameTakesOneWriteASecond(t *testing.T) {
	t.Parallel()
	storage := s3test.Start(t, nil)
	var last atomic.Int64
	storage.Harm(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut && time.Since(time.UnixMilli(last.Load())) < time.Second {
			s3test.Refuse(http.StatusTooManyRequests, "TooManyRequests")(w, r, next)
			return
		} else if r.Method == http.MethodPut {
			last.Store(time.Now().UnixMilli())
		}
		next.ServeHTTP(w, r)
	})
	b, err := Open(storage.URL)
	must(t, err)
	must(t, b.Claim(t.Context(), 1, Claim{}))
	must(t, b.Claim(t.Context(), 1, Claim{}))
}

// standInForAWS keeps a bucket's rules in a file, which a write replaces.
const standInForAWS = `aws() { case $2 in
	get-*) if [ -e denied ]; then echo 'An error occurred (AccessDenied)' >&2; return 254; fi
		cat rules 2>/dev/null || { echo 'An error occurred (NoSuchLifecycleConfiguration)' >&2; return 254; };;
	put-*) printf %s "$6" >rules;;
esac; }
`

func TestTheManualsCommandKeepsABucketsOtherRules(t *testing.T) {
	need.Program(t, "jq")
	manual, err := os.ReadFile("../../../../docs/sealed-reports.md")
	must(t, err)
	command, dir := regexp.MustCompile(`(    .*\n)*    .*put-bucket-lifecycle.*\n(    .*\n)*`).Find(manual), t.TempDir()
	run := func(folder string) (rules string) {
		shell := exec.Command("sh", "-c", standInForAWS+strings.ReplaceAll(string(command), "FOLDER", folder))
		shell.Dir = dir
		shell.Run()
		text, _ := os.ReadFile(filepath.Join(dir, "rules"))
		return string(text)
	}
	run("first")
	run("second")
	rules := run("second")
	if strings.Count(rules, `"first/"`) != 1 || strings.Count(rules, `"second/"`) != 1 {
		t.Errorf("the rules are %s", rules)
	}
	must(t, os.WriteFile(filepath.Join(dir, "denied"), nil, 0o600))
	if after := run("third"); after != rules {
		t.Errorf("rules that could not be read became %s", after)
	}
}
