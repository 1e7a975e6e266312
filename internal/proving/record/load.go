package record

// A Pulse is one second in the life of a load generator, or of a shim.
type Pulse struct {
	Shim bool `json:"shim,omitempty"`
	// Calls are under way. The other counts are of that second.
	Calls       int64 `json:"calls,omitempty"`
	Dialled     int64 `json:"dialled,omitempty"`
	Hellos      int64 `json:"hellos,omitempty"`
	Acked       int64 `json:"acked,omitempty"`
	ToRelays    int64 `json:"to_relays"`
	FromRelays  int64 `json:"from_relays"`
	Bundles     int64 `json:"bundles,omitempty"`
	LostBundles int64 `json:"lost_bundles,omitempty"`
	// Failures counts all the Hellos so far that had no Welcome, by reason.
	Failures map[string]int `json:"failures,omitempty"`
	// BehindMs is the longest that a packet or a timer may have waited for the process.
	BehindMs int64 `json:"behind_ms"`
	// Cores is what the process used, and BusyPct how much of the whole machine was used, or taken by its host.
	Cores   float64 `json:"cores"`
	BusyPct int64   `json:"busy_pct"`
}

func (Pulse) ev() string { return "pulse" }

// A Hit is what one event did to a call that was on its relays.
type Hit struct {
	// AtMs is the event's time in the scenario.
	AtMs       int `json:"at_ms"`
	FailoverMs int `json:"failover_ms"`
	// MovedMs is how long after it the call first played through another relay, or 0.
	MovedMs int `json:"moved_ms,omitempty"`
}
