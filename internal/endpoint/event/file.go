package event

// A File is the Name, the media Type, which may be empty, and the Size in bytes of one.
type File struct {
	Name, Type string
	Size       int64
}

type (
	// FileOffer says that a party would send a file. Nothing of it comes until its ID is accepted.
	FileOffer struct {
		ID   int
		From string
		File
	}
	// FileWithdrawn says that an offer can no longer be accepted. Why is "cancelled", "not_taken" or "left".
	FileWithdrawn struct {
		ID        int
		From, Why string
	}
)

func (FileOffer) event()     {}
func (FileWithdrawn) event() {}
