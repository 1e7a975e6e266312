package sealed

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// A transport lets through only what S3 may have said. The client takes any 404 for a missing file, and any
// web page for an empty listing, and a proxy gives those while the storage behind it is away.
type transport struct {
	http.RoundTripper
	clock atomic.Pointer[reading]
	// versioned is set once the storage has given an object a version.
	versioned atomic.Bool
}

// A reading is the storage's date, and when that was heard.
type reading struct{ date, heard time.Time }

// rootWithin is how far into an answer its first elements must be.
const rootWithin = 1024

func (t *transport) RoundTrip(req *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	date, err := http.ParseTime(answer.Header.Get("Date"))
	if err != nil {
		date = time.Now()
	}
	t.clock.Store(&reading{date.Add(time.Second), time.Now()}) // it was rounded down
	if id := answer.Header.Get("X-Amz-Version-Id"); id != "" && id != "null" {
		t.versioned.Store(true)
	}
	element := "<Code>"
	if answer.StatusCode == http.StatusOK && req.URL.Query().Has("list-type") {
		element = "<ListBucket"
	} else if answer.StatusCode == http.StatusOK && req.URL.Query().Has("versions") {
		element = "Versions"
	} else if answer.StatusCode != http.StatusNotFound {
		return answer, nil
	}
	start, err := io.ReadAll(io.LimitReader(answer.Body, rootWithin))
	if err != nil || !bytes.Contains(start, []byte(element)) {
		answer.Body.Close()
		return nil, fmt.Errorf("the answer, %s, is not S3's", answer.Status)
	}
	answer.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), answer.Body), answer.Body}
	return answer, nil
}

// Now returns the storage's date in Unix milliseconds, or 0 if it has never answered.
func (b *Bucket) Now() int64 {
	last := b.transport.clock.Load()
	if last == nil {
		return 0
	}
	return last.date.Add(time.Since(last.heard)).UnixMilli()
}
