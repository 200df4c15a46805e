package custody

// HoldBackBytes is how much of a paused upload a spacecraft holds back, to trickle it to the server.
const HoldBackBytes = 512

// GetHoldBackBytes returns how many received bytes of a stream this side's edge may hold until more arrive.
func (m *Machine) GetHoldBackBytes() uint64 {
	if m.isOnBoard {
		return HoldBackBytes
	}
	return 0
}
