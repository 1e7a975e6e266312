package recorder

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// lastVisit is how long before the recorder's the visit that overruns began.
const lastVisit = 30 * time.Minute

// overrunRoom is empty, and its recorder's visit is due just as it begins.
func overrunRoom() *room {
	r := &room{account: newAccount(began), now: began, stays: map[string]int{}, kept: map[string]int{}}
	r.visit.since = began.Unix()
	return r
}

// claim has a party dial, whose "since" is so long before the recorder's.
func (r *room) claim(party string, before time.Duration) *talker {
	t := r.join(party)
	t.Visit, t.Into = began.Add(-before).Unix(), r.now.Sub(began)+before
	return t
}

// linger adds a party that has been there since the last visit began.
func (r *room) linger(party string) { r.claim(party, lastVisit).Into = 0 }

func TestADialIntoAVisitThatRunsOverDoesNotMakeItTheRecordersOwn(t *testing.T) {
	for name, play := range map[string]func(*room){
		"a reload": func(r *room) { r.linger("doc"); r.linger("ann"); r.run(5); r.claim("ann", lastVisit) },
		"two reloads": func(r *room) {
			r.linger("doc")
			r.linger("ann")
			r.run(5)
			r.claim("ann", lastVisit)
			r.run(2)
			r.claim("doc", lastVisit)
		},
		"a latecomer":                   func(r *room) { r.linger("doc"); r.run(5); r.claim("ann", lastVisit) },
		"a latecomer that is met first": func(r *room) { r.claim("ann", lastVisit); r.run(1); r.linger("doc") },
	} {
		for _, leave := range [][]string{{"doc", "ann"}, {"ann"}, nil} {
			r := overrunRoom()
			play(r)
			r.run(6)
			r.leave(leave...)
			r.run(4)
			r.claim("bob", 0)
			r.run(5)
			if len(r.files) != 1 || !r.files[0].Early || r.close(began).Early || r.kept["bob"] < 240 || r.ended != "" {
				t.Errorf("%s: after %v left, it recorded %v after %+v, and ended with %q", name, leave, r.kept, r.files, r.ended)
			}
		}
	}
}

func TestAFileNamesThoseOfTheLastVisitWhoAreInIt(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*room)
		want []string
	}{
		"the last visit goes on":              {func(r *room) { r.linger("doc"); r.linger("ann") }, []string{"ann", "doc"}},
		"one of it comes back with new token": {func(r *room) { r.linger("doc"); r.run(2); r.claim("doc", 0) }, []string{"doc"}},
		"a claim that was worked out afresh":  {func(r *room) { r.claim("doc", time.Minute) }, nil},
		"one visit":                           {func(r *room) { r.claim("doc", 0) }, nil},
	} {
		r := overrunRoom()
		r.claim("bob", 0)
		c.play(r)
		r.run(5)
		if first := append(r.files, r.close(began))[0]; !slices.Equal(first.Overran, c.want) {
			t.Errorf("%s: it names %q", name, first.Overran)
		}
	}
}

func TestNoFileHasThePatientsOfTwoVisitsThatOverlap(t *testing.T) {
	need.Fix(t, "YX2")
	r := overrunRoom()
	r.linger("doc")
	r.linger("ann")
	r.claim("bob", 0)
	if r.run(5); len(r.files) == 0 && r.kept["ann"] > 0 && r.kept["bob"] > 0 {
		t.Errorf("one file has %v", r.kept)
	}
}

func TestAVisitThatRunsOverIsKeptApartThoughAllOfItDialledLate(t *testing.T) {
	r := overrunRoom()
	r.claim("doc", lastVisit)
	r.claim("ann", lastVisit)
	r.run(6)
	r.leave("doc", "ann")
	r.run(4)
	r.claim("bob", 0)
	if r.run(5); r.kept["bob"] == 0 {
		t.Errorf("it recorded %v, and ended with %q", r.kept, r.ended)
	}
}

func TestTheNextVisitIsInAnotherFileThoughItWasDueBeforeTheRecorderBegan(t *testing.T) {
	for name, claims := range map[string]bool{"the recorder has the first visit's claim": true, "it has none": false} {
		r := overrunRoom()
		if r.visit.since = 0; claims {
			r.visit.since = began.Add(-lastVisit).Unix()
		}
		r.claim("doc", lastVisit)
		r.claim("ann", lastVisit)
		r.run(6)
		r.claim("bob", lastVisit/2)
		if r.run(0.18); r.kept["bob"] > 0 {
			t.Errorf("%s: the first file has %v", name, r.kept)
		}
		r.run(4)
		if last := r.close(began); len(r.files) != 1 || r.kept["bob"] < 195 || !slices.Equal(last.Overran, []string{"ann", "doc"}) {
			t.Errorf("%s: it recorded %v in %+v and %+v", name, r.kept, r.files, last)
		}
	}
}

func TestAFileSaysThatItHasALaterVisitThanTheRecorders(t *testing.T) {
	for after, want := range map[time.Duration]bool{lastVisit: true, time.Minute: false} {
		r := overrunRoom()
		r.visit.since = began.Add(-after).Unix()
		r.claim("bob", 0)
		r.run(5)
		if got := r.close(began); got.Late != want || r.kept["bob"] < 245 {
			t.Errorf("with a claim %v later, it recorded %v in %+v", after, r.kept, got)
		}
	}
}

// Each token says that its visit began half an hour before it was made.
func TestARecorderThatWaitsForItsVisitDoesNotTakeALaterOne(t *testing.T) {
	r := overrunRoom()
	r.visit.since = began.Add(-lastVisit).Unix()
	r.claim("doc", lastVisit+5*time.Minute)
	r.claim("ann", lastVisit+5*time.Minute)
	r.run(6)
	r.leave("doc", "ann")
	r.run(174)
	r.claim("bob", lastVisit-3*time.Minute)
	if r.run(5); r.kept["bob"] > 0 || r.ended == "" {
		t.Errorf("it recorded %v, and ended with %q", r.kept, r.ended)
	}
}

func TestAFileSaysThatItHasTwoVisitsThoughTheirPatientsHaveOneName(t *testing.T) {
	for name, claims := range map[string][]time.Duration{"the next comes first": {-lastVisit, 0}, "the last comes between": {0, lastVisit, 0}} {
		r := overrunRoom()
		r.claim("doc", 0)
		for _, before := range claims {
			r.claim("patient", before).Into = time.Hour
			r.run(3)
		}
		if first := append(r.files, r.close(began))[0]; !slices.Contains(first.Overran, "patient") {
			t.Errorf("%s: the file is %+v", name, first)
		}
	}
}
