package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"go.yaml.in/yaml/v4"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/sys/textfile"
)

// An Error says what is wrong with a scenario or trace, and where.
type Error struct {
	File    string
	Line    int
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %s", e.File, max(1, e.Line), e.Message) }

// Load reads and validates a scenario and the traces that it names.
func Load(path string) (*Scenario, error) { return new(library).load(path) }

// LoadAll is Load for many files, on every core. They share the traces that they have in common.
func LoadAll(paths []string) ([]*Scenario, error) {
	all, errs := make([]*Scenario, len(paths)), make([]error, len(paths))
	var traces library
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() error {
			all[i], errs[i] = traces.load(path)
			return nil
		})
	}
	group.Wait()
	return all, cmp.Or(errs...)
}

// A library reads each trace once. It is safe for concurrent use.
type library struct{ readers sync.Map }

func (l *library) trace(file string) (*Trace, error) {
	read, _ := l.readers.LoadOrStore(file, sync.OnceValues(func() (*Trace, error) { return LoadTrace(file) }))
	return read.(func() (*Trace, error))()
}

func (l *library) load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return l.parse(path, text)
}

// Parse is Load for text that is already in memory. Traces are found relative to path.
func Parse(path string, text []byte) (*Scenario, error) { return new(library).parse(path, text) }

func (l *library) parse(path string, text []byte) (*Scenario, error) {
	s, err := parse(path, text)
	if err != nil {
		return nil, err
	}
	return s, s.loadTraces(l, path)
}

// yamlPosition finds the line in the library's syntax errors.
var yamlPosition = regexp.MustCompile(`(?:line |\bL)(\d+)`)

func parse(path string, text []byte) (*Scenario, error) {
	root, err := textfile.YAML(text)
	if err != nil {
		line := 1
		if found := yamlPosition.FindStringSubmatch(err.Error()); found != nil {
			line, _ = strconv.Atoi(found[1])
		}
		return nil, &Error{path, line, err.Error()}
	}
	if root == nil {
		return nil, &Error{path, 1, "the scenario is empty"}
	}
	s := new(Scenario)
	if err := decode(path, root, s); err != nil {
		return nil, err
	}
	s.Name = cmp.Or(s.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return s, s.Validate(path)
}

func (s *Scenario) loadTraces(from *library, path string) (err error) {
	for _, link := range s.Links() {
		file := link.TraceFile
		if file == "" {
			continue
		}
		if !filepath.IsAbs(file) {
			file = filepath.Join(filepath.Dir(path), file)
		}
		if link.Trace, err = from.trace(file); errors.As(err, new(*Error)) {
			return err
		} else if err != nil {
			return &Error{path, link.Line, err.Error()}
		}
	}
	return nil
}

// Save writes the scenario to path and its traces beside it, and points its links at those files.
func (s *Scenario) Save(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	saved := map[*Trace]string{}
	for _, link := range s.Links() {
		if link.Trace == nil {
			continue
		}
		if saved[link.Trace] == "" {
			file := fmt.Sprintf("%s-%d.csv", strings.TrimSuffix(path, filepath.Ext(path)), len(saved))
			if err := os.WriteFile(file, link.Trace.CSV(), 0o644); err != nil {
				return err
			}
			saved[link.Trace] = filepath.Base(file)
		}
		link.TraceFile = saved[link.Trace]
	}
	text, err := yaml.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
