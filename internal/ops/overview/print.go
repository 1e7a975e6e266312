package overview

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
)

// Print writes the fleet for a terminal.
func (f Fleet) Print(w io.Writer) {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "COORDINATOR\tSTATE")
	for _, c := range f.Coordinators {
		if c.Why != "" {
			c.State += ": " + printable(c.Why)
		}
		fmt.Fprintf(t, "%s\t%s\n", c.Addr, c.State)
	}
	fmt.Fprintln(t, "\nREGION\tRELAY\tADDRESS\tSEATS\tHEALTH\tSTATE")
	seated, free := 0, 0
	for _, region := range f.Regions {
		seated, free = seated+region.Seated, free+region.Free
		for _, r := range region.Relays {
			fmt.Fprintf(t, "%s\t%s\t%s\t%d/%d\t%.2f\t%s\n",
				printable(region.Name), printable(r.ID), printable(r.Addr.String()), r.Calls, r.Capacity, r.Health, r.State)
		}
	}
	t.Flush()
	fmt.Fprintf(w, "\nSeats in use: %d. Free for new calls: %d.\n", seated, free)
	if f.Advice != "" {
		fmt.Fprintln(w, f.Advice)
	}
}

// printable keeps a relay's name from steering the terminal.
func printable(s string) string {
	quoted := strconv.Quote(s)
	return quoted[1 : len(quoted)-1]
}
