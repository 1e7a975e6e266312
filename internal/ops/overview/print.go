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
		if c.Cell != "" {
			c.Addr += " in cell " + printable(c.Cell)
		}
		fmt.Fprintf(t, "%s\t%s\n", c.Addr, c.State)
	}
	fmt.Fprintln(t, "\nREGION\tRELAY\tADDRESS\tSEATS\tHEALTH\tSTATE\tBUDGET\tBROWSERS")
	seated, free := 0, 0
	for _, region := range f.Regions {
		seated, free = seated+region.Seated, free+region.Free
		for _, r := range region.Relays {
			fmt.Fprintf(t, "%s\t%s\t%s\t%d/%d\t%.2f\t%s\t%s\t%s\n",
				printable(region.Name), printable(r.ID), printable(r.Addr.String()), r.Calls, r.Capacity, r.Health, r.State, r.budget(), r.browsers())
		}
	}
	t.Flush()
	fmt.Fprintf(w, "\nSeats in use: %d. Free for new calls: %d.\n", seated, free)
	for _, note := range f.Notes {
		fmt.Fprintf(w, "The %s.\n", note)
	}
	if f.Advice != "" {
		fmt.Fprintln(w, f.Advice)
	}
}

func (r Relay) budget() string {
	if r.Strain == nil {
		return "-"
	}
	if kbps := r.Strain.CeilingKbps; kbps != 0 {
		return fmt.Sprintf("%.0f%%, ceiling %d kbit/s", 100*r.Strain.Used, kbps)
	}
	return fmt.Sprintf("%.0f%%", 100*r.Strain.Used)
}

func (r Relay) browsers() string {
	if r.Web == nil {
		return "-"
	}
	return fmt.Sprintf("%d/%d", r.Web.Taken, r.Web.Seats)
}

// printable keeps a relay's name from steering the terminal.
func printable(s string) string {
	quoted := strconv.Quote(s)
	return quoted[1 : len(quoted)-1]
}
