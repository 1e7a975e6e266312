package phone

import (
	"context"
	"errors"

	"github.com/harborline/harborline"
)

// What CodeOf returns. c/harborline.h has the same numbers, and explains them.
const (
	CodeOK int32 = iota
	CodeFailed
	CodeArgument
	CodeTimeout
	CodeEnded
	CodeRefused
	CodeFull
	CodeInUse
	CodeReplaced
	CodeRemoved
	CodeCallEnded
	CodeBacklog
	CodeUnacknowledged
	CodeExpired
	CodeOutdated
	CodeTooManyTracks
	CodeTrackClosed
	CodeNoTrack
	CodeForbiddenTrack
	CodeFileTooLarge
	CodeTooManyFiles
	CodeNoOffer
	CodeFileRefused
	CodeFileNotTaken
	CodeFileCancelled
	CodeFilePartyLeft
	CodeFileCorrupt
	CodeOlderParty
)

var errArgument = errors.New("bad argument")

var causes = [...]error{
	CodeArgument: errArgument, CodeTimeout: context.DeadlineExceeded, CodeEnded: harborline.ErrEnded, CodeRefused: harborline.ErrRefused,
	CodeFull: harborline.ErrFull, CodeInUse: harborline.ErrInUse, CodeReplaced: harborline.ErrReplaced, CodeRemoved: harborline.ErrRemoved,
	CodeCallEnded: harborline.ErrCallEnded, CodeBacklog: harborline.ErrBacklog, CodeUnacknowledged: harborline.ErrUnacknowledged,
	CodeExpired: harborline.ErrExpired, CodeOutdated: harborline.ErrOutdated,
	CodeTooManyTracks: harborline.ErrTooManyTracks, CodeTrackClosed: harborline.ErrTrackClosed, CodeNoTrack: harborline.ErrNoTrack,
	CodeForbiddenTrack: harborline.ErrForbiddenTrack, CodeFileTooLarge: harborline.ErrFileTooLarge, CodeTooManyFiles: harborline.ErrTooManyFiles,
	CodeNoOffer: harborline.ErrNoOffer, CodeFileRefused: harborline.ErrFileRefused, CodeFileNotTaken: harborline.ErrFileNotTaken,
	CodeFileCancelled: harborline.ErrFileCancelled, CodeFilePartyLeft: harborline.ErrFilePartyLeft, CodeFileCorrupt: harborline.ErrFileCorrupt,
	CodeOlderParty: harborline.ErrOlderParty,
}

// CodeOf says which of the SDK's errors an exception is.
func CodeOf(err error) int32 {
	if err == nil {
		return CodeOK
	}
	// The later are the more telling: a report is unacknowledged because of a timeout.
	for code := int32(len(causes) - 1); code > CodeFailed; code-- {
		if errors.Is(err, causes[code]) {
			return code
		}
	}
	return CodeFailed
}
