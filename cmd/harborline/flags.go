package main

import (
	"errors"

	"github.com/spf13/pflag"

	"github.com/harborline/harborline"
)

// Flags that several commands share.

// optionFlags are for a command that joins calls.
func optionFlags(flags *pflag.FlagSet, o *harborline.Options) {
	flags.StringVar(&o.Region, "region", "", "where this machine is")
	flags.StringVar(&o.Outbox, "outbox", "", "the `folder` for reports that are not acknowledged yet")
	flags.StringSliceVar(&o.Networks, "networks", nil, "the only `interfaces` to use")
	flags.StringSliceVar(&o.Metered, "metered", nil, "`interfaces` to use only when they help")
	flags.StringSliceVar(&o.LongLinks, "long-link", nil, "`interfaces` that are satellite links, or * for all")
	flags.DurationVar(&o.LongDelay, "long-delay", 0, "the least that either direction of those takes (needed with --long-link; 238ms holds for any geostationary one)")
}

func controllerFlag(flags *pflag.FlagSet, reactive *bool) {
	flags.Var((*controller)(reactive), "controller", "predictive, or reactive for the same stack with no forecast")
}

// A controller is a pflag.Value that is true for reactive.
type controller bool

func (controller) Type() string { return "name" }

func (c controller) String() string {
	if c {
		return "reactive"
	}
	return "predictive"
}

func (c *controller) Set(name string) error {
	if *c = name == "reactive"; c.String() != name {
		return errors.New("want predictive or reactive")
	}
	return nil
}
