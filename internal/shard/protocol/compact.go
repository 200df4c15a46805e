package protocol

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file implements rpc.Compact for the messages that every write causes.

func readNumber(reader *wire.Reader) uint64 { return wire.ReadUnsigned[uint64](reader) }

func (k *AttachmentKey) appendFields(buffer []byte) []byte {
	return wire.AppendVarints(buffer, uint64(k.Stream.Spacecraft), k.Stream.Number, k.OwnerEpoch, k.Credit, k.HandleID)
}

func readAttachmentKey(reader *wire.Reader) AttachmentKey {
	stream := fleet.StreamID{Spacecraft: wire.ReadUnsigned[fleet.SpacecraftID](reader), Number: readNumber(reader)}
	return AttachmentKey{stream, readNumber(reader), readNumber(reader), readNumber(reader)}
}

func (v *StatusVersion) appendFields(buffer []byte) []byte {
	return wire.AppendVarints(buffer, v.Fence.Epoch, v.Fence.Term, v.Counter)
}

func readStatusVersion(reader *wire.Reader) StatusVersion {
	return StatusVersion{Fence: fleet.Fence{Epoch: readNumber(reader), Term: readNumber(reader)}, Counter: readNumber(reader)}
}

func (b *AppendBatch) AppendFields(buffer []byte) []byte {
	buffer = wire.AppendVarints(buffer, wire.PackFlags(&b.IsShared, &b.IsOnTick), uint64(len(b.Appends)))
	for index := range b.Appends {
		request := &b.Appends[index]
		buffer = request.Append.AppendFields(wire.AppendVarints(request.Attachment.appendFields(buffer), uint64(request.ByteCount)))
	}
	for index := range b.Appends { // The credentials come last, where release 0.4 skips them.
		if credential := &b.Appends[index].Credential; credential.TokenHash != "" {
			buffer = wire.AppendBytes(wire.AppendVarints(buffer, uint64(index), credential.RegistryVersion, uint64(credential.Customer)), credential.TokenHash)
		}
	}
	return buffer
}

func (b *AppendBatch) ReadFields(reader *wire.Reader) {
	reader.ReadFlags(&b.IsShared, &b.IsOnTick)
	b.Appends = make([]AppendRequest, reader.ReadVarint(MaxBatchLength))
	for index := range b.Appends {
		request := &b.Appends[index]
		request.Attachment, request.ByteCount = readAttachmentKey(reader), wire.ReadUnsigned[uint32](reader)
		request.Append.ReadFields(reader)
	}
	for len(b.Appends) > 0 && reader.CountUnreadBytes() > 0 {
		credential := &b.Appends[reader.ReadVarint(uint64(len(b.Appends)-1))].Credential
		*credential = rpc.Credential{RegistryVersion: readNumber(reader), Customer: wire.ReadUnsigned[fleet.CustomerID](reader), TokenHash: string(reader.ReadBytes())}
	}
}

func (r *AppendReplies) AppendFields(buffer []byte) []byte {
	buffer = wire.AppendVarints(buffer, uint64(len(*r)))
	for _, reply := range *r {
		buffer = wire.AppendBytes(buffer, reply)
	}
	return buffer
}

func (r *AppendReplies) ReadFields(reader *wire.Reader) {
	*r = make(AppendReplies, reader.ReadVarint(MaxBatchLength))
	for index := range *r {
		(*r)[index] = reader.ReadBytes()
	}
}

// DecodeReply returns the failure of ReplyNotFound if the element at index is missing or malformed.
func (r AppendReplies) DecodeReply(index int) (reply AppendReply) {
	if index < len(r) {
		reader := wire.NewUnversionedReader(r[index])
		if reply.ReadFields(&reader); !reader.HasFailed() {
			return reply
		}
	}
	return AppendReply{Failure: ReplyNotFound.Failure}
}

func (r *AppendReply) AppendFields(buffer []byte) []byte {
	return appendStatus(r.Version.appendFields(wire.AppendVarints(buffer, uint64(r.Failure))), &r.Status)
}

func (r *AppendReply) ReadFields(reader *wire.Reader) {
	*r = AppendReply{wire.ReadUnsigned[Failure](reader), readStatusVersion(reader), readStatus(reader)}
}

func (r *WatchRequest) AppendFields(buffer []byte) []byte {
	return wire.AppendVarints(r.Known.appendFields(r.Attachment.appendFields(buffer)), r.BlockedEnd)
}

func (r *WatchRequest) ReadFields(reader *wire.Reader) {
	r.Attachment, r.Known = readAttachmentKey(reader), readStatusVersion(reader)
	r.BlockedEnd = readNumber(reader)
}

func listStatusFlags(s *shard.Status) [12]*bool {
	return [...]*bool{&s.IsFINSaved, &s.IsWriteCut, &s.IsUnconfirmed, &s.IsReadableFinal, &s.HasMore, &s.IsReadCut, &s.IsConnectOverdue, &s.IsUnattended, &s.IsAnnouncedFinal, &s.IsWriteRefused, &s.IsReadPostponed, &s.MayTrickle}
}

func appendStatus(buffer []byte, s *shard.Status) []byte {
	flags := listStatusFlags(s)
	buffer = wire.AppendVarints(buffer, s.Saved, s.Credit, s.Readable, uint64(s.ReadEnd), s.ReadLimit, s.Delivered, s.Announced, wire.PackFlags(flags[:]...))
	marks := s.ReadDeadlines[:]
	for len(marks) > 0 && marks[len(marks)-1] == (custody.DeadlineMark{}) {
		marks = marks[:len(marks)-1]
	}
	buffer = wire.AppendVarints(buffer, uint64(s.OverdueAt), uint64(len(marks)))
	for _, mark := range marks {
		buffer = wire.AppendVarints(buffer, mark.End, uint64(mark.Deadline))
	}
	return appendOptional(buffer, s.Refusal)
}

func readStatus(reader *wire.Reader) shard.Status {
	status := shard.Status{
		Saved: readNumber(reader), Credit: readNumber(reader), Readable: readNumber(reader), ReadEnd: wire.ReadUnsigned[custody.End](reader),
		ReadLimit: readNumber(reader), Delivered: readNumber(reader), Announced: readNumber(reader),
	}
	flags := listStatusFlags(&status)
	reader.ReadFlags(flags[:]...)
	status.OverdueAt = fleet.Time(readNumber(reader))
	for index := range reader.ReadVarint(uint64(len(status.ReadDeadlines))) {
		status.ReadDeadlines[index] = custody.DeadlineMark{End: readNumber(reader), Deadline: fleet.Time(readNumber(reader))}
	}
	status.Refusal = readOptional[shard.RefusalError](reader)
	return status
}

func appendOptional[T any](buffer []byte, value *T) []byte {
	if value == nil {
		return append(buffer, 0)
	}
	return wire.AppendEncoded(append(buffer, 1), value)
}

func readOptional[T any](reader *wire.Reader) (value *T) {
	if reader.ReadVarint(1) == 1 {
		value = new(T)
		reader.ReadEncoded(value)
	}
	return value
}

func (r *StreamReply) AppendFields(buffer []byte) []byte {
	buffer = appendOptional(appendOptional(r.Version.appendFields(wire.AppendVarints(buffer, uint64(r.Failure))), r.Refusal), r.Info)
	if buffer = appendOptional(buffer, r.KeyLoss); r.Status == nil {
		return append(buffer, 0)
	}
	return appendStatus(append(buffer, 1), r.Status)
}

func (r *StreamReply) ReadFields(reader *wire.Reader) {
	r.Failure, r.Version = wire.ReadUnsigned[Failure](reader), readStatusVersion(reader)
	r.Refusal, r.Info, r.KeyLoss = readOptional[shard.RefusalError](reader), readOptional[custody.StreamInfo](reader), readOptional[shard.KeyLossError](reader)
	if reader.ReadVarint(1) == 1 {
		r.Status = new(readStatus(reader))
	}
}
