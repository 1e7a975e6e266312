//go:build linux

package main

import (
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/harborline/backend"
)

// keys replaces a stolen backend key, as docs/keys.md says, while the thief is in a call. Its tokens then try each coordinator,
// before and after a restart. Then the file of keys is mistyped.
func keys(r *Rig) {
	r.Start(4, 50)
	stolen, fresh := r.signer, filepath.Join(r.Dir, "fresh")
	run(r.Binary, "keys", "new", "--keys", fresh)
	read := func(path ...string) []byte { return must(os.ReadFile(filepath.Join(path...))) }
	trusted, next := filepath.Join(r.Keys, "coordinator", "backends.pem"), read(fresh, "coordinator", "backends.pem")
	check(os.WriteFile(trusted, append(read(trusted), next...), 0o600))
	check(os.WriteFile(filepath.Join(r.Keys, "backend", "key.pem"), read(fresh, "backend", "key.pem"), 0o600))
	r.signer = must(backend.Load(filepath.Join(r.Keys, "backend")))
	sleep(2)
	r.Work(10)

	thief := func(call, who string, by ...*Node) *Party {
		d := r.device("direct")
		if d.Token = must(stolen.JoinToken(call, who, time.Hour)); len(by) > 0 {
			d.URL = addresses(by)
		}
		return d.Dial(call, who).Expect("stolen", "removed")
	}
	all := r.dialAll(of("clean", "clean"), of("direct", "direct"))
	thieves := []*Party{thief("call0", "early"), thief("call1", "early")}
	sleep(4)
	check(os.WriteFile(trusted, next, 0o600))
	r.log.put("distrusted")
	for range 2 {
		sleep(3)
		for i, n := range r.Coordinators {
			p := thief("call1", []string{"p0", "late", "later"}[i], n)
			sleep(3)
			p.Tell("close")
		}
		r.HitFor(0, "kill", r.Coordinators...)
		r.awaitStore(r.Coordinators...)
	}
	r.status("sound")
	check(os.WriteFile(trusted, append(next, "not a key\n"...), 0o600))
	sleep(2)
	r.status("bad-edit")
	check(os.WriteFile(trusted, next, 0o600))
	r.HitFor(3, "kill", r.Busiest())
	for _, p := range thieves {
		p.Tell("close")
	}
	sleep(2)
	hangUp(all...)
}
