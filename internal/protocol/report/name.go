package report

import (
	"fmt"
	"strings"
)

// MaxName is the longest name of a call or a party, in bytes.
const MaxName = 64

// CheckName accepts a name that is safe in a URL, in a file name and in a report's ID.
func CheckName(what, name string) error {
	if name == "" || len(name) > MaxName || name[0] == '.' || strings.ContainsFunc(name, unsafeInName) {
		return fmt.Errorf("%s %.70q: use 1 to %d letters, digits and - _ . @, with no dot first", what, name, MaxName)
	}
	return nil
}

func unsafeInName(r rune) bool {
	return !('a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || strings.ContainsRune("-_.@", r))
}
