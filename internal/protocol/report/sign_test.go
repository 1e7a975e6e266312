package report

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"
)

func signedReport(k *Key) Report {
	return Report{
		Call: "a-1.b", Party: "c-2.d", Stay: StayName(k.Stay), Issued: 7, Started: time.Unix(7, 0), Format: Format, Part: 3,
		Ledgers: []Ledger{{}}, Streams: []Stream{{}}, Moves: []Move{{}},
	}
}

// If this fails, give the new field omitempty. Do not change the sum: reports that wait in outboxes were signed as these bytes.
func TestWhatAReportIsSignedAsNeverChanges(t *testing.T) {
	text, _ := signedReport(new(Key)).Canonical()
	if sum := fmt.Sprintf("%.8x", sha256.Sum256(text)); sum != "c3b96a158aa1cd5c" {
		t.Errorf("%s is the sum of %s", sum, text)
	}
}

func FuzzOnlyItsOwnSignatureIsTakenForAnID(f *testing.F) {
	k := NewKey(rand.Reader, "a-1.b", "c-2.d")
	r := signedReport(k)
	own := k.Sign(r)
	f.Add(r.ID(), own)
	f.Add(r.ID()+"1", own)
	f.Add(r.ID(), NewKey(rand.Reader, r.Call, r.Party).Sign(r))
	f.Add("~", "")
	f.Fuzz(func(t *testing.T, id, signature string) {
		_, ok := Verify(id, signature)
		if len(signature) <= len(own) && ok != (id == r.ID() && signature == own) { // base64 lets line ends be added
			t.Errorf("taken: %v", ok)
		}
	})
}

func TestBytesThatAreNotTextAreSignedAsTheyWillArrive(t *testing.T) {
	k := NewKey(rand.Reader, "a-1.b", "c-2.d")
	sent, read := signedReport(k), signedReport(k)
	sent.Region, read.Region = "<\xff", "<\ufffd"
	text, _ := read.Canonical()
	if digest, _ := Verify(sent.ID(), k.Sign(sent)); digest != sha256.Sum256(text) {
		t.Error("the digests differ")
	}
}

func BenchmarkNewKey(b *testing.B) {
	for b.Loop() {
		NewKey(rand.Reader, "call", "party")
	}
}

func BenchmarkVerify(b *testing.B) {
	k := NewKey(rand.Reader, "a-1.b", "c-2.d")
	id, signature := signedReport(k).ID(), k.Sign(signedReport(k))
	for b.Loop() {
		Verify(id, signature)
	}
}
