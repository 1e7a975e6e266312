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

	mu      sync.Mutex
	started int
	last    *recording // nil once it has been stopped
}

// A recording has its err once it has ended.
type recording struct {
	file, party string
	process     *os.Process
	ended       chan struct{}
	err         error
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
	if r.last != nil && r.last.lasts(time.Millisecond) {
		return nil
	}
	r.started++
	claims := backend.Claims{Call: r.app.Call, PartyName: "Recorder", Recorder: true}
	claims.Subject = fmt.Sprint("recorder", r.started) // so that removing one voids no token of the next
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
	made := &recording{file: file, party: claims.Subject, process: cmd.Process, ended: make(chan struct{})}
	go func() {
		defer close(made.ended)
		if made.err = cmd.Wait(); made.err != nil {
			r.remove(made.party)
		}
	}()
	go r.attend(made)
	r.last = made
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

// stop returns the file's name.
func (r *recorder) stop() (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.last
	if last == nil {
		return "", errors.New("nothing is being recorded")
	}
	last.process.Signal(os.Interrupt)
	<-last.ended
	if r.last = nil; last.err != nil {
		return "", fmt.Errorf("the recording is not whole, and the backend's terminal says why: %w", last.err)
	}
	return last.file, nil
}
