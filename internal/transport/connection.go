package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"passvpn/internal/pki"
)

const (
	// A message is its protocol (1 byte), its length (4 bytes, big-endian) and its bytes.
	headerBytes    = 5
	tlsRecordBytes = 16 << 10
	// maxInboxBytes stops a connection's reader until the loop catches up.
	maxInboxBytes = 1 << 20
)

type inboundMessage struct {
	protocol Protocol
	content  []byte
}

// connection has one goroutine that reads and one that writes.
type connection struct {
	network  *TLS
	socket   batchingSocket
	stream   *tls.Conn
	ctx      context.Context
	close    func()
	isDialed bool

	// These fields are constant once the connection is attached.
	peer        Peer
	credential  pki.Credential
	class       Class
	incarnation incarnation
	channel     *channel
	generation  uint64

	sendReady, inboxDrained chan struct{}

	inboxMutex sync.Mutex
	inbox      []inboundMessage
	inboxBytes int
	spareInbox []inboundMessage // Used on the loop only.
}

func newConnection(network *TLS, isDialed bool) *connection {
	ctx, cancel := context.WithCancel(network.ctx)
	return &connection{
		network: network, ctx: ctx, close: cancel, isDialed: isDialed,
		sendReady: make(chan struct{}, 1), inboxDrained: make(chan struct{}, 1),
	}
}

func (c *connection) writeMessages() {
	defer c.close()
	writer := bufio.NewWriterSize(c.stream, tlsRecordBytes)
	var batch []outboundMessage
	for {
		select {
		case <-c.sendReady:
		case <-c.ctx.Done():
			return
		}
		c.network.mutex.Lock()
		if c.channel.connection == c {
			batch, c.channel.queue, c.channel.queuedBytes = c.channel.queue, batch, 0
		}
		c.network.mutex.Unlock()
		if err := c.writeBatch(writer, batch); err != nil {
			c.network.droppedMessageCount.Add(uint64(len(batch)))
			return
		}
		clear(batch)
		batch = batch[:0]
	}
}

// writeBatch joins small messages into full TLS records.
func (c *connection) writeBatch(writer *bufio.Writer, batch []outboundMessage) error {
	c.socket.startBatch()
	for _, message := range batch {
		// A bufio.Writer keeps its first error for Flush.
		header := append(writer.AvailableBuffer(), byte(message.protocol))
		_, _ = writer.Write(binary.BigEndian.AppendUint32(header, uint32(message.byteCount)))
		for _, part := range message.parts {
			_, _ = writer.Write(part)
		}
	}
	return errors.Join(writer.Flush(), c.socket.finishBatch())
}

func (c *connection) readMessages() error {
	var header [headerBytes]byte
	deliverInbox := c.deliverInbox
	for {
		if _, err := io.ReadFull(c.stream, header[:]); err != nil {
			return err
		}
		length := binary.BigEndian.Uint32(header[1:])
		if length > MaxMessageBytes {
			c.network.rejectedConnectionCount.Add(1)
			return fmt.Errorf("message length is %d, expected at most %d", length, MaxMessageBytes)
		}
		content := make([]byte, length)
		if _, err := io.ReadFull(c.stream, content); err != nil {
			return err
		}
		c.inboxMutex.Lock()
		c.inbox = append(c.inbox, inboundMessage{Protocol(header[0]), content})
		c.inboxBytes += len(content) + messageOverheadBytes
		isFirst, isFull := len(c.inbox) == 1, c.inboxBytes >= maxInboxBytes
		c.inboxMutex.Unlock()
		if isFirst {
			c.network.config.Loop.Post(deliverInbox)
		}
		if isFull {
			select {
			case <-c.inboxDrained:
			case <-c.ctx.Done():
				return net.ErrClosed
			}
		}
	}
}

// deliverInbox runs on the loop.
func (c *connection) deliverInbox() {
	c.inboxMutex.Lock()
	batch, wasFull := c.inbox, c.inboxBytes >= maxInboxBytes
	c.inbox, c.inboxBytes = c.spareInbox, 0
	c.inboxMutex.Unlock()
	if wasFull {
		sendSignal(c.inboxDrained)
	}
	if c.generation < c.channel.deliveredGeneration {
		// A newer connection has delivered, so these messages would be out of order.
		c.network.droppedMessageCount.Add(uint64(len(batch)))
	} else {
		c.channel.deliveredGeneration = c.generation
		for _, message := range batch {
			c.network.dispatchMessage(c.peer, message.protocol, message.content)
		}
	}
	clear(batch)
	c.spareInbox = batch[:0]
}
