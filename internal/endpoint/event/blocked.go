package event

// Blocked says that no way to the Servers, "coordinators" or "relays", works, and what was Tried.
// Another says when that is Over. Only a driver can tell.
type Blocked struct {
	Servers string
	Tried   []string
	Over    bool
}

func (Blocked) event() {}
