package archive

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"
)

// a965b38 wrote these bytes. If they passed for corrupt, an upgrade would lose every disk and backup at once.
func TestADiskAndABackupFromBeforeJumpsWereNotedCanBeRead(t *testing.T) {
	summary := Summary{Cluster: 7, Applied: 9, Now: 1000, Forgotten: 5, Expired: 1, Sealed: 1, Last: 2}

	b, _ := hex.DecodeString("0709e807050101020102e8070101")
	d := decoder{rest: b}
	if s := d.state(); d.finish() != nil || s != (State{summary, 1, 2, 1000, 1, 1}) {
		t.Errorf("the state is %+v, %v", s, d.finish())
	}

	b, _ = hex.DecodeString("00000024f4455c140328b52ffd0400b100000709e80705010102046e756c6c02840703632f6101310a18fa77")
	want := Page{Summary: summary, Records: []Record{{2, 900, "c/a", []byte("1")}}}
	if p, err := ReadPage(bytes.NewReader(b)); err != nil || !reflect.DeepEqual(p, want) {
		t.Errorf("the page is %+v, %v", p, err)
	}
}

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
