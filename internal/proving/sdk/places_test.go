package sdk_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestATokenThatTakesOverMovesAPartyToAnotherDevice(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "a")
	sign := func(takesOver bool, at time.Time) caller {
		token, err := cluster.Keys.Sign(backend.Claims{Call: callName(t), TakesOver: takesOver}, "tech", at, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		return caller{name: "tech", token: token}
	}
	doctor, phone := clinic.join(t, cluster), sign(false, time.Now().Add(-time.Minute)).join(t, cluster)
	watch(t, phone).video(1)
	watch(t, sign(true, time.Now()).join(t, cluster)).video(1)
	for ctx := limited(t); ; {
		if _, err := phone.Read(ctx); errors.Is(err, harborline.ErrReplaced) {
			break
		} else if err != nil {
			t.Fatalf("the old device got %v", err)
		}
	}
	for watch(t, doctor).video(1).Stay == 0 {
	}
}

func TestFourWithPicturesAndFourWithNoneFitInOneCall(t *testing.T) {
	need.Time(t)
	cluster := localtest.Start(t, "a")
	extra := func(name string) caller {
		token, err := cluster.Keys.Sign(backend.Claims{Call: callName(t), NoPicture: true}, name, time.Now(), time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		return caller{name: name, token: token}
	}
	var calls []*harborline.Call
	for i := range 4 {
		calls = append(calls, caller{name: fmt.Sprint("seen", i)}.join(t, cluster), extra(fmt.Sprint("heard", i)).join(t, cluster))
	}
	for _, call := range calls {
		got := map[string]bool{}
		for ctx, want := limited(t), 7+4-map[bool]int{false: 1}[call.NoPicture()]; len(got) < want; {
			f, err := call.Read(ctx)
			if err != nil {
				t.Fatalf("%s had only %v: %v", call.Party(), got, err)
			}
			got[fmt.Sprint(f.From, f.Kind)] = true
		}
		for _, m := range call.Roster() {
			if seen := got[fmt.Sprint(m.Party, harborline.Video)]; m.NoPicture == seen {
				t.Errorf("%s has %#v, and whether it saw it is %v", call.Party(), m, seen)
			}
		}
	}
	if err := calls[1].WriteVideo(time.Now(), harborline.Encoding{Key: true, Data: []byte{1}}); !errors.Is(err, harborline.ErrForbiddenTrack) {
		t.Errorf("a picture from an extra place gave %v", err)
	}
	if err := extra("ninth").join(t, cluster).Accepted(limited(t)); !errors.Is(err, harborline.ErrFull) {
		t.Errorf("a ninth party got %v", err)
	}
	for _, r := range hangUp(t, calls...) {
		if len(r.Others) != 7 {
			t.Errorf("the report of %s names %v", r.Party, r.Others)
		}
	}
}
