// Telehealth is a visit between a doctor and a nurse who is with a patient, and whoever else is needed.
// Four can be seen. The interpreter, a supervisor and the recorder have extra places.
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
		{ID: "specialist", Name: "Dr Lindqvist", Role: "specialist", MaySend: []string{"microphone", "camera", "screen"}},
		{ID: "relative", Name: "Тарас", Role: "relative", MaySend: []string{"microphone", "camera"}},
		{ID: "interpreter", Name: "Language line", Role: "interpreter", MaySend: []string{"microphone"}, NoPicture: true},
		{ID: "supervisor", Name: "Dr Okafor", Role: "supervisor", MaySend: []string{}, NoPicture: true},
	}}.Main()
}
