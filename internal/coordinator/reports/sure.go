package reports

import "time"

// With no bucket, nothing outvotes most of the coordinators' clocks. But each node can measure the time for which it runs,
// whatever its date. So a leap forward expires nothing until a report bears it out, which is dated by a backend and a device.

// mostLeap is taken on trust, as in a restart of every node.
const mostLeap = time.Hour

// unsure returns by how many milliseconds the agreed date is past the last that any node is sure of.
func (s *Store) unsure() (leap int64) {
	now, _ := s.peers.Calendar.Times(s.config.Retention)
	m := &s.memo
	m.with(func() {
		if ran := time.Since(m.sureAt).Truncate(time.Millisecond); m.Sure != 0 {
			m.Sure, m.sureAt = m.Sure+ran.Milliseconds(), m.sureAt.Add(ran)
		} else {
			m.sureAt = time.Now()
		}
		for _, a := range s.node.Answers() {
			m.Sure = max(m.Sure, a.Sure)
		}
		if m.Sure == 0 || now-max(m.Sure, m.born) < mostLeap.Milliseconds() {
			m.Sure = now
		}
		m.Sure, m.born = max(m.Sure, min(m.born, now)), 0
		leap = now - m.Sure
		s.node.SetSure(m.Sure)
	})
	return leap
}

// Witness is given the dates of a report's token and call. A device that is behind its token gives that one's date, which shows nothing.
func (s *Store) Witness(issued, started time.Time) {
	if started.After(issued) {
		s.memo.with(func() { s.memo.born = max(s.memo.born, issued.UnixMilli()) })
	}
}
