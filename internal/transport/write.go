package transport

import (
	"bufio"
	"math"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

// maxInlineBytes is the largest batch that the loop encrypts and writes itself, in about 0.2 ms.
const maxInlineBytes = socketWriteBytes

// tcpQuantumBytes is each protocol's share of a batch.
const tcpQuantumBytes = 1 << 20

var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordBytes) }}

// scheduleWrite runs with n.mutex held. The write follows the loop's current turn, so that it takes all messages of that turn.
func (c *connection) scheduleWrite() {
	if c.isWriting {
		return
	}
	if c.isWriting = true; c.usesUDP {
		postedAt := rawio.ReadTime()
		c.network.config.Loop.Post(func() { c.udp.startWrite(postedAt) })
	} else {
		c.network.config.Loop.Post(c.writeBatchInline)
	}
}

// writeBatchInline runs on the loop and never blocks. It leaves a large batch, or a full socket, to the connection's goroutine.
func (c *connection) writeBatchInline() {
	isFinished := c.takeBatch(maxInlineBytes)
	if len(c.batch) > 0 {
		isFinished = c.writeBatch(c.socket.WriteAvailable) && c.takeBatch(0)
	}
	if !isFinished {
		sendSignal(c.sendReady)
	}
}

func (c *connection) writeMessages() {
	for {
		select {
		case <-c.sendReady:
		case <-c.ctx.Done():
			return
		}
		for isFinished := false; !isFinished; isFinished = c.takeBatch(math.MaxInt) {
			if !c.writeBatch(c.socket.Stream.Write) {
				return
			}
		}
	}
}

// takeBatch moves one round of the channel's queue to c.batch, unless the queue exceeds limitBytes.
// If there is nothing to write, it ends the caller's right to write, and returns true.
func (c *connection) takeBatch(limitBytes int) (isFinished bool) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	channel := &c.state.channels[c.class]
	c.isWriting = channel.connection == c && (channel.queue.byteCount > 0 || len(c.rekeyMessages) > 0)
	if c.isWriting && channel.queue.byteCount <= limitBytes {
		c.batch, c.rekeyMessages = channel.queue.takeRound(append(c.batch, c.rekeyMessages...), tcpQuantumBytes), nil
	}
	return !c.isWriting
}

// writeBatch empties c.batch, and reports whether write took all output. It closes the connection after an error.
func (c *connection) writeBatch(write func([]byte) (int, error)) (isComplete bool) {
	err := c.encryptBatch(write)
	if err == nil {
		isComplete, err = c.socket.flushOutput(write)
	}
	if err != nil {
		c.network.droppedMessageCount.Add(uint64(len(c.batch)))
		c.close()
	}
	clear(c.batch)
	c.batch = c.batch[:0]
	return isComplete
}

// encryptBatch joins small messages into full TLS records, and flushes after each socketWriteBytes.
func (c *connection) encryptBatch(write func([]byte) (int, error)) error {
	writer := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(writer)
	writer.Reset(c.writeSession.stream)
	unflushedBytes := 0
	for index, message := range c.batch {
		hasSuccessor := index < len(c.batch)-1 && c.batch[index+1].byteCount <= tlsRecordBytes
		// A bufio.Writer keeps its first error for Flush.
		header := appendMessageHeader(writer.AvailableBuffer(), message, hasSuccessor)
		for _, part := range append(append(make([][]byte, 0, 4), header), message.parts...) {
			for chunk := range slices.Chunk(part, socketWriteBytes) {
				if unflushedBytes >= socketWriteBytes {
					if _, err := c.socket.flushOutput(write); err != nil {
						return err
					}
					unflushedBytes = 0
				}
				_, _ = writer.Write(chunk)
				unflushedBytes += len(chunk)
			}
		}
		if message.protocol == protocolRekey && message.byteCount == 0 {
			if err := writer.Flush(); err != nil {
				return err
			}
			c.writeSession = c.writeSession.successor.Load()
			writer.Reset(c.writeSession.stream)
		}
	}
	return writer.Flush()
}
