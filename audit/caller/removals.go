package caller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/diary"
)

// Removals puts one party out of each of n calls, a second or two apart. At the time back, each
// tries its token again. It records how long after the answer each was last heard or heard anything.
func Removals(cluster *api.Cluster, dir string, n int, back time.Duration) {
	d := diary.Open(dir, "stage")
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var returning sync.WaitGroup
	for i := range n {
		returning.Go(func() {
			name := fmt.Sprint("removal-", i)
			token := cluster.Token(name, "out", time.Hour)
			var last atomic.Int64
			join := func(party, token string) {
				call, err := harborline.Join(ctx, cluster.URL(), token, harborline.Options{Region: "east", Outbox: filepath.Join(dir, "outbox", party)})
				if err == nil {
					go talk(ctx, call, func(f harborline.Frame) {
						if party == "out" || f.From == "out" {
							last.Store(int64(diary.Now()))
						}
					})
				}
			}
			join("a", cluster.Token(name, "a", time.Hour))
			join("out", token)
			if i%2 == 0 {
				join("b", cluster.Token(name, "b", time.Hour))
			}
			time.Sleep(5*time.Second + time.Duration(i)*1500*time.Millisecond)
			path := fmt.Sprint("/v1/live/", name, "/out?as_of=", time.Now().Unix())
			for status := 0; status != 204; time.Sleep(20 * time.Millisecond) {
				status, _ = cluster.Ask(rand.N(3), "DELETE", path, cluster.Operator, nil)
			}
			answered := diary.Now()
			diary.SleepUntil(ctx, back)
			join("out", token)
			time.Sleep(15 * time.Second)
			d.Add(diary.Line{Ev: "removal", Who: name, Began: answered, Stamped: time.Duration(last.Load())})
		})
	}
	returning.Wait()
}

// talk sends sound, and passes on what it hears, until ctx ends.
func talk(ctx context.Context, call *harborline.Call, heard func(harborline.Frame)) {
	defer call.Close()
	go func() {
		for f, err := call.Read(ctx); err == nil; f, err = call.Read(ctx) {
			heard(f)
		}
	}()
	for diary.SleepUntil(ctx, diary.Now()+20*time.Millisecond) {
		call.WriteAudio(time.Now(), noise(80))
	}
}
