//go:build linux

package attack

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// meanwhile starts an attack that takes long and does little, and returns what awaits its result.
func meanwhile(attack func() error) func() error {
	result := make(chan error, 1)
	go func() { result <- attack() }()
	return func() error { return <-result }
}

// overstay keeps two parties in a call until their tokens have long expired, and then has two more dial it.
// The pairs must meet if the new tokens say that it is the same visit, and otherwise must not.
func (a *attacker) overstay(sameVisit bool) (err error) {
	const life, grace = 4 * time.Second, 10 * time.Second
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	room := a.room(fmt.Sprint("overstay-", sameVisit))
	old, next := []string{"old0", "old1"}, []string{"new0", "new1"}
	var since time.Time
	if sameVisit {
		since = time.Now()
	}
	for _, party := range old {
		room.Join(ctx, party, a.Token(room.Name, party, life))
	}
	time.Sleep(life + grace + 3*time.Second)
	for _, party := range next {
		room.Join(ctx, party, a.TokenSince(room.Name, party, time.Hour, since))
	}
	time.Sleep(10 * time.Second)
	for _, o := range old {
		for _, n := range next {
			met := room.Heard(o, n) > 0 && room.Heard(n, o) > 0
			apart := room.Heard(o, n) == 0 && room.Heard(n, o) == 0
			err = errors.Join(err, unless(sameVisit && met || !sameVisit && apart, "%s and %s: met %v, apart %v", o, n, met, apart))
		}
	}
	return errors.Join(err, together(room, old), together(room, next))
}

// barge asks every coordinator for a place in a full call, as a fifth party and as a second device, and asks
// again after each pause. Nobody may be put out. Once a party has vanished, its name must be free again.
func (a *attacker) barge() (err error) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	brief, vanish := context.WithCancel(ctx)
	defer vanish()
	room := a.room("barge")
	parties := []string{"a", "b", "c", "d"}
	for i, party := range parties {
		room.Join([]context.Context{brief, ctx, ctx, ctx}[i], party, a.Token(room.Name, party, time.Hour))
	}
	device := base64.StdEncoding.EncodeToString(noise(16))
	// ask has a new stay ask for a time, or until it has an answer that it heeds. A refusal is final for its stay.
	ask := func(name string, length time.Duration, heeds ...string) (last string) {
		hello := fmt.Appendf(nil, `{"protocol":2,"stay":"%d","device":%q}`, rand.Uint32(), device)
		for until := now() + length; now() < until; time.Sleep(100 * time.Millisecond) {
			for node := range a.Coordinators {
				if last = answerOf(a.Ask(node, "POST", "/v1/hello", a.Token(room.Name, name, time.Hour), hello)); slices.Contains(heeds, last) {
					return last
				}
			}
		}
		return last
	}
	granted := func(name string, length time.Duration) bool { return ask(name, length, "granted") == "granted" }
	for _, turn := range []struct{ pause, length time.Duration }{{5, 1}, {6, 1}, {2, 7}} {
		time.Sleep(turn.pause * time.Second)
		fifth := meanwhile(func() error { return unless(!granted("e", turn.length*time.Second), "a fifth party got a place") })
		err = errors.Join(err, unless(!granted("a", turn.length*time.Second), "a second device got a place"), fifth(), together(room, parties))
	}
	vanish()
	const limit = 8 * time.Second
	vanished, answer := now(), ""
	for stay := 1; stay <= 2 && answer != "granted"; stay++ { // the first asks within moments of the party's last packet, so it may be refused
		answer = ask("a", vanished+limit-now(), "granted", "in_use")
		a.remark += fmt.Sprintf("stay %d for the vanished name: %s after %v; ", stay, cmp.Or(answer, "no time left"), (now() - vanished).Round(time.Millisecond))
	}
	return errors.Join(err, unless(answer == "granted", "the name of a party that vanished is not free"), together(room, parties[1:]))
}

// answerOf names the answer to a Hello.
func answerOf(status int, body []byte) string {
	var welcome struct {
		Ticket  []byte
		Refused string
	}
	if json.Unmarshal(body, &welcome); welcome.Ticket != nil {
		return "granted"
	} else if status != 200 {
		return fmt.Sprint("status ", status)
	}
	return cmp.Or(welcome.Refused, "pending")
}

// forgePlaces takes true places, and shows the coordinators every one-bit change of them, and those of other names and calls.
// An expired token must be let in by its true place alone. In a call of four that has begun since, none of them may get a fifth party
// or a second device in, and the true ones may put nobody out, even at a coordinator that has just lost its disk.
func (a *attacker) forgePlaces() (err error) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	room := a.room("forged")
	type welcome struct {
		Seat          uint32
		Place, Ticket []byte
		Notes         []any
	}
	var mu sync.Mutex
	device, answered := noise(16), 0
	hello := func(node int, token string, place []byte, left bool) (w welcome) {
		body, _ := json.Marshal(map[string]any{"protocol": 2, "stay": "78", "device": device, "place": place, "in_touch": place != nil && !left, "left": left})
		status, answer := a.Ask(node%len(a.Coordinators), "POST", "/v1/hello", token, body)
		mu.Lock()
		defer mu.Unlock()
		if a.sent++; status == 200 || status == 401 {
			answered++
			json.Unmarshal(answer, &w)
		}
		return w
	}
	lapsing := a.Token("lapsed", "a", 4*time.Second)
	tokens := []string{lapsing, a.Token(room.Name, "a", time.Hour), a.Token(room.Name, "e", time.Hour)}
	var places [][]byte
	for _, token := range tokens {
		place := hello(0, token, nil, false).Place
		if places = append(places, place); place == nil {
			return errors.New("an empty call gave no place")
		}
		hello(0, token, place, token != lapsing)
	}
	parties := []string{"a", "b", "c", "d"}
	for _, party := range parties {
		room.Join(ctx, party, a.Token(room.Name, party, time.Hour))
	}
	time.Sleep(16 * time.Second)
	for i, token := range tokens {
		place := places[i]
		forged := append(flips(func() []byte { return slices.Clone(place) }, 0, len(place)), places[(i+1)%3], places[(i+2)%3], noise(len(place)), place[:len(place)-1])
		var tries []func() error // side by side, since a Hello that gets no place may be held for 2 s
		for n, place := range forged {
			tries = append(tries, meanwhile(func() error {
				w := hello(n, token, place, false)
				return errors.Join(unless(w.Seat == 0 && w.Ticket == nil && w.Notes == nil, "token %d was let in by % x", i, place), together(room, parties))
			}))
			time.Sleep(25 * time.Millisecond)
		}
		for _, try := range tries {
			err = cmp.Or(err, try())
		}
		if err != nil {
			return err
		}
	}
	err = unless(hello(0, lapsing, places[0], false).Seat != 0, "a true place was not honoured")
	for node, n := range a.Coordinators {
		if node > 0 { // the other attacks need the first
			n.Hit("wipe")()
		}
		for until := now() + 8*time.Second; now() < until && err == nil; time.Sleep(100 * time.Millisecond) {
			hello(node, tokens[1], places[1], false)
			hello(node, tokens[2], places[2], false)
			err = together(room, parties)
		}
	}
	a.remark = fmt.Sprintf("%d were answered", answered)
	return errors.Join(err, unless(answered > a.sent/2, "only %d Hellos of %d were answered", answered, a.sent))
}

// together wants each party to have heard each other one just now.
func together(room *room, parties []string) (err error) {
	for _, from := range parties {
		for _, to := range parties {
			err = errors.Join(err, unless(from == to || now()-room.Heard(from, to) < 1500*time.Millisecond, "%s no longer hears %s", to, from))
		}
	}
	return err
}
