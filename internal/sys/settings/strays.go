package settings

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// Strict is the annotation of a command that refuses a misspelt name in the environment, where a default in its place could lose data.
const Strict = "strict-environment"

// otherNames are no flags: a backend's secret, those that Kubernetes and Docker's links make for a service of our name, and those of the tests.
var otherNames = regexp.MustCompile(`^HARBORLINE_(SECRET|(.+_)?(SERVICE_.+|ENV_.+|PORT(_\d.*)?)|TEST_.+|LONG|STRICT|SOAK|FLOOD|SEALED)$`)

// isLink reports whether a variable is such a service's address. That of one named harborline-web has the name of a relay's --web-port.
func isLink(name, value string) bool {
	scheme, _, _ := strings.Cut(value, "://")
	return strings.HasSuffix(name, "_PORT") && slices.Contains([]string{"tcp", "udp", "sctp"}, scheme) && scheme != value
}

// checkEnvironment refuses a name that stands for no flag of any command.
func checkEnvironment(root *cobra.Command) error {
	known := map[string]bool{EnvName(FileFlag): true}
	for flag := range flagsUnder(root) {
		known[EnvName(flag)] = true
	}
	for _, entry := range os.Environ() {
		name, value, _ := strings.Cut(entry, "=")
		if strings.HasSuffix(name, "_NAME") && strings.HasPrefix(value, "/") {
			continue // a Docker link's
		}
		if strings.HasPrefix(strings.ToUpper(name), EnvName("")) && !known[name] && !otherNames.MatchString(name) {
			return fmt.Errorf("the environment has %s, and %s has no such setting; see --help", name, root.Name())
		}
	}
	return nil
}
