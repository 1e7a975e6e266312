package record

// A Role is what a process does in a run.
type Role string

// The roles.
const (
	Generator   Role = "generator"
	Relay       Role = "relay"
	Coordinator Role = "coordinator"
)

// A Pulse is one second in the life of a process of a load test.
type Pulse struct {
	Role Role `json:"role"`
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
	// MediaPct is the most of a relay's machine that its thin calls' media would have taken, and Swamped the packets lost for want of more.
	MediaPct int64 `json:"media_pct,omitempty"`
	Swamped  int64 `json:"swamped,omitempty"`
	// Cores is what the process used.
	Cores   float64 `json:"cores"`
	Machine Machine `json:"machine"`
}

// A Machine is where the time of all of one machine's cores went, in cores.
type Machine struct {
	User float64 `json:"user"`
	// System includes interrupts, and so the network's work. Stolen is what a virtual machine's host took.
	System float64 `json:"system"`
	Stolen float64 `json:"stolen"`
	Disk   float64 `json:"disk"`
	Idle   float64 `json:"idle"`
}

// BusyPct is how much of it was used or stolen.
func (m Machine) BusyPct() int {
	busy := m.User + m.System + m.Stolen
	return int(100 * busy / max(busy+m.Disk+m.Idle, 0.01))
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
