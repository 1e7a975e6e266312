package archive

import (
	"bytes"
	"testing"
)

func TestAJumpIsKeptOnDiskAndInPages(t *testing.T) {
	summary := Summary{Cluster: 7, Last: 2, JumpedAt: 1, JumpedTo: 1000}
	d := decoder{rest: appendState(nil, State{Summary: summary})}
	if s := d.state(); d.finish() != nil || s.Summary != summary {
		t.Errorf("the state is %+v, %v", s, d.finish())
	}
	if p, err := ReadPage(bytes.NewReader(Page{Summary: summary}.Encode())); err != nil || p.Summary != summary {
		t.Errorf("the page is %+v, %v", p, err)
	}
}
