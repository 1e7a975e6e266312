package recorder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
)

// play acts out steps: "ann" dials, "ann@20" does with a "since" of so many seconds after the recorder began, "-ann" hangs up,
// "~ann" falls silent or is heard again, "?ann" dials and is not met until "!ann", "=20" is the recorder's own claim, and "5" waits.
func (r *room) play(steps string) *room {
	for step := range strings.FieldsSeq(steps) {
		name, claim, claims := strings.Cut(strings.TrimLeft(step, "-~?!"), "@")
		i := slices.IndexFunc(r.talkers, func(t *talker) bool { return t.Party == name })
		switch seconds, err := strconv.ParseFloat(step, 64); {
		case err == nil:
			r.run(seconds)
		case step[0] == '=':
			own, _ := strconv.ParseInt(step[1:], 10, 64)
			r.visit.since = began.Unix() + own
		case step[0] == '-':
			r.hangUp(r.talkers[i], 0)
		case step[0] == '~':
			r.talkers[i].cut = !r.talkers[i].cut
		case step[0] == '!':
			r.talkers[i].Unmet = false
		default:
			t := r.join(name)
			if t.Unmet, t.Recorder = step[0] == '?', name == "recorder"; claims {
				since, _ := strconv.ParseInt(claim, 10, 64)
				t.Visit, t.Into = began.Unix()+since, r.now.Sub(began)-time.Duration(since)*time.Second
			}
		}
	}
	return r
}

// filed lists each file's stays. A party's second has a prime.
func (r *room) filed() string {
	var files []string
	for _, cast := range r.casts {
		if len(cast) > 0 {
			files = append(files, strings.Join(cast, " "))
		}
	}
	return strings.Join(files, " | ")
}

// results ends the recording.
func (r *room) results() (all []Result) {
	r.files.turn(r.now)
	for _, file := range r.files.all {
		all = append(all, file.result)
	}
	return all
}

func TestPeopleShareAFileOnlyIfTheyTalkedTogetherOrTheBackendSaysSo(t *testing.T) {
	for name, c := range map[string]struct{ steps, want string }{
		"an ordinary call":                     {"doc 30 ann 30 -ann 5", "ann doc"},
		"three who were there already":         {"doc ann ?bob 3 !bob", "ann bob doc"},
		"a short outage":                       {"doc ann 5 ~ann 8 ~ann", "ann doc"},
		"another recorder comes":               {"doc ann 5 recorder", "ann doc"},
		"the next patient has the same name":   {"doc ann 5 -ann 75 ann", "ann doc | ann' doc"},
		"she takes the last one's place":       {"doc ann 5 ann", "ann doc | ann' doc"},
		"the next patient has another name":    {"doc ann 5 -ann 5 bob", "ann doc | bob doc"},
		"the last one crashed":                 {"doc ann 5 ~ann 2 bob 20", "ann doc | bob doc"},
		"all crash, and dial again":            {"doc ann 5 ~doc ~ann 5 doc 1 ann", "ann doc | ann' doc'"},
		"one who waits alone is replaced":      {"ann 5 -ann 5 ann", "ann | ann'"},
		"one who waits alone crashes":          {"ann 5 ~ann 2 bob 5 doc", "ann | bob doc"},
		"a device sleeps until the next":       {"doc ann 5 ~ann 75 ~ann", "ann doc | ann doc"},
		"the last one wakes during the next":   {"doc ann 5 ~ann 20 bob 30 ~ann", "ann doc | bob doc | ann bob doc"},
		"one wakes, unknown to the backend":    {"doc@0 ann@0 5 ~ann 75 ~ann", "ann doc | ann doc"},
		"the next patient comes early":         {"doc ann 5 bob 5 -ann", "ann doc | ann bob doc | bob doc"},
		"and the last one then crashes":        {"doc ann 5 bob 5 ~ann 15", "ann doc | ann bob doc | bob doc"},
		"one visit, however they come and go":  {"=0 doc@0 ann@0 5 bob@0 5 -ann 75 ann@0 5 ~bob 60 ~bob", "ann ann' bob doc"},
		"claims a second apart":                {"doc@0 ann@0 5 -ann 5 ann@1", "ann doc | ann' doc"},
		"only the newcomer has no claim":       {"doc@0 ann@0 5 -ann 5 bob", "ann doc | bob doc"},
		"only the newcomer has one":            {"doc ann 5 -ann 5 bob@0", "ann doc | bob doc"},
		"one of another visit was waiting":     {"ann@-60 5 bob@0", "ann | ann bob"},
		"two visits overlap":                   {"=0 doc@-1800 ann@-1800 bob@0 5 -ann", "ann bob doc | bob doc"},
		"the last patient comes back":          {"doc@0 ann@0 5 -ann 5 bob@2 5 ann@0", "ann doc | bob doc | ann' bob doc"},
		"the last visit ends before this one":  {"=0 doc@-1800 ann@-1800 5 -doc -ann 60 bob@0", "ann doc | bob"},
		"the next was due before the recorder": {"=-1800 doc@-1800 ann@-1800 5 -ann 5 bob@-900", "ann doc | bob doc"},
	} {
		if r := emptyRoom().play(c.steps + " 5"); r.filed() != c.want || r.ended != "" {
			t.Errorf("%s: the files have %q, want %q. It ended with %q.", name, r.filed(), c.want, r.ended)
		}
	}
}

func TestNobodyWhoComesAfterABreakIsInTheSameFile(t *testing.T) {
	for seed := range uint64(300) {
		random, r := rand.New(rand.NewPCG(seed, 0)), emptyRoom()
		came, went, claims := map[string]time.Time{}, map[string]time.Time{}, map[string]int64{}
		there := map[string]string{}
		for range 12 {
			party := fmt.Sprint("p", random.IntN(3))
			stay, in := there[party]
			if in {
				went[stay] = r.now
				delete(there, party)
			}
			if in && random.IntN(3) > 0 {
				r.play(fmt.Sprintf([]string{"-%s", "~%s 2"}[random.IntN(2)], party)) // a crash takes a moment to show
			} else {
				stay = party + strings.Repeat("'", r.stays[party])
				r.play(party + []string{"", "", "@0", "@1"}[random.IntN(4)])
				there[party], came[stay], claims[stay] = stay, r.now, r.talkers[len(r.talkers)-1].Visit
			}
			r.run([]float64{0.4, 2, 20}[random.IntN(3)])
		}
		for _, cast := range r.casts {
			for _, a := range cast {
				for _, b := range cast {
					vouched := claims[a] != 0 && claims[a] == claims[b]
					if left, has := went[a]; has && came[b].After(left) && !vouched {
						t.Fatalf("seed %d: %s came after %s had gone: %s", seed, b, a, r.filed())
					}
				}
			}
		}
	}
}

func TestARecordingEndsWithItsVisit(t *testing.T) {
	for name, c := range map[string]struct {
		// ended begins the reason, if it ends.
		steps, want, ended string
	}{
		"all hang up":                            {"ann bob 5 -ann -bob 2 ann", "ann bob", "everybody"},
		"a second recorder stays":                {"ann bob recorder 5 -ann -bob", "ann bob", "everybody"},
		"one waits alone, and leaves":            {"ann 5 -ann 16 bob", "ann", "everybody"},
		"all hang up, beside one that crashed":   {"ann bob ?cat 5 -ann -bob", "ann bob", "everybody"},
		"all hang up during a cut":               {"ann bob 5 ~ann ~bob 3 -ann -bob 10 ann", "ann bob", "everybody"},
		"all crash":                              {"ann bob 5 ~ann ~bob", "ann bob", "nobody"},
		"all crash, and one dials again":         {"ann@0 bob@0 5 ~ann ~bob 120 ann@0", "ann ann' bob", ""},
		"each dials again in turn, during a cut": {"ann@0 bob@0 5 ~ann ~bob 3 -ann 1 ?ann@0 2 -bob 5 !ann", "ann ann' bob", ""},
		"each is relieved":                       {"ann 5 bob 1 -ann", "ann bob", ""},
		"one is relieved during a cut":           {"ann 5 ~ann 1 ?bob 5 -ann 1 !bob", "ann | bob", ""},
		"a latecomer is heard first after a cut": {"=0 ann@0 5 ~ann 120 bob@0 2 ~ann", "ann bob", ""},
		"the nurse stays for the next visit":     {"=0 ann@0 bob@0 10 -bob 10 cat@15", "ann bob", "the"},
		"a token of the second of the leave":     {"=0 ann@0 bob@0 10.5 -bob 10 cat@10", "ann bob", "the"},
		"the same two begin another visit":       {"=0 ann@0 bob@0 10 -bob 10 bob@15", "ann bob", "the"},
		"nobody came to the first":               {"=0 20 cat@20", "", "the"},
		"it was started late":                    {"=-600 8 cat@8", "", "the"},
		"it waited, and a later one came":        {"=-1800 ann@-2100 bob@-2100 5 -ann -bob 170 cat@-1620", "ann bob", "the"},
		"its own claim is a little early":        {"=0 20 cat@5", "cat", ""},
		"it has no claim":                        {"ann@0 bob@0 10 -bob 10 cat@15", "ann bob | ann cat", ""},
		"the next visit began before any left":   {"=0 ann@0 bob@0 10 -bob 10 cat@8", "ann bob | ann cat", ""},
	} {
		r := emptyRoom().play(c.steps + " 700")
		if word, _, _ := strings.Cut(r.ended, " "); word != c.ended || r.filed() != c.want {
			t.Errorf("%s: the files have %q, and it ended with %q", name, r.filed(), r.ended)
		}
	}
}

func TestAFileSaysThatItsTokensNameAnotherVisit(t *testing.T) {
	for steps, want := range map[string]string{
		"=0 doc@0 ann@0":                 "false false []",
		"=0 doc@-60 ann@0":               "false false []",
		"=0 doc@-1800 ann@-1800":         "true false [ann doc]",
		"=0 doc@-1800 ann@-1800 bob@0":   "false false [ann doc]",
		"doc@-1800 ann@-1800 bob@-900":   "false false [ann doc]",
		"=-1800 doc@-900 ann@-900":       "false true []",
		"=-60 doc@-1 ann@-1 5 recorder ": "false false []",
	} {
		if file := emptyRoom().play(steps + " 5").results()[0]; fmt.Sprint(file.Early, file.Late, file.Overran) != want {
			t.Errorf("%s: %+v", steps, file)
		}
	}
}

func TestFilesThatWereTurnedStateWhatTheyLackAndNoMore(t *testing.T) {
	for steps, want := range map[string]string{
		"doc ann 5 bob 5 -ann 5 ann":  "",
		"doc ann 5 ?bob 9 !bob":       "bob's microphone lacks up to 9.0s",
		"doc ann 5 ~ann 12 ~ann":      "ann's microphone lacks up to 12.0s",
		"ann 5 ~ann 2 -ann ?cat":      "cat was in the call, but was not recorded",
		"doc ann 5 bob 5 -ann 5 ?cat": "cat was in the call, but was not recorded",
	} {
		var lost []string
		for _, file := range emptyRoom().play(steps + " 6").results() {
			lost = append(lost, file.Lost...)
		}
		if got := strings.Join(lost, "; "); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("%s: the files lack %q", steps, got)
		}
	}
	files := emptyRoom().play("doc ann 5 bob 5").results()
	last := files[len(files)-1]
	last.Complete(harborline.Report{Party: "r", Ledgers: []harborline.Ledger{{From: "ann", To: "r", Captured: 500, Played: 500}, {From: "ann", To: "r", Meeting: 1, Captured: 500}}})
	if !slices.Contains(last.Omitted, "ann") {
		t.Errorf("a second stay of ann's, which only the report knows of, is not among %q", last.Omitted)
	}
}
