package kit

import (
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
)

// A recording ends once nobody who may stop it is in the call. They have time to reload, and longer if their connection broke.
const reloadWithin, returnWithin = 15 * time.Second, time.Minute

// A recorder runs `harborline record` for one call, at most once at a time.
type recorder struct {
	cluster        *cluster
	app            App
	folder, outbox string

	mu  sync.Mutex
	all []*recording
}

// A recording has its outcome once it has ended.
type recording struct {
	party   string
	process *os.Process
	ended   chan struct{}
	outcome outcome
}

// An outcome is what the page says of a recording. Its ID counts from 1.
type outcome struct {
	ID    int      `json:"id"`
	Files []string `json:"files"`
	Whole bool     `json:"whole"`
}

// severalVisits is the recorder's exit status when nothing is missing, but more than one visit may have been recorded.
const severalVisits = 3

// filesOf returns those that a recorder made: the first, and then first.2.mkv and so on.
func filesOf(first string) (files []string) {
	for name := first; ; name = fmt.Sprintf("%s.%d.mkv", strings.TrimSuffix(first, ".mkv"), len(files)+1) {
		if file, err := os.Stat(name); err != nil || file.Size() == 0 {
			return files
		}
		files = append(files, name)
	}
}

// lasts waits for a while, and reports whether it is still going on.
func (r *recording) lasts(while time.Duration) bool {
	select {
	case <-r.ended:
		return false
	case <-time.After(while):
		return true
	}
}

func (r *recorder) start() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.all) > 0 && r.all[len(r.all)-1].lasts(time.Millisecond) {
		return nil
	}
	id := len(r.all) + 1
	// With no "since" of its own it goes on until it is stopped, in a new file for each visit.
	claims := backend.Claims{Call: r.app.Call, PartyName: "Recorder", Recorder: true, NoPicture: true}
	claims.Subject = fmt.Sprint("recorder", id) // so that removing one voids no token of the next
	token, err := r.cluster.sign(claims)
	if err = errors.Join(err, os.MkdirAll(r.folder, 0o700)); err != nil {
		return err
	}
	file := filepath.Join(r.folder, r.app.Call+time.Now().Format("-20060102-150405.000")+".mkv")
	cmd := exec.Command(r.cluster.binary, "record", "--url", r.cluster.url, "--outbox", filepath.Join(r.outbox, "outbox"), "--out", file)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "HARBORLINE_TOKEN="+token), os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	fmt.Println("The recorder is process", cmd.Process.Pid)
	made := &recording{party: claims.Subject, process: cmd.Process, ended: make(chan struct{})}
	go func() {
		defer close(made.ended)
		whole := cmd.Wait() == nil || cmd.ProcessState.ExitCode() == severalVisits
		if made.outcome = (outcome{id, filesOf(file), whole}); !whole {
			r.remove(made.party)
		}
	}()
	go r.attend(made)
	r.all = append(r.all, made)
	return nil
}

// remove is for a recorder that may have died without hanging up. The pages would go on saying that they are recorded.
func (r *recorder) remove(party string) {
	if _, err := r.cluster.live(http.MethodDelete, fmt.Sprintf("%s/%s?as_of=%d", r.app.Call, party, time.Now().Unix())); err != nil {
		log.Print(err)
	}
}

// attend ends a recording with its visit, though somebody stays in the call for the next one.
func (r *recorder) attend(made *recording) {
	for seen := time.Now(); made.lasts(time.Second); {
		call, err := r.cluster.live(http.MethodGet, r.app.Call)
		patience := reloadWithin
		for _, in := range call.Parties {
			if !slices.ContainsFunc(r.app.People, func(p Person) bool { return p.ID == in.Party && p.MayRecord }) {
				continue
			}
			if patience = returnWithin; !in.Silent {
				seen = time.Now()
			}
		}
		if err != nil {
			seen = time.Now()
		}
		if time.Since(seen) > patience {
			made.process.Signal(os.Interrupt)
			return
		}
	}
}

func (r *recorder) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.all) > 0 {
		last := r.all[len(r.all)-1]
		last.process.Signal(os.Interrupt)
		<-last.ended
	}
}

// outcomes returns those of all that have ended, for whatever reason, in order.
func (r *recorder) outcomes() []outcome {
	r.mu.Lock()
	defer r.mu.Unlock()
	ended := []outcome{}
	for _, made := range r.all {
		select {
		case <-made.ended:
			ended = append(ended, made.outcome)
		default:
		}
	}
	return ended
}
