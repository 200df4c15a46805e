package protocol

import "cmp"

// Sequence orders the jobs and listings of one agent, whose receipts can reach the ground late and in any order.
type Sequence struct {
	// StateID is random, and changes if the agent loses its state. 0 means that the order is unknown.
	StateID uint64 `cbor:"1,keyasint"`
	// Run rises with each start of the agent, and Index counts the steps since the latest one.
	Run   uint64 `cbor:"2,keyasint"`
	Index uint64 `cbor:"3,keyasint"`
}

// Compare is like cmp.Compare, and returns 0 if the order is unknown.
func (s Sequence) Compare(other Sequence) int {
	if s.StateID == 0 || s.StateID != other.StateID {
		return 0
	}
	return cmp.Or(cmp.Compare(s.Run, other.Run), cmp.Compare(s.Index, other.Index))
}
