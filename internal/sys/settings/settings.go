// Package settings fills in a command's flags from the environment and from a
// file. The flags are the only list of settings: --capacity-pps is also
// HARBORLINE_CAPACITY_PPS, and capacity-pps in the file. A flag beats the
// environment, which beats the file.
package settings

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/harborline/internal/sys/textfile"
)

// FileFlag names the file.
const FileFlag = "config"

// A setting is a flag's value, and where it was written.
type setting struct{ value, origin string }

// Applied holds the settings that did not come from the command line, by flag name.
type Applied map[string]setting

// EnvName returns the environment variable that stands for a flag.
func EnvName(flag string) string {
	return "HARBORLINE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// Apply sets those of cmd's flags that the command line left alone.
func Apply(cmd *cobra.Command) (Applied, error) {
	if _, strict := cmd.Annotations[Strict]; strict {
		if err := checkEnvironment(cmd.Root()); err != nil {
			return nil, err
		}
	}
	flags, found := cmd.Flags(), Applied{}
	path, _ := flags.GetString(FileFlag)
	if !flags.Changed(FileFlag) {
		path = os.Getenv(EnvName(FileFlag))
	}
	if path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("settings: %w", err)
		}
		if found, err = parse(path, text, cmd); err != nil {
			return nil, err
		}
	}
	flags.VisitAll(func(f *pflag.Flag) {
		if value := os.Getenv(EnvName(f.Name)); value != "" && settable(f.Name) && !isLink(EnvName(f.Name), value) {
			found[f.Name] = setting{value, EnvName(f.Name)}
		}
	})
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if flags.Changed(name) {
			delete(found, name)
		} else if err := flags.Set(name, decimal(flags.Lookup(name), found[name].value)); err != nil {
			return nil, fmt.Errorf("%s: %w", found[name].origin, err)
		}
	}
	return found, nil
}

// decimal keeps a whole number that was padded with zeros from being read as octal.
func decimal(f *pflag.Flag, value string) string {
	if strings.Contains(f.Value.Type(), "int") {
		return textfile.Unpadded(value)
	}
	return value
}

// Blame adds to a command's error where each setting that it mentions was written.
// Commands can then check their flags without knowing where they came from.
func (a Applied) Blame(err error) error {
	words := strings.FieldsFunc(err.Error(), func(r rune) bool { return strings.ContainsRune(" ,;\"", r) })
	mentions := func(s string) bool { return slices.Contains(words, s) || slices.Contains(words, s+":") }
	for _, name := range slices.Sorted(maps.Keys(a)) {
		if s := a[name]; mentions("--"+name) || slices.ContainsFunc(strings.Split(s.value, ","), mentions) {
			err = fmt.Errorf("%w\n  %s sets %s", err, s.origin, name)
		}
	}
	return err
}

// Forget takes every setting out of the environment, but for the flags in keep.
// The nodes and parties that a command starts must not take its settings for their own.
func Forget(root *cobra.Command, keep ...string) {
	os.Unsetenv(EnvName(FileFlag))
	for name := range flagsUnder(root) {
		if !slices.Contains(keep, name) {
			os.Unsetenv(EnvName(name))
		}
	}
}

func settable(flag string) bool { return flag != FileFlag && flag != "help" }

// flagsUnder returns the names of the flags of cmd and of all its subcommands.
func flagsUnder(cmd *cobra.Command) map[string]bool {
	names := map[string]bool{}
	add := func(f *pflag.Flag) {
		if settable(f.Name) {
			names[f.Name] = true
		}
	}
	cmd.LocalFlags().VisitAll(add)
	cmd.InheritedFlags().VisitAll(add)
	for _, sub := range cmd.Commands() {
		maps.Copy(names, flagsUnder(sub))
	}
	return names
}
