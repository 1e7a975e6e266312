package scenario

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/harborline/harborline/internal/sys/textfile"
)

// maxNodes bounds the work that aliases can multiply a small file into.
const maxNodes = 1 << 20

// A decoder fills structs from YAML nodes. Unlike the library's own, it applies
// defaults, remembers lines for later errors, and speaks in the format's terms.
type decoder struct {
	file   string
	budget int
}

func decode(file string, node *yaml.Node, into any) error {
	d := decoder{file: file, budget: maxNodes}
	return d.value(node, reflect.ValueOf(into).Elem(), "the scenario")
}

func (d *decoder) errorf(node *yaml.Node, format string, args ...any) error {
	return &Error{d.file, node.Line, fmt.Sprintf(format, args...)}
}

func (d *decoder) value(node *yaml.Node, v reflect.Value, name string) error {
	if d.budget--; d.budget < 0 {
		return d.errorf(node, "the scenario is too large")
	}
	if node.ShortTag() == "!!null" {
		return nil
	}
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return d.value(node, v.Elem(), name)
	case reflect.Struct:
		if part, ok := v.Addr().Interface().(interface{ setDefaults() }); ok {
			part.setDefaults()
		}
		if part, ok := v.Addr().Interface().(interface{ setLine(int) }); ok {
			part.setLine(node.Line)
		}
		return d.mapping(node, v, name)
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		return d.mapping(node, v, name)
	case reflect.Slice, reflect.Array:
		return d.list(node, v, name)
	}
	return d.scalar(node, v, name)
}

func (d *decoder) mapping(node *yaml.Node, v reflect.Value, name string) error {
	if node.Kind != yaml.MappingNode {
		return d.errorf(node, "%s must be a mapping, such as {name: value}", name)
	}
	seen := map[string]bool{}
	for i := 0; i+1 < len(node.Content); i += 2 {
		key := node.Content[i]
		if seen[key.Value] {
			return d.errorf(key, "%q is given twice in %s", key.Value, name)
		}
		seen[key.Value] = true
		if err := d.entry(key, node.Content[i+1], v, name); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) entry(key, node *yaml.Node, v reflect.Value, name string) error {
	if v.Kind() == reflect.Map {
		k, element := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		err := cmp.Or(d.value(key, k, "a key of "+name), d.value(node, element, name))
		v.SetMapIndex(k, element)
		return err
	}
	var known []string
	for i := range v.NumField() {
		tag, _, _ := strings.Cut(v.Type().Field(i).Tag.Get("yaml"), ",")
		if tag == "-" {
			continue
		}
		if tag == key.Value {
			return d.value(node, v.Field(i), tag)
		}
		known = append(known, tag)
	}
	return d.errorf(key, "unknown field %q in %s (known: %s)", key.Value, name, strings.Join(known, ", "))
}

func (d *decoder) list(node *yaml.Node, v reflect.Value, name string) error {
	if windows, ok := v.Addr().Interface().(*Windows); ok && node.Value == "always" {
		*windows = Always()
		return nil
	}
	if node.Kind != yaml.SequenceNode {
		return d.errorf(node, "%s must be a list", name)
	}
	if v.Kind() == reflect.Slice {
		v.Set(reflect.MakeSlice(v.Type(), len(node.Content), len(node.Content)))
	} else if len(node.Content) != v.Len() {
		return d.errorf(node, "%s must have %d items, and has %d", name, v.Len(), len(node.Content))
	}
	for i, item := range node.Content {
		if item.ShortTag() == "!!null" {
			return d.errorf(item, "%s has an empty item", name)
		}
		if err := d.value(item, v.Index(i), name); err != nil {
			return err
		}
	}
	return nil
}

// maxDuration keeps sums of a scenario's times far from overflowing.
const maxDuration = 20 * 365 * 24 * time.Hour

func (d *decoder) scalar(node *yaml.Node, v reflect.Value, name string) error {
	if node.Kind != yaml.ScalarNode {
		return d.errorf(node, "%s must be a single value", name)
	}
	if v.Type() == reflect.TypeFor[time.Duration]() {
		duration, err := time.ParseDuration(node.Value)
		if err != nil || duration.Abs() > maxDuration {
			return d.errorf(node, "%s is %q, want a time such as 25ms or 1m30s", name, node.Value)
		}
		v.SetInt(int64(duration))
		return nil
	}
	if v.Kind() == reflect.String {
		v.SetString(node.Value)
		return nil
	}
	plain := *node
	plain.Value = textfile.Unpadded(node.Value)
	err := plain.Decode(v.Addr().Interface())
	if err != nil || v.Kind() == reflect.Float64 && (math.IsNaN(v.Float()) || math.IsInf(v.Float(), 0)) {
		want := map[reflect.Kind]string{reflect.Bool: "true or false", reflect.Float64: "a number"}[v.Kind()]
		return d.errorf(node, "%s is %q, want %s", name, node.Value, cmp.Or(want, "a whole number"))
	}
	return nil
}
