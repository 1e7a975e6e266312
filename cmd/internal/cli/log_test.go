package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestALogThatIsNotReadHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		log := NewLog(w)
		for range 2 * logLines {
			io.WriteString(log, "somebody joined\n")
		}
		go func() {
			log.Close()
			w.Close()
		}()
		if all, _ := io.ReadAll(r); !strings.Contains(string(all), "lines are missing") {
			t.Error("it does not say that it dropped any")
		}
	})
}
