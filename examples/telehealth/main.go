// Telehealth is a visit between a doctor and a nurse who is with a patient, with an interpreter if one is needed.
//
//	go run ./examples/telehealth
package main

import (
	"embed"

	"github.com/harborline/harborline/examples/kit"
)

//go:embed index.html page.js
var page embed.FS

func main() {
	kit.App{Call: "visit", Page: page, People: []kit.Person{
		{ID: "doctor", Name: "Dr Núñez", Role: "doctor", MaySend: []string{"microphone", "camera", "screen"}, MayRecord: true},
		{ID: "nurse", Name: "Олена", Role: "nurse", MaySend: []string{"microphone", "camera", "exam", "stethoscope"}},
		{ID: "interpreter", Name: "Language line", Role: "interpreter", MaySend: []string{"microphone"}},
	}}.Main()
}
