package backend

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"
)

// FirstCell is the name of a cluster that was started with none. If a map has it, every name with no label is its own.
const FirstCell = "0"

// LabelMark comes between a call's name and its label, as in visit-1042@@eu.
const LabelMark = "@@"

// A CellMap says which cell of coordinators each call belongs to. It is the content of cells.yaml, and the answer to GET /v1/cells.
// A list of cells never changes, so a name has one home for ever.
type CellMap struct {
	Cells map[string]Cell `json:"cells" yaml:"cells"`
	// Plain are the cells that share the names with no label.
	Plain []string `json:"plain" yaml:"plain"`
	// Labels have the cells that share each one's names.
	Labels map[string][]string `json:"labels,omitempty" yaml:"labels,omitempty"`
}

// A Cell is a group of coordinators that keeps all about its own calls.
type Cell struct {
	// Peers are its coordinators' host:port, as other coordinators reach them.
	Peers []string `json:"peers" yaml:"peers"`
	// URL has the same as parties, relays and backends reach them, and Web their URLs for pages.
	URL []string `json:"url" yaml:"url,omitempty"`
	Web []string `json:"web,omitempty" yaml:"web,omitempty"`
	// Region, if set, is one that its reports are never read through a coordinator outside of.
	Region string `json:"region,omitempty" yaml:"region,omitempty"`
	// Ready, in an answer, says that the coordinator which gave it hears a ready one of this cell.
	Ready bool `json:"ready,omitempty" yaml:"-"`
}

var shortName = regexp.MustCompile(`^[a-z0-9-]{1,16}$`)

// CheckCellName accepts the name of a cell or of a label.
func CheckCellName(name string) error {
	if !shortName.MatchString(name) {
		return fmt.Errorf("%.40q: a cell or a label has 1 to 16 small letters, digits and hyphens", name)
	}
	return nil
}

// LabelOf returns what follows the last LabelMark of a call's name, if that could be a label.
func LabelOf(call string) string {
	if i := strings.LastIndex(call, LabelMark); i >= 0 && shortName.MatchString(call[i+len(LabelMark):]) {
		return call[i+len(LabelMark):]
	}
	return ""
}

// Home returns the name of a call's cell. Any coordinator answers for any call, but those of its own cell need ask no other.
func (m *CellMap) Home(call string) (string, error) {
	label, cells := LabelOf(call), m.Plain
	if label != "" {
		cells = m.Labels[label]
	}
	if len(cells) == 0 {
		return "", fmt.Errorf("the map of cells has no label %q", label)
	}
	sum := sha256.Sum256([]byte(call))
	return cells[binary.BigEndian.Uint32(sum[:])%uint32(len(cells))], nil
}
