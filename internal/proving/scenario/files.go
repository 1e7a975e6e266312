package scenario

import "time"

// A File is one that a party offers At a time, or as soon after as its receiver is there. That accepts it at once.
type File struct {
	At    time.Duration `yaml:"at"`
	To    string        `yaml:"to"`
	Bytes int64         `yaml:"bytes"`
	Hurry bool          `yaml:"hurry,omitempty"`
	// Cancel, unless it is 0, is when its sender gives it up.
	Cancel time.Duration `yaml:"cancel,omitempty"`
}

func (v *validator) files(p *Party) {
	const largest = 1 << 30
	for _, f := range p.Files {
		to := v.Party(f.To)
		v.want(p.Source, to != nil && to.ID != p.ID && to.Call == p.Call, "a file is to another party of the call, and %q is not one", f.To)
		v.want(p.Source, 0 <= f.Bytes && f.Bytes <= largest, "a file has 0 to %d bytes", largest)
		v.want(p.Source, f.At >= 0 && (f.Cancel == 0 || f.Cancel >= f.At), "a file is offered from 0 s on, and cancelled after that")
	}
}
