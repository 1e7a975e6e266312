package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"go.yaml.in/yaml/v4"
)

// mostMerged bounds the work that merges can multiply a small file into.
const mostMerged = 1 << 20

// YAML returns a file's one document, or nil if it is empty. Aliases and merges (<<) are resolved, so nodes may be shared.
// Each error names its line.
func YAML(text []byte) (root *yaml.Node, _ error) {
	for documents := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := documents.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(document.Content) == 0 || document.Content[0].ShortTag() == "!!null" {
			continue
		}
		if root != nil {
			return nil, fmt.Errorf("line %d: a second document begins here: take out the --- between the two", document.Content[0].Line)
		}
		root = document.Content[0]
	}
	if root == nil {
		return nil, nil
	}
	r := resolver{done: map[*yaml.Node]bool{}}
	return root, r.resolve(root)
}

type resolver struct {
	done   map[*yaml.Node]bool // of the anchors
	merged int
}

func (r *resolver) resolve(n *yaml.Node) (err error) {
	for i, child := range n.Content {
		switch {
		case child.Kind != yaml.AliasNode:
			err = r.resolve(child)
		case r.done[child.Alias]:
			n.Content[i] = child.Alias
		default:
			err = fmt.Errorf("line %d: *%s is inside its own anchor", child.Line, child.Value)
		}
		if err != nil {
			return err
		}
	}
	if n.Anchor != "" {
		r.done[n] = true
	}
	if n.Kind == yaml.MappingNode {
		return r.merge(n)
	}
	return nil
}

// merge replaces each << with the entries that the mapping lacks. Of a list of mappings, the first wins.
func (r *resolver) merge(n *yaml.Node) error {
	var own, sources []*yaml.Node
	has := map[string]bool{}
	for pair := range slices.Chunk(n.Content, 2) {
		switch key, value := pair[0], pair[1]; {
		case key.Value != "<<":
			own, has[key.Value] = append(own, key, value), true
		case value.Kind == yaml.SequenceNode:
			sources = append(sources, value.Content...)
		default:
			sources = append(sources, value)
		}
	}
	for _, source := range sources {
		if source.Kind != yaml.MappingNode {
			return fmt.Errorf("line %d: << needs a mapping, or a list of them", source.Line)
		}
		if r.merged += len(source.Content); r.merged > mostMerged {
			return fmt.Errorf("line %d: the merges make the file too large", n.Line)
		}
		for pair := range slices.Chunk(source.Content, 2) {
			if !has[pair[0].Value] {
				own, has[pair[0].Value] = append(own, pair...), true
			}
		}
	}
	n.Content = own
	return nil
}
