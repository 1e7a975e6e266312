package main

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestALogThatIsNotReadHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		log := newAside(w)
		for range 2 * asideLines {
			log.say("somebody joined")
		}
		go func() {
			log.close()
			w.Close()
		}()
		if all, _ := io.ReadAll(r); !strings.Contains(string(all), "lines are missing") {
			t.Error("it does not say that it dropped any")
		}
	})
}
