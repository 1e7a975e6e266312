package phone

import (
	"fmt"
	"io"

	"github.com/harborline/harborline"
)

// An OutgoingFile is one that this party has offered. It is safe for concurrent use.
type OutgoingFile struct {
	Serial int64
	file   *harborline.OutgoingFile
}

// OfferFile offers a file to one party. Its name is not a path, and its media type may be empty. Then Write its bytes, and ask whether it is Delivered.
func (c *Call) OfferFile(to, name, mediaType string, size int64) (*OutgoingFile, error) {
	file, err := c.call.OfferFile(to, harborline.FileInfo{Name: name, Type: mediaType, Size: size})
	if err != nil {
		return nil, err
	}
	return &OutgoingFile{serial(), file}, nil
}

// Write returns how many of the bytes it took: all, unless the wait ended first. If it took none by then, the error is CodeTimeout.
func (f *OutgoingFile) Write(data []byte, waitMs int32) (int32, error) {
	ctx, cancel := within(waitMs)
	defer cancel()
	n, err := f.file.Write(ctx, data)
	if n > 0 && CodeOf(err) == CodeTimeout { // an exception would lose the count
		err = nil
	}
	return int32(n), err
}

// Delivered returns once the other application has read the whole file. After CodeTimeout, the file stays open.
func (f *OutgoingFile) Delivered(waitMs int32) error {
	ctx, cancel := within(waitMs)
	defer cancel()
	return f.file.Wait(ctx)
}

// Progress counts the bytes that are known to have arrived.
func (f *OutgoingFile) Progress() int64 { return f.file.Progress() }

// Hurry lets the file take room from the picture, or not.
func (f *OutgoingFile) Hurry(on bool) { f.file.Hurry(on) }

// Close cancels the file, unless it has ended.
func (f *OutgoingFile) Close() { f.file.Cancel() }

// An IncomingFile is one that was accepted. It is safe for concurrent use.
type IncomingFile struct {
	Serial int64
	file   *harborline.IncomingFile
}

// AcceptFile asks for the file of a FileOffer event.
func (c *Call) AcceptFile(id int32) (*IncomingFile, error) {
	file, err := c.call.AcceptFile(int(id))
	if err != nil {
		return nil, err
	}
	return &IncomingFile{serial(), file}, nil
}

// RefuseFile tells its sender that it is not wanted.
func (c *Call) RefuseFile(id int32) error { return c.call.RefuseFile(int(id)) }

// Read returns at most so many of the file's next bytes, or none, which Kotlin and Swift see as null, once all have been read and checked.
func (f *IncomingFile) Read(most, waitMs int32) ([]byte, error) {
	const enough = 64 << 10
	if most <= 0 {
		return nil, fmt.Errorf("%w: a read of %d bytes", errArgument, most)
	}
	ctx, cancel := within(waitMs)
	defer cancel()
	b := make([]byte, min(most, enough))
	n, err := f.file.ReadContext(ctx, b)
	if err == io.EOF {
		err = nil
	}
	return b[:n], err
}

// Close cancels the file, unless all of it has been read.
func (f *IncomingFile) Close() { f.file.Close() }
