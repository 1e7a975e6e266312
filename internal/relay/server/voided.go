package server

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A relay takes calls before it has reached any coordinator, so it keeps the void tokens in its folder. Each is
//
//	seat(4) party(4) issued(4)
const voidedFile, voidedSize = "voided", 12

// recallVoided gives the relay those that it had before it restarted. If they cannot be read, the coordinators will tell it again.
func (s *Server) recallVoided() {
	dir := s.config.Keys.RelayFolder()
	if dir == "" {
		return
	}
	b, _ := os.ReadFile(filepath.Join(dir, voidedFile))
	for now := s.clock.now(); len(b) >= voidedSize; b = b[voidedSize:] {
		t := ticket.Token{Party: binary.BigEndian.Uint32(b[4:]), Issued: binary.BigEndian.Uint32(b[8:])}
		if now < time.Duration(t.Issued)*time.Second+meet.RemovalLife {
			s.relay.Void(now, []meet.Notification{{Seat: binary.BigEndian.Uint32(b), Void: []ticket.Token{t}}})
		}
	}
}

// saveVoided first writes the file afresh, without those that have expired, and then adds to it.
func (s *Server) saveVoided(ctx context.Context) {
	dir := s.config.Keys.RelayFolder()
	for write := durable.WriteFile; wait.For(ctx, table.ReportEvery); {
		var b []byte
		for _, v := range s.relay.TakeVoided() {
			b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, v.Seat), v.Void[0].Party)
			b = binary.BigEndian.AppendUint32(b, v.Void[0].Issued)
		}
		if dir == "" || len(b) == 0 {
			continue
		}
		if err := write(filepath.Join(dir, voidedFile), b); err != nil {
			s.config.Log.Warn("cannot save the void tokens, so after a restart only a coordinator can tell of them", "err", err)
			dir = "" // a record may be torn, and would spoil all after it
		}
		write = appendFile
	}
}

func appendFile(path string, b []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	return errors.Join(err, f.Sync(), f.Close())
}
