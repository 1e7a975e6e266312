package event

// Tracks is how many tracks of each Kind a stay can have. Number 0 is its microphone, or its camera.
const Tracks = 4

// A Stream is one track of one Kind, as an index. Each has its own frame numbers.
type Stream uint8

const (
	// Microphone and Camera are the tracks numbered 0. Each has the value of its Kind.
	Microphone, Camera = Stream(Audio), Stream(Video)
	// Streams is how many a stay can have.
	Streams = Stream(Kinds) * Tracks
)

// StreamOf returns the stream of a track, whose number is under Tracks.
func StreamOf(kind Kind, track int) Stream { return Stream(track)*Stream(Kinds) + Stream(kind) }

// Kind returns whether the stream is sound or picture.
func (s Stream) Kind() Kind { return Kind(s) % Kinds }

// Track returns the stream's number among those of its Kind.
func (s Stream) Track() int { return int(s / Stream(Kinds)) }
