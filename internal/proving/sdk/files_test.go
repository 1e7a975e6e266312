package sdk_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAFileArrivesWholeOrBothEndsAreToldWhy(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t, "a")
	nurse, doctor := caller{name: "tech", options: harborline.Options{ReceiveOnly: true}}.join(t, cluster), clinic.join(t, cluster)
	offers := make(chan harborline.FileOffer, 1)
	go func() {
		for _, e := range doctor.Events() {
			if offer, ok := e.(harborline.FileOffer); ok {
				offers <- offer
			}
		}
	}()
	watch(t, nurse).video(1)
	photo := make([]byte, 1_100_000) // more than a sender may be ahead
	rand.Read(photo)
	info := harborline.FileInfo{Name: "рана.jpg", Type: "image/jpeg", Size: int64(len(photo))}
	send := func(ctx context.Context, data io.Reader) (id int, _ <-chan error) {
		out, err := nurse.OfferFile("clinic", info)
		if err != nil {
			t.Fatal(err)
		}
		sent := make(chan error, 1)
		go func() { sent <- out.Send(ctx, data) }()
		select {
		case offer := <-offers:
			if id = offer.ID; offer.From != "tech" || offer.File != info {
				t.Errorf("the offer is %+v", offer)
			}
		case err := <-sent:
			t.Fatalf("no offer came: %v", err)
		}
		return id, sent
	}
	accept := func(id int) *harborline.IncomingFile {
		in, err := doctor.AcceptFile(id)
		if err != nil {
			t.Fatal(err)
		}
		return in
	}
	want := func(what string, err, cause error) {
		if t.Helper(); !errors.Is(err, cause) {
			t.Errorf("%s: %v, want %v", what, err, cause)
		}
	}

	id, sent := send(limited(t), bytes.NewReader(photo))
	if got, err := io.ReadAll(accept(id)); err != nil || !bytes.Equal(got, photo) {
		t.Errorf("read %d bytes: %v", len(got), err)
	}
	want("a whole file", <-sent, nil)
	want("answering twice", doctor.RefuseFile(id), harborline.ErrNoOffer)

	id, sent = send(limited(t), bytes.NewReader(photo))
	doctor.RefuseFile(id)
	want("a refused file", <-sent, harborline.ErrFileRefused)

	id, sent = send(limited(t), bytes.NewReader(photo))
	accept(id).Close()
	want("a closed file", <-sent, harborline.ErrFileCancelled)

	id, sent = send(limited(t), strings.NewReader("short"))
	_, err := io.ReadAll(accept(id))
	want("reading a short file", err, harborline.ErrFileCancelled)
	want("sending a short file", <-sent, io.ErrUnexpectedEOF)

	_, err = nurse.OfferFile("clinic", harborline.FileInfo{Name: "disk", Size: harborline.MaxFileBytes + 1})
	want("a huge file", err, harborline.ErrFileTooLarge)

	id, sent = send(limited(t), bytes.NewReader(photo))
	in := accept(id)
	hangUp(t, doctor)
	_, err = io.ReadAll(in)
	want("reading after a hang-up", err, harborline.ErrFilePartyLeft)
	want("sending to one that hung up", <-sent, harborline.ErrFilePartyLeft)
}
