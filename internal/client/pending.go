package client

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/harborline/harborline/internal/protocol/report"
)

// pendingReportFormat is in every pending report but those of 833328a and before, which are otherwise like those of 2. From 3 on they have a Signature.
const pendingReportFormat = 3

// decode reads the format first, since a later release's pending report may be of any other shape.
func (l *PendingReport) decode(text []byte) error {
	var head struct{ Format int }
	if json.Unmarshal(text, &head); head.Format > pendingReportFormat {
		return fmt.Errorf("this report is of format %d, and this release's is %d. It is not damaged, and waits for the later release that wrote it", head.Format, pendingReportFormat)
	}
	return json.Unmarshal(text, l)
}

// Bearer returns what to send the report with.
func (l PendingReport) Bearer() string {
	if l.Signature == "" {
		return l.Token
	}
	return l.Token + report.SignatureMark + l.Signature
}

// asKeyless is for an earlier release's stay that never had a place, and whose random id is by chance of the kind that signs.
func (l PendingReport) asKeyless() report.Report {
	stay, _ := report.StayOf(l.Report.ID())
	l.Report.Stay = report.StayName(report.Keyless(stay))
	return l.Report
}

// predatesStays reports whether a pending report is of a965b38 or before. Its id is only its party's name, which an earlier stay may have taken.
func (l PendingReport) predatesStays() bool { return l.Format == 0 && l.Report.Stay == "" }

// asOwnStay gives such a pending report's report an id of its own, which is the same each time.
func (l PendingReport) asOwnStay() report.Report {
	sum := sha256.Sum256(fmt.Append(nil, l.Token, " ", l.Report.Started.UnixNano()))
	l.Report.Stay = report.StayName(report.Keyless(binary.BigEndian.Uint64(sum[:])))
	return WithToken(l.Report, l.Token)
}
