package link

import "github.com/harborline/harborline/internal/proving/record"

// Line returns the counts as a run's records hold them, for the link with that name.
func (c Counts) Line(name string) record.Link {
	return record.Link{
		Link: name, OfferedBytes: int64(c.OfferedBytes), OfferedPackets: int64(c.OfferedPackets),
		DeliveredBytes: int64(c.DeliveredBytes), CrossBytes: int64(c.CrossBytes),
		OverflowDrops: int64(c.OverflowDrops), RandomDrops: int64(c.RandomDrops),
	}
}
