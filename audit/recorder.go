//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harborline/harborline/backend"
)

// Record starts `harborline record` for the visit that began at since, under a name of its own.
func (r *Rig) Record(call string, since time.Time) *Node {
	claims := backend.Claims{Call: call, Recorder: true, Since: jwt.NewNumericDate(since)}
	claims.Subject = fmt.Sprint("recorder", r.runs.Add(1))
	n := &Node{Host: r.device("clean").Host, Name: call + "." + claims.Subject, rig: r}
	n.args = []string{r.Binary, "record", "--url", r.URL(), "--region", "east", "--outbox", filepath.Join(r.Dir, "outboxes", n.Addr),
		"--out", filepath.Join(r.Dir, n.Name+".mkv"), must(r.signer.Sign(claims, time.Now(), time.Hour))}
	r.log.put("recorder", n.Name)
	n.start()
	return n
}

// ReadRecordings waits for recorders to end, and notes each frame that FFmpeg finds in their files, at its time there.
func (r *Rig) ReadRecordings(recorders ...*Node) {
	for _, n := range recorders {
		<-n.done
		var file struct {
			Streams []struct{ Tags struct{ Title string } }
			Packets []struct {
				Stream int    `json:"stream_index"`
				Sum    string `json:"data_hash"`
				Ms     int64  `json:"pts"`
			}
		}
		check(json.Unmarshal(must(exec.Command("ffprobe", "-v", "quiet", "-fflags", "+noparse+nofillin", "-of", "json", "-show_data_hash", "crc32",
			"-show_entries", "stream_tags=title:packet=stream_index,pts,data_hash", filepath.Join(r.Dir, n.Name+".mkv")).Output()), &file))
		out := open(filepath.Join(r.Dir, "recordings", n.Name))
		for _, p := range file.Packets {
			who, track, _ := strings.Cut(file.Streams[p.Stream].Tags.Title, ": ")
			out.at(1000*p.Ms, "kept", who, track, must(strconv.ParseUint(strings.TrimPrefix(p.Sum, "CRC32:"), 16, 32)))
		}
		out.Close()
	}
}
