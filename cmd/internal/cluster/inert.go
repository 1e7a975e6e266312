package cluster

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf16"
)

// inert returns the same JSON with nothing in it that steers a terminal. encoding/json escapes only ASCII's first controls.
func inert(json []byte) string {
	var out strings.Builder
	for _, r := range string(json) {
		if r == '\n' || unicode.IsGraphic(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}
