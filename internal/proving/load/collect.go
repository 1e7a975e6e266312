package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/harborline/harborline/internal/proving/throng"
)

// A run's folder has what the receiver of webhooks heard, and what became of each generator's stays.
const heardFile, staysPrefix = "webhooks.json", "stays-"

// Stays is what one generator's parties did at the coordinators.
type Stays struct {
	Outcomes []throng.Outcome
	// Failures counts the Hellos that had no Welcome, by reason.
	Failures                              map[string]int
	Connections, Hellos, Watches, Deleted int64
}

// Save writes them into a run's folder, under the generator's name.
func (s Stays) Save(dir, name string) error {
	return writeJSON(filepath.Join(dir, staysPrefix+name+".json"), s)
}

func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}

// Collector gathers a run in one folder. It asks for no credentials, so it is for a private network.
//
//	POST /webhook     a coordinator's webhook
//	POST /save        write down the webhooks so far
//	PUT /files/NAME   a machine's records
func Collector(dir string, webhooks *throng.Receiver) http.Handler {
	answer := func(w http.ResponseWriter, err error) {
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}
	mux := http.NewServeMux()
	mux.Handle("POST /webhook", webhooks)
	mux.HandleFunc("POST /save", func(w http.ResponseWriter, _ *http.Request) {
		answer(w, writeJSON(filepath.Join(dir, heardFile), webhooks.Heard()))
	})
	mux.HandleFunc("PUT /files/{name}", func(w http.ResponseWriter, r *http.Request) {
		file, err := os.Create(filepath.Join(dir, filepath.Base(r.PathValue("name"))))
		if err == nil {
			_, err = io.Copy(file, r.Body)
			err = errors.Join(err, file.Close())
		}
		answer(w, err)
	})
	return mux
}

// readStays sums up every generator's.
func readStays(dir string) (Stays, error) {
	all := Stays{Failures: map[string]int{}}
	paths, _ := filepath.Glob(filepath.Join(dir, staysPrefix+"*.json"))
	for _, path := range paths {
		var s Stays
		if err := readJSON(path, &s); err != nil {
			return all, fmt.Errorf("%s: %w", path, err)
		}
		all.Outcomes, all.Deleted = append(all.Outcomes, s.Outcomes...), all.Deleted+s.Deleted
		all.Connections, all.Hellos, all.Watches = all.Connections+s.Connections, all.Hellos+s.Hellos, all.Watches+s.Watches
		for why, n := range s.Failures {
			all.Failures[why] += n
		}
	}
	return all, nil
}

func (j *judge) webhooks(dir string, all Stays) error {
	var heard []throng.Heard
	if err := readJSON(filepath.Join(dir, heardFile), &heard); err != nil {
		return err
	}
	unacked := 0
	for _, o := range all.Outcomes {
		if o.Filed != 0 && o.Acked == 0 {
			unacked++
		}
	}
	j.goal("stays", unacked == 0, "%d, with %d connections, %d Hellos, %d watches by UDP and %d DELETEs; %d reports never acknowledged; Hellos that failed: %v",
		len(all.Outcomes), all.Connections, all.Hellos, all.Watches, all.Deleted, unacked, all.Failures)
	verdict := throng.Judge(all.Outcomes, heard)
	j.goal("webhooks", verdict.Right(), "%v", verdict)
	return nil
}
