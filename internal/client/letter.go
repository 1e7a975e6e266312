package client

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/harborline/harborline/internal/protocol/report"
)

// letterFormat is in every letter but those of 833328a and before, which are otherwise the same.
const letterFormat = 2

// decode reads the format first, since a later release's letter may be of any other shape.
func (l *Letter) decode(text []byte) error {
	var head struct{ Format int }
	if json.Unmarshal(text, &head); head.Format > letterFormat {
		return fmt.Errorf("this report is of format %d, and this release's is %d. It is not damaged, and waits for the later release that wrote it", head.Format, letterFormat)
	}
	return json.Unmarshal(text, l)
}

// predatesStays reports whether a letter is of a965b38 or before. Its id is only its party's name, which an earlier stay may have taken.
func (l Letter) predatesStays() bool { return l.Format == 0 && l.Report.Stay == "" }

// asOwnStay gives such a letter's report an id of its own, which is the same each time.
func (l Letter) asOwnStay() report.Report {
	sum := sha256.Sum256(fmt.Append(nil, l.Token, " ", l.Report.Started.UnixNano()))
	l.Report.Stay = report.StayName(binary.BigEndian.Uint64(sum[:]))
	return WithToken(l.Report, l.Token)
}
