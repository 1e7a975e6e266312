package coordinator

import (
	"bytes"
	"encoding/json"
	"os"

	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/sys/durable"
)

// recall gives the desk the newest line of each call in a file, and opens that for more. Lines are not synced: they only have to outlive the process.
func (l *lobby) recall(path string) (err error) {
	text, _ := os.ReadFile(path)
	newest := map[string]desk.Kept{}
	for line := range bytes.Lines(text) {
		var k desk.Kept
		if json.Unmarshal(line, &k) == nil {
			newest[k.Call] = k
		}
	}
	var live bytes.Buffer
	for _, k := range newest {
		if l.desk.Recall(l.now(), k) {
			json.NewEncoder(&live).Encode(k)
		}
	}
	if err = durable.WriteFile(path, live.Bytes()); err == nil {
		l.places, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	return err
}

func (l *lobby) keep(k desk.Kept) {
	if l.places != nil {
		json.NewEncoder(l.places).Encode(k)
	}
}
