package harborline

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// A file has at most MaxFileBytes, which is 1 GiB. At most MaxOpenFiles can be on offer or on their way from one party to another.
const MaxFileBytes, MaxOpenFiles = bulk.MaxSize, bulk.MaxOpen

// What the errors of files wrap.
var (
	// ErrFileTooLarge is for one of over [MaxFileBytes].
	ErrFileTooLarge = bulk.ErrTooLarge
	// ErrTooManyFiles is for one more than [MaxOpenFiles].
	ErrTooManyFiles = bulk.ErrTooMany
	// ErrNoOffer is for an offer that was withdrawn, or answered already.
	ErrNoOffer = bulk.ErrNoOffer
	// ErrFileRefused says that its receiver did not want it.
	ErrFileRefused = bulk.ErrRefused
	// ErrFileNotTaken says that it was not accepted within two minutes.
	ErrFileNotTaken = bulk.ErrNotTaken
	// ErrFileCancelled says that either end gave it up.
	ErrFileCancelled = bulk.ErrCancelled
	// ErrFilePartyLeft says that either end has left the call, or was never in it.
	ErrFilePartyLeft = bulk.ErrLeft
	// ErrFileCorrupt says that what arrived does not have its sender's SHA-256.
	ErrFileCorrupt = bulk.ErrCorrupt
)

// FileInfo is a file's Name, its media Type, which may be empty, and its Size in bytes.
// Any Name will do. It is sent with _ for each slash of either kind, and shortened to 254 bytes of UTF-8, keeping its ending.
type FileInfo = event.File

// FileOffer says that a party would send a file. Give its ID to [Call.AcceptFile] or [Call.RefuseFile].
// Its Name is fit to be that of a file in a folder on any system, and may have been changed for that. Its Type is only the sender's word.
type FileOffer = event.FileOffer

// FileWithdrawn says that the offer with an ID, which was not answered, has ended. Why is "cancelled", "not_taken" or "left".
type FileWithdrawn = event.FileWithdrawn

// An OutgoingFile is one that this party has offered. It is safe for concurrent use, though its bytes should come from one goroutine.
type OutgoingFile struct {
	size int64
	file driver.Outgoing
}

// OfferFile offers a file to one party. Then call Send, or else Write and Wait. A party that is ReceiveOnly can send files too.
func (c *Call) OfferFile(to string, info FileInfo) (*OutgoingFile, error) {
	file, err := c.driver.OfferFile(to, info)
	if err != nil {
		return nil, err
	}
	return &OutgoingFile{info.Size, file}, nil
}

// Send reads the file's Size in bytes from data as the receiver takes them, and then waits as Wait does. After any error, or if ctx ends, the file is cancelled.
func (f *OutgoingFile) Send(ctx context.Context, data io.Reader) error {
	defer f.Cancel()
	n, err := io.CopyN(writerFunc(func(b []byte) (int, error) { return f.Write(ctx, b) }), data, f.size)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("the file was offered as %d bytes, and has %d: %w", f.size, n, io.ErrUnexpectedEOF)
	} else if err != nil {
		return err
	}
	return f.Wait(ctx)
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(b []byte) (int, error) { return w(b) }

// Write takes the file's next bytes. It waits until the file is accepted, and while it is a megabyte ahead of the reader.
// If ctx ends, it returns how many it took, and the file stays open.
func (f *OutgoingFile) Write(ctx context.Context, b []byte) (int, error) { return f.file.Write(ctx, b) }

// Wait returns nil once the other application has read the whole file. After an error it may yet have, if that news was on its way.
func (f *OutgoingFile) Wait(ctx context.Context) error { return f.file.Wait(ctx) }

// Progress counts the bytes that are known to have arrived.
func (f *OutgoingFile) Progress() int64 { return f.file.Progress() }

// Hurry holds the picture to a third of the link while the file is on its way. Otherwise a file has the room that media leaves.
// It is off because it costs sharpness: turn it on when someone waits for the file. journal/files.md has the gain.
func (f *OutgoingFile) Hurry(on bool) { f.file.Hurry(on) }

// Cancel gives the file up and tells its receiver, unless it has ended.
func (f *OutgoingFile) Cancel() { f.file.Cancel() }

// An IncomingFile is an [io.ReadCloser] of a file that was accepted. It is safe for concurrent use.
type IncomingFile struct{ file driver.Incoming }

// AcceptFile asks for the file of a [FileOffer]. Read it to its end, or Close it.
func (c *Call) AcceptFile(id int) (*IncomingFile, error) {
	file, err := c.driver.AnswerOffer(id, (*bulk.Incoming).Accept)
	if err != nil {
		return nil, err
	}
	return &IncomingFile{file}, nil
}

// RefuseFile tells the sender of a [FileOffer] that it is not wanted.
func (c *Call) RefuseFile(id int) error {
	_, err := c.driver.AnswerOffer(id, (*bulk.Incoming).Cancel)
	return err
}

// Read waits for the file's next bytes. The last of them, and then [io.EOF], come only if the whole file has its sender's checksum.
// It waits for as long as the sender is in the call, even if that cannot be reached.
func (f *IncomingFile) Read(b []byte) (int, error) { return f.ReadContext(context.Background(), b) }

// ReadContext is Read with an end to its wait, after which the file stays open.
func (f *IncomingFile) ReadContext(ctx context.Context, b []byte) (int, error) {
	return f.file.Read(ctx, b)
}

// Close cancels the file, unless all of it has been read.
func (f *IncomingFile) Close() error {
	f.file.Cancel()
	return nil
}
