package transport

import (
	"cmp"
	"slices"
	"sync"
)

// maxInboxBytes stops a connection's input until the loop catches up.
const maxInboxBytes = 1 << 20

type inboundMessage struct {
	class    Class
	protocol Protocol
	content  []byte
}

// inbox passes a connection's messages to the loop. It is safe for concurrent use.
type inbox struct {
	mutex            sync.Mutex
	messages         []inboundMessage
	byteCount        int
	isDeliveryPosted bool
	spare            []inboundMessage // Used on the loop only.
}

func (i *inbox) addMessage(message inboundMessage) (isFull bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.messages = append(i.messages, message)
	i.byteCount += len(message.content) + messageOverheadBytes
	return i.byteCount >= maxInboxBytes
}

// claimDelivery reports whether the caller must post deliverInbox.
func (i *inbox) claimDelivery() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	mustPost := !i.isDeliveryPosted && len(i.messages) > 0
	i.isDeliveryPosted = i.isDeliveryPosted || mustPost
	return mustPost
}

func (i *inbox) takeMessages() (messages []inboundMessage, wasFull bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	messages, wasFull = i.messages, i.byteCount >= maxInboxBytes
	i.messages, i.byteCount, i.isDeliveryPosted = i.spare, 0, false
	return messages, wasFull
}

// deliverInbox runs on the loop.
func (c *connection) deliverInbox() {
	batch, wasFull := c.inbox.takeMessages()
	if wasFull && c.usesUDP {
		c.udp.resumeInput()
	} else if wasFull {
		sendSignal(c.inboxDrained)
	}
	slices.SortStableFunc(batch, func(a, b inboundMessage) int { return cmp.Compare(a.class, b.class) })
	for _, message := range batch {
		if channel := &c.state.channels[message.class]; c.generation < channel.deliveredGeneration || c.isDisconnectReported {
			// A newer connection has delivered, or the end of this one is reported, so this message would be out of order.
			c.network.droppedMessageCount.Add(1)
		} else {
			channel.deliveredGeneration = c.generation
			c.network.dispatchMessage(c.peer, message.protocol, message.content)
		}
	}
	clear(batch)
	c.inbox.spare = batch[:0]
}
