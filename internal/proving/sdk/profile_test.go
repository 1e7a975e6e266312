package sdk_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/ops/local/localtest"
)

func TestATokenNamesAPartyAndSaysWhatItMaySend(t *testing.T) {
	t.Parallel()
	const name = "李明 / Dr José <b>"
	cluster := localtest.Start(t, "a")
	token, err := cluster.Keys.Sign(backend.Claims{Call: callName(t), PartyName: name, PartyRole: "interpreter", MaySend: []string{"microphone", "screen"}}, "tech", time.Now(), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	guest, doctor := caller{name: "tech", token: token}.join(t, cluster), clinic.join(t, cluster)
	_, err = guest.Publish("exam", harborline.TrackOptions{})
	for _, err := range []error{err, guest.WriteVideo(time.Now(), harborline.Encoding{Key: true, Data: []byte{1}})} {
		if !errors.Is(err, harborline.ErrForbiddenTrack) {
			t.Errorf("got %v, want ErrForbiddenTrack", err)
		}
	}
	publish(t, guest, "screen", harborline.Detail)

	defer time.AfterFunc(patience, doctor.Close).Stop()
	var joined harborline.Peer
	for _, e := range doctor.Events() {
		if p, ok := e.(harborline.Peer); ok {
			joined = p
		} else if _, ok := e.(harborline.TrackChange); ok {
			break
		}
	}
	m := doctor.Roster()[0]
	if want := [2]string{name, "interpreter"}; [2]string{m.Name, m.Role} != want || [2]string{joined.Name, joined.Role} != want || !m.CameraOff {
		t.Errorf("%#v joined, and the roster has %#v", joined, m)
	}
	if f, err := doctor.Read(limited(t)); err != nil || f.Kind != harborline.Audio {
		t.Errorf("read %v, %v", f.Kind, err)
	}
}
