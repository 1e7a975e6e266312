package cluster

import (
	"github.com/spf13/pflag"

	"github.com/harborline/harborline/internal/sys/public"
)

func publicFlags(flags *pflag.FlagSet, c *public.Certificate) {
	// A page that was served by HTTPS can reach only a node that has one. It is off because only the operator can get a certificate for a public
	// name. Give it wherever browsers come from other machines. There is no gain to measure. See journal/browser.md.
	flags.StringVar(&c.Cert, "web-cert", "", "the PEM `file` of a certificate that browsers trust; without it they get plain HTTP")
	flags.StringVar(&c.Key, "web-key", "", "the PEM `file` of its key")
}
