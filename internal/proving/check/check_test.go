package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// spoils each break the ideal run of the relayed call in one way.
var spoils = []struct {
	promise, how string
	spoil        func(record.Run)
}{
	{"order", "a frame played twice", func(r record.Run) {
		i := slices.IndexFunc(r["clinic"], func(e record.Entry) bool { _, ok := e.Line.(record.Play); return ok })
		r["clinic"] = slices.Insert(r["clinic"], i, r["clinic"][i])
	}},
	{"deadline", "a microsecond late", func(r record.Run) {
		edit(r, "clinic", 1599, func(_ *record.Play, at *int64) { *at += 320_001 })
	}},
	{"deadline", "played before capture", func(r record.Run) {
		edit(r, "clinic", 1, func(_ *record.Play, at *int64) { *at -= 90_000 })
	}},
	{"real", "other bytes", func(r record.Run) {
		edit(r, "clinic", 9, func(p *record.Play, _ *int64) { p.Sum = "00000000" })
	}},
	{"real", "a layer that was never captured", func(r record.Run) {
		edit(r, "clinic", 1, func(p *record.Play, _ *int64) { p.Layer = 2 })
	}},
	{"real", "a reference that was lost", func(r record.Run) {
		remove(r, "clinic", func(p record.Play) bool { return p.Kind == video && p.Frame == 50 })
	}},
	{"real", "a frame too small for the model", func(r record.Run) {
		edit(r, "tech", 0, func(c *record.Capture, _ *int64) { c.Bytes = 100 })
		edit(r, "clinic", 0, func(p *record.Play, _ *int64) { p.Bytes = 100 })
	}},
	{"accounted", "both played and lost", func(r record.Run) {
		add(r, "clinic", 5, record.Lost{From: "tech", Kind: audio, Frame: 7})
	}},
	{"accounted", "no verdict", func(r record.Run) {
		remove(r, "clinic", func(p record.Play) bool { return p.Kind == audio && p.Frame == 50 })
	}},
	{"accounted", "a capture stamped late", func(r record.Run) {
		edit(r, "tech", 20, func(_ *record.Capture, at *int64) { *at += 30_000 })
	}},
	{"accounted", "a ledger that starts late", func(r record.Run) {
		for _, file := range []string{"tech", "clinic"} {
			edit(r, file, -1, func(l *record.Ledger, _ *int64) { l.First = 200 })
		}
	}},
	{"reconciled", "ends that disagree", func(r record.Run) {
		edit(r, "tech", 0, func(l *record.Ledger, _ *int64) { l.Played-- })
	}},
	{"reconciled", "unconfirmed though both lived", func(r record.Run) {
		edit(r, "clinic", 0, func(l *record.Ledger, _ *int64) { l.Confirmed = false })
	}},
	{"failover", "a path that is blocked", func(r record.Run) {
		edit(r, "clinic", 3, func(p *record.Play, _ *int64) { p.Path = "direct" })
	}},
	{"failover", "nothing played for 1.6 s", func(r record.Run) {
		remove(r, "clinic", func(p record.Play) bool { return p.Kind == audio && p.Frame >= 500 && p.Frame < 580 })
	}},
	{"capacity", "one call too many", func(r record.Run) { add(r, "relay-b", 3, record.Admit{Call: "c2"}) }},
	{"capacity", "carried without a seat", func(r record.Run) { remove[record.Admit](r, "relay-b", nil) }},
	{"capacity", "refused without a hint", func(r record.Run) { add(r, "tech", 1, record.Refused{Relay: "a"}) }},
	{"report", "never acknowledged", func(r record.Run) { remove[record.Report](r, "tech", nil) }},
	{"report", "forgotten by one coordinator", func(r record.Run) {
		add(r, record.StoreFile, 22, record.Listing{Coordinator: 2, IDs: []string{"c1/tech"}})
	}},
	{"report", "listed twice", func(r record.Run) {
		edit(r, record.StoreFile, 0, func(l *record.Listing, _ *int64) { l.IDs = append(l.IDs, "c1/tech") })
	}},
	{"report", "no listing at all", func(r record.Run) { remove[record.Listing](r, record.StoreFile, nil) }},
	{"run", "a fault that was skipped", func(r record.Run) { remove[record.Event](r, record.RunFile, nil) }},
	{"run", "more played than delivered", func(r record.Run) {
		edit(r, record.LinksFile, -1, func(l *record.Link, _ *int64) { l.DeliveredBytes /= 2 })
	}},
}

func TestAnIdealRunBreaksNothing(t *testing.T) {
	s := parse(t, relayed)
	v := verdictOf(t, s, ideal.run(s))
	if len(v.Broken)+len(v.Missed) > 0 || v.BadPct != 0 || v.WorstScore().DelayP50Ms != 80 || len(v.FailoverMs) != 2 {
		t.Errorf("got %+v", v)
	}
}

func TestEachSpoiledRecordIsCaught(t *testing.T) {
	s := parse(t, relayed)
	for _, c := range spoils {
		run := ideal.run(s)
		c.spoil(run)
		if got := Names(verdictOf(t, s, run).Broken); !slices.Contains(got, c.promise) {
			t.Errorf("%s: broke %v, want %s", c.how, got, c.promise)
		}
	}
}

func TestPlayingMoreThanTheLinkCanCarryIsCaught(t *testing.T) {
	s := parse(t, strings.Replace(relayed, "4000", "1000", 1))
	if got := Names(verdictOf(t, s, ideal.run(s)).Broken); !slices.Equal(got, []string{"run"}) {
		t.Errorf("broke %v", got)
	}
}

func TestAfterARestartOnlyTheLastStayIsReconciled(t *testing.T) {
	s := parse(t, strings.Replace(relayed, "do: kill, target: a", "do: restart, target: clinic", 1))
	for promise, spoil := range map[string]func(record.Run){
		"":           func(record.Run) {},
		"accounted":  func(r record.Run) { add(r, "clinic", 11, record.Lost{From: "tech", Kind: audio, Frame: 450}) },
		"reconciled": func(r record.Run) { edit(r, "tech", 1, func(l *record.Ledger, _ *int64) { l.Played-- }) },
	} {
		run := ideal.run(s)
		remove(run, "clinic", func(p record.Play) bool { return p.Kind == audio && p.Frame >= 490 && p.Frame < 520 })
		for _, file := range []string{"tech", "clinic"} {
			edit(run, file, 1, func(l *record.Ledger, _ *int64) { l.First, l.Captured, l.Played = 520, 480, 480 })
		}
		add(run, "tech", 10.5, record.Ledger{From: "tech", To: "clinic", Kind: audio, Captured: 520})
		spoil(run)
		if got := strings.Join(Names(verdictOf(t, s, run).Broken), ","); got != promise {
			t.Errorf("broke %q, want %q", got, promise)
		}
	}
}

func TestFailoverIsNotOwedWhereNoSeatExists(t *testing.T) {
	s := parse(t, strings.Replace(relayed, ", {id: b, capacity: 1}", "", 1))
	if err := verdictOf(t, s, ideal.losing(video, 10, 20).run(s)).Err(); err != nil {
		t.Error(err)
	}
}

func TestBadSecondsAreFrozenMushOrBrokenAudio(t *testing.T) {
	s := parse(t, relayed)
	frozen := verdictOf(t, s, ideal.losing(video, 4.8, 5.1).run(s)).WorstScore()
	broken := verdictOf(t, s, ideal.losing(audio, 7, 7.11).run(s)).WorstScore()
	thin := ideal
	thin.kbps = 700
	mush := verdictOf(t, s, thin.run(s)).WorstScore()
	if !slices.Equal(frozen.Seconds.Frozen, []int{4, 5}) || frozen.BadPct != 11.11 ||
		!slices.Equal(broken.Seconds.BrokenAudio, []int{7}) || mush.AvoidablePct != 100 {
		t.Errorf("frozen: %+v\nbroken: %+v\nmush: %+v", frozen, broken, mush)
	}
}

func TestDarkSecondsAreBadButNotAvoidable(t *testing.T) {
	s := parse(t, strings.Replace(relayed, "name: dsl", "name: dsl, available: [[0s, 4s], [6s, 20s]]", 1))
	if v := verdictOf(t, s, ideal.losing(video, 4, 5.8).run(s)); v.BadPct == 0 || v.AvoidablePct != 0 {
		t.Errorf("bad %v%%, avoidable %v%%", v.BadPct, v.AvoidablePct)
	}
}

// oneLink is a direct call over the given uplink.
func oneLink(t testing.TB, up string) *scenario.Scenario {
	return parse(t, "duration: 20s\nparties:\n  - {id: tech, networks: [{name: lte, up: "+up+"}]}\n  - {id: clinic, send: false, networks: [{name: dsl}]}")
}

func TestTheFloorHoldsUnderSevereLoss(t *testing.T) {
	s := oneLink(t, "{kbps: 500, loss_pct: 30}")
	floor := ideal
	floor.kbps = 160
	for how, c := range map[string]struct {
		script
		kept bool
	}{
		"at the floor": {floor, true},
		"a long gap":   {floor.losing(video, 5, 6.1), false},
		"a thin spell": {floor.losing(video, 5, 5.95), false},
		"lost audio":   {floor.losing(audio, 5, 6.1), false},
	} {
		if v := verdictOf(t, s, c.run(s)); slices.Contains(Names(v.Broken), "floor") == c.kept {
			t.Errorf("%s: broke %v", how, v.Broken)
		}
	}
}

func TestTheFloorIsJudgedAtTheBriefsTwelvePercent(t *testing.T) {
	s := oneLink(t, "{kbps: 400, loss_pct: 12}")
	floor := ideal
	floor.kbps = 160
	if v := verdictOf(t, s, floor.run(s)); slices.Contains(Names(v.Broken), LighterFloor) {
		t.Errorf("at the floor: broke %v", v.Broken)
	}
	for _, spoiled := range []script{floor.losing(video, 5, 6.1), floor.losing(video, 5, 5.95), floor.losing(audio, 5, 6.1)} {
		if v := verdictOf(t, s, spoiled.run(s)); !slices.Contains(Names(v.Broken), LighterFloor) {
			t.Errorf("spoiled: broke only %v", v.Broken)
		}
	}
}

func TestEachMissedGuardIsCaught(t *testing.T) {
	slow, late := ideal, ideal
	slow.kbps, late.delay = 2000, func(time.Duration) time.Duration { return 200 * time.Millisecond }
	links := func(change func(*record.Link)) func(record.Run) {
		return func(r record.Run) { edit(r, record.LinksFile, -1, func(l *record.Link, _ *int64) { change(l) }) }
	}
	nothing := func(record.Run) {}
	for _, c := range []struct {
		guard, up string
		script
		spoil func(record.Run)
	}{
		{"clean-rate", "{}", slow, nothing},
		{"peer-rate", "{}", slow, nothing},
		{"peer-delay", "{}", late, nothing},
		{"peer-audio", "{}", ideal.losing(audio, 5, 6), nothing},
		{"audio-alone", "{kbps: 150}", ideal.losing(audio, 5, 9), nothing},
		{"wire", "{}", ideal, links(func(l *record.Link) { l.OfferedBytes += l.OfferedBytes / 5 })},
		{"wire", "{loss_pct: 1}", ideal, links(func(l *record.Link) { l.OfferedBytes *= 2 })},
		{"tcp", "{kbps: 4000, cross_tcp: [[5s, 15s]]}", ideal, links(func(l *record.Link) { l.CrossBytes = 120_000 })},
		{"overflow", "{kbps: 3000}", ideal, links(func(l *record.Link) { l.OverflowDrops = 7 })},
		{"overflow", "{kbps: 2200}", ideal, links(func(l *record.Link) { l.OverflowDrops = 1 })},
	} {
		s := oneLink(t, c.up)
		run := c.run(s)
		c.spoil(run)
		v := verdictOf(t, s, run)
		v.Compare(Peer{Kbps: 2400, DelayP50Ms: 47})
		if !slices.Contains(Names(v.Missed), c.guard) {
			t.Errorf("on %s: missed %v, want %s", c.up, v.Missed, c.guard)
		}
	}
}

func TestASenderOfFilesMayNotWasteBytesEither(t *testing.T) {
	s := oneLink(t, "{}")
	run := ideal.run(s)
	s.Parties[0].Files = make([]scenario.File, 1)
	edit(run, record.LinksFile, -1, func(l *record.Link, _ *int64) { l.OfferedBytes *= 2 })
	if v := verdictOf(t, s, run); !slices.Contains(Names(v.Missed), "wire") {
		t.Errorf("missed only %v", v.Missed)
	}
}

func TestForecastsAreHeldAgainstTheTrueLink(t *testing.T) {
	s := oneLink(t, "{kbps: 2000}")
	run := ideal.run(s)
	add(run, "tech", 3, record.Decision{To: "clinic", Path: "direct", Network: "lte"})
	for _, kbps := range []float64{1900, 2300} {
		add(run, "tech", 4, record.Forecast{To: "clinic", Path: "direct", Network: "lte", HorizonMs: 400, Kbps: kbps, KbpsP05: kbps})
	}
	if got, want := verdictOf(t, s, run).Forecasts, (Calibration{2, 1, 400, 0}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestEachSpoiledFleetRecordIsCaught(t *testing.T) {
	s := parse(t, `duration: 9s
fleet: {calls: 1, call_length: {median: 1m, p99: 2m}, party_mix: {2: 1}, access: [{share: 1}], regions: [{name: eu, relays: 2, capacity: 1, share: 1}]}
events: [{at: 5s, do: kill, target: eu-0}]`)
	call := func(change func(*record.Call)) func(record.Run) {
		return func(r record.Run) { edit(r, record.CallsFile, 0, func(c *record.Call, _ *int64) { change(c) }) }
	}
	for promise, spoil := range map[string]func(record.Run){
		"":         func(record.Run) {},
		"capacity": func(r record.Run) { add(r, "relay-eu-1", 6, record.Admit{Call: "c2"}) },
		"failover": call(func(c *record.Call) { c.FailoverMs, c.Refusals = 1501, 1 }),
		"report":   call(func(c *record.Call) { c.Acked = []string{"c1/a", "c1/b"} }),
		"deadline": call(func(c *record.Call) { c.Broken = []string{"deadline"} }),
	} {
		run := record.Run{}
		add(run, record.RunFile, 0, record.Start{})
		add(run, record.RunFile, 5, record.Event{Do: "kill", Hit: []string{"eu-0"}})
		add(run, "relay-eu-0", 0, record.Admit{Call: "c1"})
		add(run, "relay-eu-1", 5.3, record.Admit{Call: "c1"})
		add(run, record.CallsFile, 9, record.Call{Call: "c1", Seated: true, Hit: true, FailoverMs: 400, Acked: []string{"c1/a"}})
		add(run, record.StoreFile, 9, record.Listing{IDs: []string{"c1/a"}})
		spoil(run)
		if got := strings.Join(Names(verdictOf(t, s, run).Broken), ","); got != promise {
			t.Errorf("broke %q, want %q", got, promise)
		}
	}
}

func FuzzPeers(f *testing.F) {
	f.Add("# note\nscenario\tchromium_kbps\tstudy_audio_loss_pct\nclean\t2489\t\n")
	f.Fuzz(func(t *testing.T, text string) { _, _ = parsePeers("peers.tsv", text) })
}

// FuzzRecords makes sure that no record, however absurd, can crash or stall the check.
func FuzzRecords(f *testing.F) {
	f.Add(`{"t_us":5,"ev":"capture","kind":"video","frame":0,"bytes":900,"key":true,"sum":"0"}`+"\n",
		`{"t_us":-9000000,"ev":"play","from":"tech","kind":"video","frame":0,"bytes":900,"sum":"0","path":"relay:a"}`+"\n",
		`{"t_us":9000000000000000000,"ev":"event","do":"kill","hit":["a"]}`+"\n")
	s := parse(f, relayed)
	f.Fuzz(func(t *testing.T, tech, clinic, runner string) {
		run := record.Run{}
		for name, text := range map[string]string{"tech": tech, "clinic": clinic, record.RunFile: `{"t_us":0,"ev":"start"}` + "\n" + runner} {
			run[name], _ = record.Parse(name, []byte(text))
		}
		_, _ = Run(s, run)
	})
}

func BenchmarkOneMinute(b *testing.B) {
	s := parse(b, strings.Replace(relayed, "20s", "60s", 1))
	run := ideal.run(s)
	for b.Loop() {
		verdictOf(b, s, run)
	}
}
