package kit

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
)

// A recorder runs `harborline record` for one call, at most once at a time.
type recorder struct {
	cluster              *cluster
	call, folder, outbox string

	mu      sync.Mutex
	file    string
	process *os.Process
	exited  chan error // nil unless it has been started
}

func (r *recorder) start() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.exited != nil && len(r.exited) == 0 {
		return nil
	}
	claims := backend.Claims{Call: r.call, PartyName: "Recorder", Recorder: true}
	claims.Subject = "recorder"
	token, err := r.cluster.signer.Sign(claims, time.Now(), tokenLife)
	if err = errors.Join(err, os.MkdirAll(r.folder, 0o700)); err != nil {
		return err
	}
	file := filepath.Join(r.folder, r.call+time.Now().Format("-20060102-150405.000")+".mkv")
	cmd := exec.Command(r.cluster.binary, "record", "--url", r.cluster.url, "--outbox", filepath.Join(r.outbox, "outbox"), "--out", file)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "HARBORLINE_TOKEN="+token), os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	r.file, r.process, r.exited = file, cmd.Process, exited
	return nil
}

// stop returns the file's name.
func (r *recorder) stop() (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.exited == nil {
		return "", errors.New("nothing is being recorded")
	}
	r.process.Signal(os.Interrupt)
	err := <-r.exited
	if r.exited = nil; err != nil {
		return "", fmt.Errorf("the recorder failed, and the backend's terminal says why: %w", err)
	}
	return r.file, nil
}
