//go:build wasip1

package main

import (
	"encoding/json"
	"errors"

	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// The files that are open: outgoing by the host's ids, which are negative, and incoming by those of their offers.
var (
	outgoing = map[int32]*bulk.Outgoing{}
	incoming = map[int32]*bulk.Incoming{}
)

// A fileState is what the page is told of a file. Its State is "offered", "moving", "read", "done" or "failed".
type fileState struct {
	State    string `json:"state"`
	Progress int64  `json:"progress"`
	Room     int    `json:"room"`
	Reason   string `json:"reason,omitempty"`
	Message  string `json:"message,omitempty"`
}

var fileReasons = map[error]string{
	bulk.ErrTooLarge: "file_too_large", bulk.ErrTooMany: "too_many_files", bulk.ErrNoOffer: "file_cancelled", bulk.ErrCancelled: "file_cancelled",
	bulk.ErrRefused: "file_refused", bulk.ErrNotTaken: "file_not_taken", bulk.ErrLeft: "file_left", bulk.ErrCorrupt: "file_corrupt",
}

func (s fileState) tell(how bulk.Outcome, err error) {
	if how == bulk.Done {
		s.State = "done"
	} else if err != nil {
		s.State, s.Reason, s.Message = "failed", "bad_file", err.Error()
	}
	for cause, reason := range fileReasons {
		if errors.Is(err, cause) {
			s.Reason = reason
		}
	}
	tell("File", s)
}

//go:wasmexport offerFile
func offerFile(now float64, id int32) {
	var f struct {
		To string
		event.File
	}
	err := json.Unmarshal(input, &f)
	if err == nil {
		outgoing[id], err = party.OfferFile(duration(now), f.To, f.File)
	}
	fileState{State: "offered"}.tell(bulk.Open, err)
}

//go:wasmexport acceptFile
func acceptFile(id int32) {
	in, err := party.OfferedFile(int(id))
	if err == nil {
		incoming[id], in.Confirms = in, true
		in.Accept()
	}
	fileState{State: "moving"}.tell(bulk.Open, err)
}

//go:wasmexport fileState
func tellFileState(id int32) {
	if in := incoming[id]; in != nil {
		state := "moving"
		if in.AllRead() {
			state = "read"
		}
		fileState{State: state, Progress: in.Progress()}.tell(in.Outcome, in.Outcome.Err())
		return
	}
	out, state := outgoing[id], "offered"
	if out.Accepted() {
		state = "moving"
	}
	fileState{State: state, Progress: out.Progress(), Room: out.Room()}.tell(out.Outcome, out.Outcome.Err())
}

// writeFile takes no more than its state had room for.
//
//go:wasmexport writeFile
func writeFile(_ float64, id int32) { outgoing[id].Write(input) }

// readFile fills the buffer, and returns how far.
//
//go:wasmexport readFile
func readFile(id int32) uint32 { return uint32(incoming[id].Read(input)) }

// confirmFile says that the page has all of it.
//
//go:wasmexport confirmFile
func confirmFile(_ float64, id int32) {
	if in := incoming[id]; in != nil {
		in.Confirm()
	}
}

//go:wasmexport hurryFile
func hurryFile(_ float64, id int32, on bool) {
	if out := outgoing[id]; out != nil {
		out.Hurry = on
	}
}

// closeFile forgets a file, and refuses or cancels it if it has not ended.
//
//go:wasmexport closeFile
func closeFile(_ float64, id int32) {
	if offered, err := party.OfferedFile(int(id)); err == nil {
		offered.Cancel()
	} else if incoming[id] != nil {
		incoming[id].Cancel()
	} else if outgoing[id] != nil {
		outgoing[id].Cancel()
	}
	delete(incoming, id)
	delete(outgoing, id)
}
