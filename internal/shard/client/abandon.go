package client

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// Abandon implements Attachment.
func (h *Handle) Abandon() {
	h.host.config.Loop.Post(func() {
		h.readInput()
		command := custody.Command{Stream: h.info.ID, Operation: &custody.Abandon{RequestID: h.id, WriterEnd: new(max(h.writes.end, h.info.SavedBytes))}}
		options := buildOptions(h.info.Spec.Customer)
		options.IsLongPoll = true
		CallForStream(h.host, h.info.ID, protocol.MethodAbandon, command, options, func(protocol.StreamReply, error) {})
	})
}

// Resume implements Attachment.
func (h *Handle) Resume() {
	h.host.config.Loop.Post(func() {
		callLeader(h, protocol.MethodCommand, custody.Command{Stream: h.info.ID, Operation: &custody.Resume{}}, func() {})
	})
}
