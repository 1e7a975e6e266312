// Package record writes and reads what happened in a run: a folder of JSON Lines
// files that a program with no code in common with this one can check.
package record

// A Line is one of this package's line types, by value. Its time is kept beside it, in an Entry.
type Line interface {
	// ev is the line's "ev" field, or empty for the files that have only one kind of line.
	ev() string
}

// The files of a run that are not a party's, without their extension.
const (
	RunFile   = "run"
	LinksFile = "links"
	StoreFile = "store"
	CallsFile = "calls"
)

// RelayFile is the name of a relay's file. A party's is its id.
func RelayFile(id string) string { return "relay-" + id }

// The lines of a party's file.
type (
	// Join is written on dialling.
	Join struct {
		Call  string `json:"call"`
		Party string `json:"party"`
	}
	// Capture is one encoding of one tick. Bytes is 0 if the tick was not encoded.
	Capture struct {
		Kind  string  `json:"kind"`
		Frame int     `json:"frame"`
		Layer int     `json:"layer,omitempty"`
		Bytes int     `json:"bytes"`
		Key   bool    `json:"key,omitempty"`
		Ref   *uint32 `json:"ref,omitempty"`
		Sum   string  `json:"sum"`
	}
	// Play is a frame that was handed to the application.
	Play struct {
		From  string `json:"from"`
		Kind  string `json:"kind"`
		Frame int    `json:"frame"`
		Layer int    `json:"layer,omitempty"`
		Bytes int    `json:"bytes"`
		Sum   string `json:"sum"`
		Path  string `json:"path"`
	}
	// Decode is a frame that was handed over only as a reference.
	Decode Play
	// Lost is a frame that will never be played.
	Lost struct {
		From  string `json:"from"`
		Kind  string `json:"kind"`
		Frame int    `json:"frame"`
		Why   string `json:"why"`
	}
	// Want says that the party has asked another for a track, or to stop sending it. It is an addition to the format.
	Want struct {
		From  string `json:"from"`
		Track string `json:"track"`
		On    bool   `json:"on"`
	}
	// Forecast is what the sender expects of a path.
	Forecast struct {
		To        string  `json:"to"`
		Path      string  `json:"path"`
		Network   string  `json:"network"`
		HorizonMs int     `json:"horizon_ms"`
		Kbps      float64 `json:"kbps"`
		KbpsP05   float64 `json:"kbps_p05"`
		LossPct   float64 `json:"loss_pct"`
		DelayMs   float64 `json:"delay_ms"`
		AgeMs     float64 `json:"age_ms"`
	}
	// Decision is what the sender chose for one receiver.
	Decision struct {
		To        string  `json:"to"`
		VideoKbps float64 `json:"video_kbps"`
		FECRatio  float64 `json:"fec_ratio"`
		Path      string  `json:"path"`
		Network   string  `json:"network"`
		Why       string  `json:"why"`
	}
	// Path says that a path became open, active or closed.
	Path struct {
		State   string `json:"state"`
		Path    string `json:"path"`
		Network string `json:"network"`
	}
	// Unproven says that frames cannot be shown to be in time, or that this is over.
	Unproven struct {
		From   string `json:"from,omitempty"`
		Advice string `json:"advice,omitempty"`
		Over   bool   `json:"over,omitempty"`
	}
	// Refused says that a relay had no seat.
	Refused struct {
		Relay        string  `json:"relay"`
		RetryAfterMs float64 `json:"retry_after_ms"`
	}
	// Ledger is one end's final count of a stream.
	Ledger struct {
		From      string `json:"from"`
		To        string `json:"to"`
		Kind      string `json:"kind"`
		First     int    `json:"first,omitempty"`
		Captured  int    `json:"captured"`
		Played    int    `json:"played"`
		Lost      int    `json:"lost"`
		Confirmed bool   `json:"confirmed"`
	}
	// Report says that the party's report is Submitted or Acked.
	Report struct {
		ID    string `json:"id"`
		State string `json:"state"`
		// Scores are the report's streams, if the runner knows them. They are an addition to the format.
		Scores *[]Score `json:"scores,omitempty"`
	}
)

// A Score is what a report says of how one sender looked and sounded.
type Score struct {
	From               string `json:"from"`
	Track              string `json:"track,omitempty"`
	Seconds            int    `json:"seconds"`
	FrozenSeconds      int    `json:"frozen_seconds"`
	MushSeconds        int    `json:"mush_seconds"`
	BrokenAudioSeconds int    `json:"broken_audio_seconds"`
	UnsureSeconds      int    `json:"unsure_seconds"`
}

// The states of a Report.
const (
	Submitted = "submitted"
	Acked     = "acked"
)

// The lines of RunFile.
type (
	// Start marks the scenario's 0 s.
	Start struct {
		// Peer names another stack that played the call, and Encoder a real encoder that
		// replaced the synthetic media. Both are additions to the format.
		Peer    string `json:"peer,omitempty"`
		Encoder string `json:"encoder,omitempty"`
	}
	// Event is a scenario's event as it was applied, with the ids that it hit.
	Event struct {
		Do  string   `json:"do"`
		Hit []string `json:"hit"`
	}
)

// The lines of a RelayFile.
type (
	// Up is written at each start, when the relay holds no seats.
	Up struct {
		Capacity int `json:"capacity"`
	}
	// Admit gives a call a seat.
	Admit struct {
		Call string `json:"call"`
	}
	// Release takes a call's seat back.
	Release struct {
		Call string `json:"call"`
		Why  string `json:"why"`
	}
	// Refuse denies a call a seat.
	Refuse struct {
		Call         string  `json:"call"`
		Why          string  `json:"why,omitempty"`
		RetryAfterMs float64 `json:"retry_after_ms,omitempty"`
	}
)

// Link is a line of LinksFile: the second that ends at its time, on the access link PARTY/NETWORK/up or down.
type Link struct {
	Link           string `json:"link"`
	OfferedBytes   int64  `json:"offered_bytes"`
	DeliveredBytes int64  `json:"delivered_bytes"`
	OverflowDrops  int64  `json:"overflow_drops"`
	RandomDrops    int64  `json:"random_drops"`
	CrossBytes     int64  `json:"cross_bytes"` // of cross traffic, delivered
	// OfferedPackets is an addition to the format, for the share of packets that overflow.
	OfferedPackets int64 `json:"offered_packets,omitempty"`
}

// Listing is a line of StoreFile: all of one coordinator's reports, or why it could not say.
type Listing struct {
	Coordinator int      `json:"coordinator"`
	IDs         []string `json:"ids,omitzero"`
	Error       string   `json:"error,omitempty"`
}

// Call is a line of CallsFile, which a fleet run has in place of the parties' files.
type Call struct {
	Call         string   `json:"call"`
	Region       string   `json:"region"`
	Parties      int      `json:"parties"`
	Media        string   `json:"media"` // "packets", "fluid" or "thin"
	Seated       bool     `json:"seated"`
	SetupMs      *int     `json:"setup_ms,omitempty"` // nil for a call that was up at 0 s
	Hit          bool     `json:"hit"`
	Moves        int      `json:"moves"`
	Refusals     int      `json:"refusals"`
	FailoverMs   int      `json:"failover_ms"`
	LongestGapMs int      `json:"longest_gap_ms"`
	BadPct       float64  `json:"bad_pct"`
	Acked        []string `json:"acked"`
	// ResumedMs is when the failover of FailoverMs ended, from the scenario's start.
	ResumedMs int `json:"resumed_ms,omitempty"`

	// The rest are additions to the format.
	Broken  []string `json:"broken,omitempty"`  // the promises that a whole call broke
	Dropped bool     `json:"dropped,omitempty"` // it lost its seat without being told
	// EventMoves is the most of its Moves that fell between one event on relays and the next.
	EventMoves int `json:"event_moves,omitempty"`
	// Only a load generator writes these. From the scenario's start, it dialled at DialMs, and all its streams had played at FirstMs.
	DialMs  int   `json:"dial_ms,omitempty"`
	FirstMs int   `json:"first_ms,omitempty"`
	Paced   bool  `json:"paced,omitempty"` // it is thin, but beats as often as real media
	Hits    []Hit `json:"hits,omitempty"`
	// GapEndedMs is when the gap of LongestGapMs did.
	GapEndedMs int `json:"gap_ended_ms,omitempty"`
	// Story is what the parties did, if there was a long gap.
	Story []string `json:"story,omitempty"`
}

func (Join) ev() string     { return "join" }
func (Capture) ev() string  { return "capture" }
func (Play) ev() string     { return "play" }
func (Decode) ev() string   { return "decode" }
func (Lost) ev() string     { return "lost" }
func (Want) ev() string     { return "want" }
func (Forecast) ev() string { return "forecast" }
func (Decision) ev() string { return "decision" }
func (Path) ev() string     { return "path" }
func (Unproven) ev() string { return "unproven" }
func (Refused) ev() string  { return "refused" }
func (Ledger) ev() string   { return "ledger" }
func (Report) ev() string   { return "report" }
func (Start) ev() string    { return "start" }
func (Event) ev() string    { return "event" }
func (Up) ev() string       { return "up" }
func (Admit) ev() string    { return "admit" }
func (Release) ev() string  { return "release" }
func (Refuse) ev() string   { return "refuse" }
func (Listing) ev() string  { return "listing" }
func (Link) ev() string     { return "" }
func (Call) ev() string     { return "" }
