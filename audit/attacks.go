//go:build linux

package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/harborline/harborline/audit/attack"
)

// attacks tries what the documents say cannot be done to relays, coordinators and calls.
func attacks(r *Rig) { r.besiege(attack.Run) }

// seats tries to take seats and places from those who hold them.
func seats(r *Rig) { r.besiege(attack.Seats) }

// besiege makes attacks while honest calls and reports go on, which must keep every promise.
func (r *Rig) besiege(attacks func(*attack.Site)) {
	r.Loaded, r.Near = true, true
	r.Start(6, 120)
	run("nft", "add rule ip outside in iif lo udp sport > 20000 udp dport > 20000 drop") // the attacks' own calls have no direct path either
	defer r.Load(20, 75, "")()
	r.Work(50)
	var over atomic.Bool
	var honest sync.WaitGroup
	for line, size := range []int{2, 3, 2, 4} {
		devices := r.devices(slices.Repeat(of("clean"), size)...)
		honest.Go(func() {
			for n := 0; !over.Load(); n++ {
				all := dial(fmt.Sprintf("call%d-%d", line, n), devices)
				sleep(float64(17 + line))
				hangUp(all...)
			}
		})
	}
	sleep(5)
	attacks(r.site())
	over.Store(true)
	honest.Wait()
}

func (r *Rig) site() *attack.Site {
	key := must(jwt.ParseECPrivateKeyFromPEM(must(os.ReadFile(filepath.Join(r.Keys, "backend", "key.pem")))))
	ca := string(must(os.ReadFile(filepath.Join(r.Keys, "backend", "ca.txt"))))
	s := &attack.Site{URL: r.URL(), Operator: r.operator, Dir: filepath.Join(r.Dir, "attacker"), Mark: frameHead, Target: r.target}
	s.Busiest = func() *attack.Node { return r.Busiest().exposed(7500) }
	s.Record = func(attack string, sent int, remark string, err error) {
		r.log.put("attack", word(attack), sent, word(remark), word(err))
	}
	s.Ask = func(node int, method, path, token string, body []byte) (int, []byte) {
		return r.ask(node, method, path, token, body, 5)
	}
	s.TokenSince = func(call, party string, life time.Duration, since time.Time) string { // as docs/backend.md says
		claims := jwt.MapClaims{"call": call, "sub": party, "ca": ca, "iat": time.Now().Add(min(life, 0) - time.Hour).Unix(), "exp": time.Now().Add(life).Unix()}
		if !since.IsZero() {
			claims["since"] = since.Unix()
		}
		return must(jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(key))
	}
	for _, n := range r.Coordinators {
		s.Coordinators = append(s.Coordinators, n.exposed(7400))
	}
	for _, n := range r.Relays {
		s.Relays = append(s.Relays, n.exposed(7500))
	}
	return s
}

func (n *Node) exposed(port int) *attack.Node {
	return &attack.Node{
		Name: n.Name, Addr: fmt.Sprint(n.Addr, ":", port),
		Metrics: func() map[string]float64 { return n.Metrics(3 * time.Second) },
		Hit:     func(fault string) func() { return n.rig.Hit(fault, n) },
	}
}

// target starts the portable relay on loopback, where no address is rationed. None forwards in the kernel there, so the other has a host.
func (r *Rig) target(path string, flags ...string) *attack.Node {
	h := here
	var sources []net.IP
	if path == "kernel" {
		h = newHost(1, nil, r.log)
		for i := range byte(8) {
			sources = append(sources, net.IPv4(10, 0, 0, 10+i))
			run("ip", "address", "add", sources[i].String()+"/32", "dev", "lo")
		}
	}
	args := []string{r.Binary, "relay", "--id", path, "--path", path, "--listen", h.Addr + ":7500", "--metrics", h.Addr + ":7590", "--keys", r.Keys,
		"--records", filepath.Join(r.Dir, "relays"), "--clock-within", "1ms"}
	n := r.launch(h, path, append(args, flags...)...).exposed(7500)
	n.Sources = sources
	return n
}
