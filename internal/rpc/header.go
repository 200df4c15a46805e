package rpc

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// header precedes the encoded request or response, and then the body. Its fields are encoded in this order.
type header struct {
	Kind        messageKind
	Incarnation uint64
	Class       transport.Class
	Sequence    uint64
	CallID      uint64
	Group       fleet.GroupID
	Method      string
	// Credential and Cost are encoded only in a call.
	Credential Credential
	Cost       uint32
	// Page is encoded only in a call and in a page of a reply.
	Page pageID
	// Served is encoded only in an announcement.
	Served map[fleet.GroupID]fleet.Fence
}

func (h *header) isAnnouncement() bool { return h.Kind == kindAnnounce || h.Kind == kindAnnounceOneWay }

func (h *header) hasPage() bool {
	return h.Kind == kindCall || h.Kind == kindPage || h.Kind == kindLastPage
}

func appendHeader(buffer []byte, head *header) []byte {
	buffer = wire.AppendVarints(append(buffer, wire.Version), uint64(head.Kind), head.Incarnation, uint64(head.Class), head.Sequence, head.CallID, uint64(head.Group))
	if buffer = wire.AppendBytes(buffer, head.Method); head.isAnnouncement() {
		buffer = wire.AppendEncoded(buffer, head.Served)
	} else if head.Kind == kindCall {
		buffer = wire.AppendVarints(wire.AppendBytes(buffer, head.Credential.TokenHash), head.Credential.RegistryVersion, uint64(head.Credential.Customer), uint64(head.Cost))
	}
	if head.hasPage() {
		buffer = wire.AppendVarints(buffer, head.Page.reply, head.Page.index)
	}
	return buffer
}

func decodeHeader(message []byte) (head header, rest []byte, err error) {
	reader := wire.NewReader(message)
	head = header{
		Kind: wire.ReadUnsigned[messageKind](&reader), Incarnation: wire.ReadUnsigned[uint64](&reader),
		Class: transport.Class(reader.ReadVarint(uint64(transport.ClassCount - 1))), Sequence: wire.ReadUnsigned[uint64](&reader),
		CallID: wire.ReadUnsigned[uint64](&reader), Group: wire.ReadUnsigned[fleet.GroupID](&reader), Method: string(reader.ReadBytes()),
	}
	if head.isAnnouncement() {
		var served map[fleet.GroupID]fleet.Fence
		reader.ReadEncoded(&served)
		head.Served = served
	} else if head.Kind == kindCall {
		head.Credential = Credential{TokenHash: string(reader.ReadBytes()), RegistryVersion: wire.ReadUnsigned[uint64](&reader)}
		head.Credential.Customer, head.Cost = wire.ReadUnsigned[fleet.CustomerID](&reader), wire.ReadUnsigned[uint32](&reader)
	}
	if head.hasPage() {
		head.Page = pageID{wire.ReadUnsigned[uint64](&reader), wire.ReadUnsigned[uint64](&reader)}
	}
	rest, err = reader.GetRemainder()
	return head, rest, err
}
