// Package report is what a party says about a call once it has ended.
package report

import (
	"strconv"
	"strings"
	"time"
)

// A Report is one party's account of one call. It never changes once submitted.
// Each field is also a column of the sealed files, so one may be added but never removed or renamed.
type Report struct {
	Call  string `json:"call" parquet:"call"`
	Party string `json:"party" parquet:"party"`
	// Stay is 0 for the first report that a party files for a call, and counts on from 2 for its later ones.
	Stay    int       `json:"stay,omitempty" parquet:"stay"`
	Region  string    `json:"region,omitempty" parquet:"region,dict"`          // the party's
	Started time.Time `json:"started" parquet:"started,timestamp(nanosecond)"` // by the party's own clock
	Seconds int       `json:"seconds" parquet:"seconds"`
	Ledgers []Ledger  `json:"ledgers" parquet:"ledgers,list"`
	Streams []Stream  `json:"streams,omitempty" parquet:"streams,list"`
	Moves   []Move    `json:"moves,omitempty" parquet:"moves,list"`
	// MovesOmitted counts the later moves that were left out to fit MaxSize.
	MovesOmitted int `json:"moves_omitted,omitempty" parquet:"moves_omitted"`
	// SymmetryAssumed is set if the deadline relied on a long link being about as slow each way.
	SymmetryAssumed bool `json:"symmetry_assumed,omitempty" parquet:"symmetry_assumed"`
	// Dial is the same in every draft of one stay's report, of which only the first to arrive is stored. Only browsers make drafts.
	Dial string `json:"dial,omitempty" parquet:"dial"`
}

// ID is the name that a report is stored under.
func (r Report) ID() string {
	if r.Stay == 0 {
		return r.Call + "/" + r.Party
	}
	return r.Call + "/" + r.Party + "." + strconv.Itoa(r.Stay)
}

// MaxStay bounds the reports that one party can file for one call.
const MaxStay = 100

// Next is the report under the following ID, for when an earlier stay's has this one. Stored reports
// never change, so trying the IDs in turn stores it once however often the search is begun again.
func (r Report) Next() Report {
	r.Stay = max(r.Stay+1, 2)
	return r
}

// Owns reports whether a party of a call may file a report under an ID.
func Owns(call, party, id string) bool {
	_, suffix, _ := strings.Cut(strings.TrimPrefix(id, call+"/"+party), ".")
	stay, _ := strconv.Atoi(suffix)
	return validStay(stay) && id == Report{Call: call, Party: party, Stay: stay}.ID()
}

func validStay(n int) bool { return n == 0 || 2 <= n && n <= MaxStay }

// A Ledger counts one kind of frame from one sender to one receiver, from frame First on.
// Unconfirmed, it holds only what its writer knows: the sender Captured, the receiver the rest.
type Ledger struct {
	From      string `json:"from" parquet:"from,dict"`
	To        string `json:"to" parquet:"to,dict"`
	Kind      string `json:"kind" parquet:"kind,dict"`
	First     int    `json:"first,omitempty" parquet:"first"`
	Captured  int    `json:"captured" parquet:"captured"`
	Played    int    `json:"played" parquet:"played"`
	Lost      int    `json:"lost" parquet:"lost"`
	Confirmed bool   `json:"confirmed" parquet:"confirmed"`
	// Meeting is the same at both ends, and changes when either party rejoins, since frame numbers then start again.
	Meeting uint32 `json:"meeting,omitempty" parquet:"meeting"`
}

// A Stream is how one sender looked and sounded to the reporting party.
type Stream struct {
	From string `json:"from" parquet:"from,dict"`
	// BadSeconds counts frozen, mushy and broken seconds as the receiver can tell
	// them: it does not know the link's true room.
	BadSeconds int `json:"bad_seconds" parquet:"bad_seconds"`
	Kbps       int `json:"kbps" parquet:"kbps"`
}

// A Move is a change of the path to one receiver.
type Move struct {
	AtMs    int    `json:"at_ms" parquet:"at_ms"` // since dialling
	To      string `json:"to" parquet:"to,dict"`
	Path    string `json:"path" parquet:"path,dict"`
	Network string `json:"network" parquet:"network,dict"`
	Why     string `json:"why" parquet:"why,dict"`
}
