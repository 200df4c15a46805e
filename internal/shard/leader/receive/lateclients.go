package receive

import (
	"maps"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A stored download crosses the network between gateways up to three times, and a direct one never. So once that network is
// congested, storing makes more clients late, and sustains itself. A pause lets them catch up instead. It applies to all long
// streams of a customer, because the radio would otherwise only move on to its next one. See journal/direct-downlink.md.

// LateClientTimeout ends a pause this long after the last storing under congestion, so that a stalled client cannot stop its customer's other streams.
const LateClientTimeout = 3 * time.Second

// lateClients tracks the streams of a queue whose connected client reads stored bytes while storing is expensive.
type lateClients struct {
	*Receiver
	// streams has the time at which each one's pause ends.
	streams map[uint64]time.Duration
}

// updateCustomers returns the customers that have such a stream.
func (l *lateClients) updateCustomers() map[fleet.CustomerID]bool {
	now := l.Loop.Now()
	if len(l.buffers) > 0 && (l.IsCongested() || l.Shard.IsThrottled(false)) {
		for number := range l.buffers {
			l.streams[number] = now + LateClientTimeout
		}
	}
	maps.DeleteFunc(l.streams, func(number uint64, expiry time.Duration) bool { return now >= expiry || !l.isLate(number) })
	customers := map[fleet.CustomerID]bool{}
	for number := range l.streams {
		customers[l.Queue.GetStream(number).Spec.Customer] = true
	}
	return customers
}

func (l *lateClients) isLate(number uint64) bool {
	stream := l.Queue.GetStream(number)
	if stream == nil || !stream.IsEstablished || stream.IsDetached || !stream.In.IsReceiving() || !hasBacklog(stream) {
		return false
	}
	storedEnd := stream.In.Saved
	if buffer := l.buffers[number]; buffer != nil && buffer.storedCount > 0 {
		storedEnd = buffer.chunks[buffer.storedCount-1].getEnd()
	}
	return storedEnd > stream.In.Delivered+minPausedBacklogBytes
}
