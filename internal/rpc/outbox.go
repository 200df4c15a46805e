package rpc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A transport message is a sequence of messages, each after its length as a varint. The urgent ones of one turn share one.

// maxCallBytes leaves room for the other messages of an outbox.
const maxCallBytes = transport.MaxMessageBytes - 2*maxUrgentBodyBytes

// Compact is implemented by the pointer to a frequent request or response, which is then not encoded as CBOR.
type Compact interface {
	AppendFields(buffer []byte) []byte
	ReadFields(reader *wire.Reader)
}

// appendValue gives a Compact value a length, so that a reader can skip the fields of a later release.
func appendValue(buffer []byte, value any) []byte {
	compact, isCompact := value.(Compact)
	if !isCompact {
		return wire.AppendEncoded(buffer, value)
	}
	start := len(buffer)
	buffer = compact.AppendFields(buffer)
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(buffer, start, wire.AppendVarints(length[:0], uint64(len(buffer)-start))...)
}

func decodeValue(encoded []byte, value any) (body []byte, err error) {
	compact, isCompact := value.(Compact)
	if !isCompact {
		return wire.Decode(encoded, value)
	}
	reader := wire.NewUnversionedReader(encoded)
	fields := wire.NewUnversionedReader(reader.ReadBytes())
	compact.ReadFields(&fields)
	reader.RejectIf(fields.HasFailed())
	return reader.GetRemainder()
}

func (r *Router) sendMessage(to string, head header, content messageContent) {
	remote := r.getPeer(to)
	if !head.isAnnouncement() && head.Kind != kindProbe {
		head.Class = content.selectClass()
		remote.idleTicks[head.Class] = 0
	}
	head.Incarnation, head.Sequence = r.incarnation, remote.sent[head.Class]+1
	r.scratch = appendHeader(r.scratch[:0], &head)
	headerBytes := len(r.scratch)
	if content.value != nil {
		r.scratch = appendValue(r.scratch, content.value)
	}
	length := uint64(len(r.scratch) + content.countBodyBytes())
	switch {
	case head.Kind == kindReply && length > pageBytes:
		r.startPagedReply(callKey{to, head.CallID}, r.scratch[headerBytes:], content)
		return
	case head.Kind == kindCall && length > maxCallBytes:
		err := fmt.Errorf("%w: %s has %d bytes, expected at most %d", ErrTooLarge, head.Method, length, maxCallBytes)
		r.config.Loop.Post(func() { r.finishCall(head.CallID, messageContent{}, err) })
		return
	}
	remote.sent[head.Class]++
	if head.Class != transport.ClassUrgent {
		prefix := append(wire.AppendVarints(nil, length), r.scratch...)
		r.config.Network.Send(to, transport.ProtocolRPC, head.Class, append([][]byte{prefix, content.body}, content.optionalParts...)...)
		return
	}
	if len(remote.outbox) == 0 {
		r.dirtyPeers = append(r.dirtyPeers, remote)
	}
	remote.outbox = append(append(wire.AppendVarints(remote.outbox, length), r.scratch...), content.body...)
	for _, part := range content.optionalParts {
		remote.outbox = append(remote.outbox, part...)
	}
	if len(remote.outbox) >= maxUrgentBodyBytes {
		r.flushOutbox(remote)
	}
	if !r.flushTimer.IsArmed() {
		r.flushTimer.Reset(0)
	}
}

func (r *Router) flushOutbox(remote *peer) {
	if len(remote.outbox) > 0 {
		r.config.Network.Send(remote.name, transport.ProtocolRPC, transport.ClassUrgent, bytes.Clone(remote.outbox))
		remote.outbox = remote.outbox[:0]
	}
}

func (r *Router) flushOutboxes() {
	for _, remote := range r.dirtyPeers {
		r.flushOutbox(remote)
	}
	r.dirtyPeers = r.dirtyPeers[:0]
}

func (r *Router) receiveMessages(from transport.Peer, messages []byte) {
	for reader := wire.NewUnversionedReader(messages); reader.CountUnreadBytes() > 0; {
		r.receiveMessage(from, reader.ReadBytes())
	}
}
