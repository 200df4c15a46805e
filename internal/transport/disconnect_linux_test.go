package transport

import "testing"

// The reader of one class can still hold messages when the EOF of another class is reported.
func TestNoMessageOfAConnectionFollowsItsDisconnect(t *testing.T) {
	a, b := startPair(t, PathTCP)
	a.dialNode(b)
	requireDelivery(t, a, b, ClassBulk, 1)
	a.mutex.Lock()
	bulk := a.ensurePeer("b").channels[ClassBulk].connection
	urgent := a.ensurePeer("b").channels[ClassUrgent].connection
	a.mutex.Unlock()
	a.detachConnection(urgent, nil)
	receiveValue(t, a.disconnects)
	bulk.inbox.mutex.Lock()
	bulk.inbox.messages = []inboundMessage{{class: ClassBulk, protocol: ProtocolRPC, content: []byte("stale")}}
	bulk.inbox.mutex.Unlock()
	messageCounts := make(chan int, 1)
	a.config.Loop.Post(func() {
		bulk.deliverInbox()
		messageCounts <- len(a.messages)
	})
	if count := receiveValue(t, messageCounts); count != 0 {
		t.Errorf("%d messages followed the disconnect, expected 0", count)
	}
}
