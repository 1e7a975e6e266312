package roster

import "github.com/harborline/harborline/internal/protocol/meet"

// A backend tells one join from another by the party, its stay's number and its returns. The party chooses that number,
// so the last places are remembered by it, whatever the device or the token, and one that is used again counts as a return.

// numbersInGeneration makes that at least 1.5 million places, in about 35 MB.
const numbersInGeneration = 250_000

func numberKey(call, party string, number uint64) uint64 {
	return keyOf(call, Stay{meet.HolderOf(party, nil), number})
}

// NextReturns is the fewest Returns with which a Join has an event of its own.
func (s *State) NextReturns(j *Join) int {
	if last, used := s.numbers.find(numberKey(j.Call, j.Badge.Party, j.Number)); used {
		return max(j.Returns, last.Returns+1)
	}
	return j.Returns
}

func (s *State) noteNumber(call string, m *Member) {
	s.numbers.put(numberKey(call, m.Party, m.Number), End{Returns: m.Returns}, numbersInGeneration)
}
