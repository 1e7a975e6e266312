package coordinator

import (
	"context"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/roster"
)

// tellFiled is given the report of a stay that is proved to have had a place, and tells of its leave if the roster may never have had it.
func (s *server) tellFiled(ctx context.Context, id string) {
	e, ok := roster.JoinOf(id)
	mayLack := func(all *roster.State) bool {
		slots := all.Call(e.Call).Slots
		return e.Issued <= seconds(all.Founded) && !slices.ContainsFunc(slots[:], func(m *roster.Member) bool { return m != nil && m.ReportID(e.Call) == id })
	}
	if ok && read(s.lobby, mayLack) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endPatience)
		defer cancel()
		lost := &roster.Lost{Party: e.Party, Issued: e.Issued}
		s.commit(ctx, roster.Entry{Leave: &roster.Leave{Call: e.Call, Stay: roster.Stay{Number: e.Stay}, Why: roster.Filed, Lost: lost}})
	}
}
