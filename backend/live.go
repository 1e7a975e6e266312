package backend

import "time"

// A LivePage is the answer to GET /v1/live.
type LivePage struct {
	Calls []LiveCall `json:"calls"`
	// Total is about how many calls there are in all.
	Total int `json:"total"`
	// CompleteSince is when the roster was founded: at the first start, a restore, or the loss of most disks.
	// A party that joined before then may be missing, for five minutes after it.
	CompleteSince time.Time `json:"complete_since"`
	// Next, unless this is the last page, is the `after` of the next one.
	Next string `json:"next,omitempty"`
}

// A LiveCall is a call with a party that has not left. It is the answer to GET /v1/live/{call}.
type LiveCall struct {
	Call    string      `json:"call"`
	Parties []LiveParty `json:"parties"`
	// Partial is set if parties that joined before the LivePage's CompleteSince may be missing.
	Partial bool `json:"partial,omitempty"`
}

// A LiveParty is one stay in a call.
type LiveParty struct {
	Party string    `json:"party"`
	Stay  string    `json:"stay"`
	Since time.Time `json:"since"`
	// Silent is set if another party has said that it no longer hears this one.
	Silent bool `json:"silent,omitempty"`
	// Untold is set until it has told this coordinator that it knows of every removal from its call. It may still be talking to a party that was removed.
	Untold bool `json:"untold,omitempty"`
}

// A Removal is the body of a 202: it is stored, but its as_of is still ahead of the coordinators' date.
type Removal struct {
	// RetryAfterMs is how much. Ask again then, for a 204.
	RetryAfterMs int64 `json:"retry_after_ms,omitempty"`
	// Unreached is always empty.
	Unreached []int `json:"unreached"`
}
