package reports

import (
	"cmp"
	"context"
	"fmt"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// copyTries is how many times in a row a peer may give nothing, before a copy is begun again from another.
const copyTries = 10

// Copy fills an empty folder with a running peer's reports, and with the log that their history began with, at an index.
// Unlike a disk that starts empty, it can then stand in for that peer's from its first moment.
func Copy(ctx context.Context, c Config, peer int, founded uint64) error {
	s := &Store{config: c}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	s.peers = peers{Peers: consensus.NewPeers(s.ctx, c.node()), own: c.ID, terms: forUpgrade}
	first := unpack(s.peers.page(s.ctx, peer, archive.Want{}))
	if first.err != nil || first.Applied < founded {
		return cmp.Or(first.err, archive.ErrIncomplete)
	}
	return withDisk(ctx, c, func(d *disk) error {
		s.disk = d
		if err := d.log.Found(first.Cluster, founded, consensus.AllOf(len(c.Peers))); err != nil {
			return err
		}
		for tries := 0; tries < copyTries; tries++ {
			before := d.archive.State()
			s.copyFrom(peer)
			if after := d.archive.State(); after.Applied >= founded && after.Whole() {
				return d.archive.Sync()
			} else if after != before {
				tries = 0
			}
			s.sleep(watchEvery)
		}
		return fmt.Errorf("coordinator %d has stopped giving its reports", peer)
	})
}
