package wire

// LongestTrain is the most packets that one Sound can ask for.
const LongestTrain = 24

type (
	// Sound asks a mirror for an Echo, to test whether a long link has room: see package sounding.
	Sound struct {
		Cookie Cookie
		// Train asks for that many large Echoes as well, all at once. It needs a good Cookie.
		Train uint8
	}
	// Echo answers it. Its Cookie tells the mirror's time.
	Echo struct {
		Cookie Cookie
		// Place counts from 1 in a train. The plain answer has 0.
		Place uint8
	}
)

// Type implements Message.
func (Sound) Type() Type { return TypeSound }
func (Echo) Type() Type  { return TypeEcho }

func (m Sound) appendTo(b []byte) []byte { return append(m.Cookie.appendTo(b), m.Train) }
func (m Echo) appendTo(b []byte) []byte  { return append(m.Cookie.appendTo(b), m.Place) }

// TrainSize is the length of the packet at a place in a train, from 1. The lengths vary from 900 bytes up,
// or a train could fall into step with a full queue and take each place in it as it came free.
func TrainSize(place int) int { return MaxDatagram - (place-1)*137%333 }

// InTrain pads a packet to its length at a place in a train.
func InTrain(packet []byte, place int) []byte { return pad(packet, TrainSize(place)-len(packet)) }
