package backend

import "time"

// A LivePage is the answer to GET /v1/live.
type LivePage struct {
	Calls []LiveCall `json:"calls"`
	// CompleteSince is when the longest-running coordinator started, or one that has just lost its disk. It is now if one did not answer.
	// A party that joined before then may be missing.
	CompleteSince time.Time `json:"complete_since"`
	// Next, unless this is the last page, is the `after` of the next one.
	Next string `json:"next,omitempty"`
}

// A LiveCall is a call with a party that has not left. It is the answer to GET /v1/live/{call}.
type LiveCall struct {
	Call    string      `json:"call"`
	Parties []LiveParty `json:"parties"`
	// Partial is set if a coordinator did not answer. A party that has reached only that one is missing.
	Partial bool `json:"partial,omitempty"`
}

// A LiveParty is one stay in a call.
type LiveParty struct {
	Party string    `json:"party"`
	Stay  string    `json:"stay"`
	Since time.Time `json:"since"`
	// Silent is set if another party has said that it no longer hears this one.
	Silent bool `json:"silent,omitempty"`
}

// A Removal is the body of the 202 that answers a DELETE which is stored, but not yet in force everywhere.
type Removal struct {
	// Unreached are the ids of the coordinators that have yet to hear of it. One that is running may still take the void tokens.
	Unreached []int `json:"unreached"`
}
