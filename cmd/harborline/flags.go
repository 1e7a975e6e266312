package main

import (
	"errors"

	"github.com/spf13/pflag"

	"github.com/harborline/harborline"
)

// Flags that several commands share.

const (
	// defaultKeys is where commands look for a cluster's keys.
	defaultKeys = ".harborline/keys"
	// defaultPort is the first coordinator's, and localURL the cluster that `up` starts there.
	defaultPort = 7400
	localURL    = "https://127.0.0.1:7400,https://127.0.0.1:7401,https://127.0.0.1:7402"
)

func keysFlag(flags *pflag.FlagSet, dir *string) *string {
	flags.StringVar(dir, "keys", defaultKeys, "the cluster's key `folder`")
	return dir
}

func urlFlag(flags *pflag.FlagSet, url *string) *string {
	flags.StringVar(url, "url", localURL, "the coordinators' `URLs`, separated by commas")
	return url
}

// optionFlags are for a command that joins calls.
func optionFlags(flags *pflag.FlagSet, o *harborline.Options) {
	flags.StringVar(&o.Region, "region", "", "where this machine is")
	flags.StringVar(&o.Outbox, "outbox", "", "the `folder` for reports that are not acknowledged yet")
	flags.StringSliceVar(&o.Networks, "networks", nil, "the only `interfaces` to use")
	flags.StringSliceVar(&o.Metered, "metered", nil, "`interfaces` to use only when they help")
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
