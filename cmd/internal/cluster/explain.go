package cluster

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/ops/explain"
	"github.com/harborline/harborline/internal/protocol/report"
)

// explain takes a report's id too, for its call.
func (r *reportReader) explain(ctx context.Context, args []string) error {
	name, _, _ := strings.Cut(args[0], "/")
	return r.ask(ctx, func(_ context.Context, addr string) error { // as for get
		call, err := r.client.Call(ctx, addr, r.token, name)
		if err == nil {
			explain.Explain(call).Print(r.out)
		}
		return err
	})
}

func (r *reportReader) addFilter(cmd *cobra.Command) {
	r.filter = url.Values{}
	cmd.Flags().Func("party", "only the reports of the party with this `name`", func(name string) error {
		r.filter.Set("party", name)
		return report.CheckParty("party", name)
	})
	bound := func(name string, intoDay time.Duration) func(string) error {
		return func(text string) error {
			t, err := time.Parse(time.RFC3339, text)
			if day, notOne := time.Parse(time.DateOnly, text); notOne == nil {
				t = day.Add(intoDay)
			} else if err != nil {
				return errors.New("want a day in UTC such as 2027-01-04, or a time such as 2027-01-04T15:00:00+01:00")
			}
			r.filter.Set(name, t.Format(time.RFC3339Nano))
			return nil
		}
	}
	cmd.Flags().Func("since", "only those stored since this `date` began: a day in UTC, or an RFC 3339 time", bound("since", 0))
	cmd.Flags().Func("until", "only those stored by the end of this `date`", bound("until", 24*time.Hour))
}

// patience is longer for a page of a search, which may have to fetch whole files.
func (r *reportReader) patience() time.Duration {
	if len(r.filter) > 0 {
		return time.Minute
	}
	return askTimeout
}
