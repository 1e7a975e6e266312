// Assist is a call between a technician, whose phone pays for its data, and an expert who draws on what that phone sees.
//
//	go run ./examples/assist
package main

import (
	"embed"

	"github.com/harborline/harborline/examples/kit"
)

//go:embed index.html page.js
var page embed.FS

func main() {
	kit.App{Call: "job", Page: page, People: []kit.Person{
		{ID: "technician", Name: "Pump house 4", Role: "technician", MaySend: []string{"microphone", "camera"}},
		{ID: "expert", Name: "Help desk", Role: "expert", MaySend: []string{"microphone", "screen"}, MayRecord: true},
	}}.Main()
}
