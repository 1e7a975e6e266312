//go:build wasip1

package main

import (
	"encoding/json"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// point takes the mark away if its picture has just gone, which the page will hear.
//
//go:wasmexport point
func point(float64) {
	var m event.Mark
	if json.Unmarshal(input, &m) != nil || party.Point(m) != nil {
		party.Point(event.Mark{})
	}
}
