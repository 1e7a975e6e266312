package roster

import (
	"maps"
	"slices"
)

// Listed is the fingerprints of the backends' keys, as a coordinator's files have them or as a majority's do. The lists are sorted.
type Listed struct {
	// Trusted keys' parties may stay, and Signers are those of them that are not retired.
	Trusted []string `json:"trusted,omitempty"`
	Signers []string `json:"signers,omitempty"`
	// Undecided are keys that a majority neither has nor lacks, as far as the leader has heard.
	Undecided []string `json:"undecided,omitempty"`
}

func (l Listed) equal(o Listed) bool {
	return slices.Equal(l.Trusted, o.Trusted) && slices.Equal(l.Signers, o.Signers) && slices.Equal(l.Undecided, o.Undecided)
}

// Keys are the backends' keys in the log. They are never changed.
type Keys struct {
	Listed
	// Revoked has the keys that were taken out, each with that second.
	Revoked map[string]int64
	// Known is the history in which a majority last said which they have.
	Known int64
}

// Keys returns them.
func (s *State) Keys() Keys { return s.keys }

// Lacks reports whether a majority is known to lack a key. Only a key that a majority had can have admitted anyone,
// so if a party has met a certificate with this one, it was taken out, though the roster may have lost that.
func (s *State) Lacks(key string) bool {
	return s.keysKnown() && !slices.Contains(s.keys.Trusted, key) && !slices.Contains(s.keys.Undecided, key)
}

func (s *State) trust(l Listed) {
	was := s.keys
	s.keys = Keys{Listed: l, Revoked: map[string]int64{}, Known: int64(s.Founded) + 1}
	for key, at := range was.Revoked {
		if !slices.Contains(l.Trusted, key) {
			s.keys.Revoked[key] = at
		}
	}
	for _, key := range was.Trusted {
		if s.Lacks(key) {
			s.keys.Revoked[key] = seconds(s.date)
		}
	}
	var calls []string
	for name, c := range s.calls {
		for m := range c.Members() {
			if m.Signer != "" && s.Lacks(m.Signer) {
				s.keys.Revoked[m.Signer], calls = seconds(s.date), append(calls, name)
			}
		}
	}
	slices.Sort(calls)
	for _, name := range slices.Compact(calls) {
		s.expel(name)
		s.changes = append(s.changes, Change{Call: name, PutOut: true})
	}
}

// without forgets the keys that were revoked before a second.
func (k Keys) without(before int64) Keys {
	k.Revoked = maps.Clone(k.Revoked)
	maps.DeleteFunc(k.Revoked, func(_ string, at int64) bool { return at < before })
	return k
}

func (k Keys) lastRevoked() (last int64) {
	for _, at := range k.Revoked {
		last = max(last, at)
	}
	return last
}

// agree returns what some of a cluster's coordinators make of the keys between them. A key changes only if a majority of the cluster says so.
func agree(was Listed, files []Listed, cluster int) (l Listed) {
	all := slices.Clone(was.Trusted)
	for _, f := range files {
		all = append(all, f.Trusted...)
	}
	slices.Sort(all)
	vote := func(key string, list func(Listed) []string) (in, decided bool) {
		have := 0
		for _, f := range files {
			if slices.Contains(list(f), key) {
				have++
			}
		}
		if have > cluster/2 || len(files)-have > cluster/2 {
			return have > cluster/2, true
		}
		return slices.Contains(list(was), key), false
	}
	for _, key := range slices.Compact(all) {
		trusted, decided := vote(key, func(l Listed) []string { return l.Trusted })
		if trusted {
			l.Trusted = append(l.Trusted, key)
		} else if !decided {
			l.Undecided = append(l.Undecided, key)
		}
		if signs, _ := vote(key, func(l Listed) []string { return l.Signers }); signs && trusted {
			l.Signers = append(l.Signers, key)
		}
	}
	return l
}

func (s *State) keysKnown() bool { return s.keys.Known == int64(s.Founded)+1 }

// Excludes reports whether a majority has said which keys may sign a new token, and this is none of them.
func (k Keys) Excludes(key string) bool { return k.Known != 0 && !slices.Contains(k.Signers, key) }
