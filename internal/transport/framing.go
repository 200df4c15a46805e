package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/bytepool"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

const (
	// A message is its protocol (1 byte), its length (4 bytes, big-endian) and its bytes.
	headerBytes = 5
	// flagHasSuccessor, in the length, says that a small message follows at once. The receiver handles both in one turn of its loop.
	flagHasSuccessor = 1 << 31
	// prefetchBytes is the content of a usual packet.
	prefetchBytes = 1500
)

type messageHeader [headerBytes]byte

func appendMessageHeader(buffer []byte, message outboundMessage, hasSuccessor bool) []byte {
	length := uint32(message.byteCount)
	if hasSuccessor {
		length |= flagHasSuccessor
	}
	return binary.BigEndian.AppendUint32(append(buffer, byte(message.protocol)), length)
}

func (h *messageHeader) hasSuccessor() bool {
	return binary.BigEndian.Uint32(h[1:])&flagHasSuccessor != 0
}

func (h *messageHeader) allocateMessage(class Class, limitBytes int) (inboundMessage, error) {
	length := binary.BigEndian.Uint32(h[1:]) &^ flagHasSuccessor
	if length > uint32(limitBytes) {
		return inboundMessage{}, fmt.Errorf("message length is %d, expected at most %d", length, limitBytes)
	}
	if Protocol(h[0]) == ProtocolHolder { // No other handler releases its messages.
		return inboundMessage{class, ProtocolHolder, bytepool.AllocateBytes(int(length))}, nil
	}
	return inboundMessage{class, Protocol(h[0]), bytepool.AllocateUncleared(int(length))}, nil
}

// messageAssembler cuts the pieces of one class's byte stream into messages.
type messageAssembler struct {
	class      Class
	limitBytes int

	header                    messageHeader
	message                   inboundMessage
	headerCount, contentCount int
}

// addBytes must not be called again after an error.
func (a *messageAssembler) addBytes(data []byte, deliver func(inboundMessage)) (err error) {
	for len(data) > 0 {
		if a.headerCount < headerBytes {
			count := copy(a.header[a.headerCount:], data)
			if a.headerCount, data = a.headerCount+count, data[count:]; a.headerCount < headerBytes {
				return nil
			}
			if a.message, err = a.header.allocateMessage(a.class, a.limitBytes); err != nil {
				return err
			}
		}
		count := copy(a.message.content[a.contentCount:], data)
		if a.contentCount, data = a.contentCount+count, data[count:]; a.contentCount == len(a.message.content) {
			deliver(a.message)
			a.message, a.headerCount, a.contentCount = inboundMessage{}, 0, 0
		}
	}
	// A reused message is in no cache. This load overlaps the decryption of the next packet.
	prefetch.LoadSpareCapacity(a.message.content[:a.contentCount], prefetchBytes)
	return nil
}
