package reports

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// An Upgrade does what stopped coordinators do before they open their stores, and calls start for each that is done, until that returns false.
// It is handed in, since package upgrade imports this one.
type Upgrade func(t *testing.T, configs []Config, start func(i int) bool)

// An upgrader is an operator whose cluster began under a release of an earlier format. scripts/keep-release describes its data.
type upgrader struct {
	*operator
	run     Upgrade
	dir     string
	Early   int
	Reports []struct {
		ID     string
		Report json.RawMessage
	}
}

// DrawUpgrades runs sequences that begin with an upgrade.
func DrawUpgrades(t *testing.T, run Upgrade) {
	eachOperator(t, *procedureSeeds/2, func(t *testing.T, o *operator) {
		u := &upgrader{operator: o, run: run, dir: t.TempDir()}
		o.layOutOf(t, 3)
		u.unpack(pick(o.random, []string{"008c406", "a965b38"}))
		u.begin()
		o.pasts = append(o.pasts, u.begin)
		all := map[string]func(*operator){"fill a disk": (*operator).fillDisk}
		for _, name := range []string{"run the old release", "run the old release again"} {
			all[name] = func(*operator) { u.runOldRelease() }
		}
		maps.Copy(all, steps)
		o.draw(all)
	})
}

func (u *upgrader) unpack(release string) {
	u.t.Log("upgrade from", release)
	u.must(exec.Command("tar", "-xzf", "../upgrade/testdata/"+release+".tar.gz", "-C", u.dir).Run())
	text, err := os.ReadFile(u.dir + "/expected.json")
	u.must(errors.Join(err, json.Unmarshal(text, u)))
	for _, r := range u.Reports {
		u.bodies[r.ID] = strings.Replace(string(r.Report), `"stay":2,`, `"stay":"0000000000000002",`, 1)
	}
	bucket := os.DirFS(u.dir + "/bucket")
	u.must(fs.WalkDir(bucket, ".", func(name string, _ fs.DirEntry, err error) error {
		if data, unread := fs.ReadFile(bucket, name); unread == nil { // or it is a folder
			u.storage.Write(name, data)
		}
		return err
	}))
}

// begin upgrades the cluster as it was when its disk 0 died. It may lose a disk halfway.
func (u *upgrader) begin() {
	u.layOutOf(u.t, 3)
	u.held = map[string]bool{}
	u.readFiles()
	u.hold(u.Early)
	for _, c := range u.configs {
		u.putDisk(0, c.Dir)
	}
	u.endLeases()
	if left := u.random.IntN(3); left > 0 {
		u.run(u.t, u.configs, func(i int) bool { u.start(i); left--; return left > 0 })
		u.stop(u.all()...)
		u.wipe(pick(u.random, u.all()))
	}
	u.upgrade()
}

func (u *upgrader) upgrade() { u.run(u.t, u.configs, func(i int) bool { u.start(i); return true }) }

// runOldRelease goes back and forward again, if most disks still have their old files. The release's later disks stand for what it stores meanwhile.
func (u *upgrader) runOldRelease() {
	able := slices.DeleteFunc(u.all(), func(i int) bool { return !exists(u.configs[i].Dir, KeptFolder) })
	if len(able) < 2 {
		u.t.Log("its files are gone")
		return
	}
	u.stop(u.all()...)
	for _, i := range able {
		u.putDisk(1+i%2, filepath.Join(u.configs[i].Dir, KeptFolder))
	}
	u.hold(len(u.Reports))
	u.upgrade()
}

func (u *upgrader) hold(first int) {
	for _, r := range u.Reports[:first] {
		u.held[r.ID] = true
	}
}

func (u *upgrader) putDisk(i int, dir string) {
	u.must(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(fmt.Sprint(u.dir, "/disk", i)))))
}
