package bulk

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// maxName leaves room for safeName's one more byte in what file systems take. maxType holds the longest of the usual media types.
const maxName, maxType = 254, 100

// maxEnding is the longest ending that a shortened name keeps, which is room for any that says what a file is.
const maxEnding = 32

// fitName makes any name one that check passes. A long one loses the end of its stem.
func fitName(name string) string {
	name = strings.NewReplacer("/", "_", `\`, "_").Replace(strings.ToValidUTF8(cmp.Or(name, "file"), "_"))
	if len(name) <= maxName {
		return name
	}
	ending := ""
	if dot := strings.LastIndexByte(name, '.'); dot >= len(name)-maxEnding {
		ending = name[dot:]
	}
	return strings.ToValidUTF8(name[:maxName-len(ending)], "") + ending
}

// check refuses a file that may not be offered.
func check(f event.File) error {
	switch {
	case f.Size < 0:
		return fmt.Errorf("a file's size is %d", f.Size)
	case f.Size > MaxSize:
		return fmt.Errorf("%w, and this has %d", ErrTooLarge, f.Size)
	case f.Name == "", len(f.Name) > maxName, !utf8.ValidString(f.Name):
		return fmt.Errorf("a file's name is 1 to %d bytes of UTF-8", maxName)
	case strings.ContainsAny(f.Name, `/\`):
		return fmt.Errorf("a file's name is not a path: %q", f.Name)
	case len(f.Type) > maxType, strings.ContainsFunc(f.Type, func(r rune) bool { return r < ' ' || r > '~' }):
		return fmt.Errorf("a file's type is at most %d characters of ASCII, such as image/jpeg", maxType)
	}
	return nil
}

// devices are names that Windows gives a meaning, with a digit or without, and whatever follows a dot.
var devices = []string{"AUX", "COM", "CON", "CONIN$", "CONOUT$", "LPT", "NUL", "PRN"}

// safeName turns a name that check has passed into one that is a plain, visible file on any system, and that reads as what it is.
func safeName(name string) string {
	name = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) || strings.ContainsRune(`:*?"<>|`, r) {
			return '_'
		}
		return r
	}, strings.TrimRight(name, ". "))
	stem, _, _ := strings.Cut(name, ".")
	if stem == "" || slices.Contains(devices, strings.ToUpper(strings.TrimRight(stem, "0123456789¹²³ "))) {
		return "_" + name
	}
	return name
}
