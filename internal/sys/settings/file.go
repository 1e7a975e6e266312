package settings

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"

	"github.com/harborline/harborline/internal/sys/textfile"
)

// A file is YAML. A setting at the top is for every command that has such a
// flag, and one in a command's section beats it:
//
//	keys: /etc/harborline/keys
//	relay:
//	  capacity: 3750
type file struct {
	path    string
	running *cobra.Command
}

// parse returns the settings for the running command. It checks the names in
// every section, so that a slip is found on the first machine to get the file.
func parse(path string, text []byte, running *cobra.Command) (Applied, error) {
	root, err := textfile.YAML(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if root == nil {
		return Applied{}, nil
	}
	return file{path, running}.section(root, running.Root())
}

func (f file) at(n *yaml.Node) string { return fmt.Sprintf("%s:%d", f.path, n.Line) }

func (f file) section(n *yaml.Node, owner *cobra.Command) (Applied, error) {
	if n.Kind != yaml.MappingNode {
		return nil, fmt.Errorf("%s: want lines of NAME: VALUE", f.at(n))
	}
	known, seen := flagsUnder(owner), map[string]bool{}
	own, inner := Applied{}, Applied{}
	for pair := range slices.Chunk(n.Content, 2) {
		key, value, name := pair[0], pair[1], pair[0].Value
		if seen[name] {
			return nil, fmt.Errorf("%s: %s is set twice", f.at(key), name)
		}
		seen[name] = true
		// "keys" is both a command and a flag, so the value's shape decides.
		if sub := subcommand(owner, name); sub != nil && (value.Kind == yaml.MappingNode || !known[name]) {
			found, err := f.section(value, sub)
			if err != nil {
				return nil, err
			}
			maps.Copy(inner, found)
			continue
		}
		if !known[name] {
			return nil, fmt.Errorf("%s: %s has no setting %q; see its --help", f.at(key), owner.CommandPath(), name)
		}
		text, ok := flatten(value)
		if !ok {
			return nil, fmt.Errorf("%s: %s needs a value, or a list of them", f.at(key), name)
		}
		if within(f.running, owner) && f.running.Flags().Lookup(name) != nil {
			own[name] = setting{text, f.at(key)}
		}
	}
	maps.Copy(own, inner)
	return own, nil
}

// flatten writes a value as it would be on the command line, where lists have commas.
func flatten(n *yaml.Node) (string, bool) {
	items := []*yaml.Node{n}
	if n.Kind == yaml.SequenceNode {
		items = n.Content
	}
	var texts []string
	for _, item := range items {
		if item.Kind != yaml.ScalarNode || item.ShortTag() == "!!null" {
			return "", false
		}
		texts = append(texts, item.Value)
	}
	return strings.Join(texts, ","), len(texts) > 0
}

func subcommand(parent *cobra.Command, name string) *cobra.Command {
	for _, sub := range parent.Commands() {
		if sub.Name() == name {
			return sub
		}
	}
	return nil
}

func within(cmd, ancestor *cobra.Command) bool {
	return cmd != nil && (cmd == ancestor || within(cmd.Parent(), ancestor))
}
