// Package lab runs a scenario in real time on this machine. Every coordinator,
// relay and party is a process of the real binary, with its own disk and network
// namespace, and package fabric is the network between them.
//
// Besides the records, a run's folder gets each node's output in logs/, and
// timing.json, which says how late the lab's own network ran.
package lab

import (
	"errors"
	"github.com/harborline/harborline/internal/endpoint/send"
	"github.com/harborline/harborline/internal/protocol/feature"
	"io"
	"time"
)

// Options are what a scenario does not say.
type Options struct {
	// Binary is the path of the harborline program.
	Binary string
	// Out is the folder for the records.
	Out string
	// Controller is the parties', by its name.
	Controller send.Controller
	// Features are offered by the native parties of a call, besides those that all offer.
	Features feature.Set
	// Peer, if set, is the browser that plays the call on its own WebRTC. Encoder is
	// the browser whose codecs Harborline carries in place of synthetic media.
	Peer, Encoder string
	// PeerDelays are each party's [browser.Peer] Delay.
	PeerDelays []time.Duration
	// Browsers are where the parties run, in their order: "chromium", "firefox" or "native".
	Browsers []string
	// RelayArgs are added to each relay's command line.
	RelayArgs []string
	// RelayLoad is how many calls of relaybench's browsers each relay carries besides.
	RelayLoad int
	// Path and Scale are the file that a fleet scenario came from, and how it was scaled.
	Path  string
	Scale float64
	// Progress is told of each event as it is applied, and of doubts about the run.
	Progress io.Writer
}

// ErrCrash means that a node ended by itself. The run went on, and its records are whole.
var ErrCrash = errors.New("a node crashed")
