package peerprotocol

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// An envelope and its Raft messages are varints in the order of their fields. The rarer messages are CBOR.

// envelopeVersion is an envelope's first byte. The transport refuses a gateway of a release with another.
const envelopeVersion = 4

// The flags that start each message.
const (
	flagRaft = 1 << iota
	flagRejected
	flagIsolated
	flagRefusesLeadership
	flagRequired
	flagBlocked
	flagComplete
	maxFlags = 1<<iota - 1
)

// typicalFieldsBytes is about the size of the varints of an envelope, or of a message.
const typicalFieldsBytes = 40

// EncodeEnvelope returns the encoding of sent, without the bodies that follow it.
func EncodeEnvelope(sent *Envelope) []byte {
	sizeBytes := typicalFieldsBytes
	for _, next := range sent.Messages {
		if sizeBytes += typicalFieldsBytes; next.Raft != nil {
			for _, entry := range next.Raft.Entries {
				sizeBytes += typicalFieldsBytes/2 + len(entry.Data)
			}
		}
	}
	buffer := append(make([]byte, 0, sizeBytes), envelopeVersion)
	buffer = wire.AppendVarints(buffer, sent.Incarnation, sent.SentBytes, sent.AckedBytes, sent.AckedIncarnation)
	buffer = wire.AppendVarints(buffer, sent.Disk.FreeBytes, wire.PackFlags(&sent.Disk.IsStalled), uint64(len(sent.Messages)))
	for _, next := range sent.Messages {
		buffer = appendMessage(buffer, next)
	}
	return buffer
}

func appendMessage(buffer []byte, sent *Message) []byte {
	raft, flags := sent.Raft, uint64(flagRaft)
	if raft == nil {
		return wire.AppendEncoded(append(buffer, 0), sent)
	}
	if raft.IsRejected {
		flags |= flagRejected
	}
	if raft.IsIsolated {
		flags |= flagIsolated
	}
	if raft.RefusesLeadership {
		flags |= flagRefusesLeadership
	}
	if raft.IsRequired {
		flags |= flagRequired
	}
	if raft.IsBlocked {
		flags |= flagBlocked
	}
	if raft.IsComplete {
		flags |= flagComplete
	}
	buffer = wire.AppendVarints(buffer, flags, uint64(sent.Group), uint64(raft.Type), raft.Term, raft.LogTerm, raft.Index, raft.Commit, raft.RejectHint)
	buffer = wire.AppendVarints(wire.AppendBytes(buffer, raft.Context), uint64(len(raft.Entries)))
	for _, entry := range raft.Entries {
		buffer = wire.AppendBytes(wire.AppendVarints(buffer, entry.Position.Term, entry.Position.Index, uint64(entry.Type)), entry.Data)
	}
	return appendNumbers(appendNumbers(buffer, raft.OmittedChecksums), sent.BodyLengths)
}

func appendNumbers(buffer []byte, numbers []uint32) []byte {
	buffer = wire.AppendVarints(buffer, uint64(len(numbers)))
	for _, number := range numbers {
		buffer = wire.AppendVarints(buffer, uint64(number))
	}
	return buffer
}

func readNumbers(reader *wire.Reader) (numbers []uint32) {
	for count := reader.ReadCount(); count > 0 && !reader.HasFailed(); count-- {
		numbers = append(numbers, wire.ReadUnsigned[uint32](reader))
	}
	return numbers
}

// readMessage copies all bytes, because a retained entry must not keep the envelope's bodies in memory.
func readMessage(reader *wire.Reader) *Message {
	flags := reader.ReadVarint(maxFlags)
	if flags&flagRaft == 0 {
		received := &Message{}
		reader.ReadEncoded(received)
		return received
	}
	readNumber := func() uint64 { return wire.ReadUnsigned[uint64](reader) }
	group := wire.ReadUnsigned[fleet.GroupID](reader)
	received := NewRaftMessage(RaftMessage{
		Type: raftpb.MessageType(reader.ReadVarint(math.MaxInt32)),
		Term: readNumber(), LogTerm: readNumber(), Index: readNumber(), Commit: readNumber(), RejectHint: readNumber(),
		Context: bytes.Clone(reader.ReadBytes()), IsRejected: flags&flagRejected != 0, IsIsolated: flags&flagIsolated != 0,
		RefusesLeadership: flags&flagRefusesLeadership != 0, IsRequired: flags&flagRequired != 0, IsBlocked: flags&flagBlocked != 0, IsComplete: flags&flagComplete != 0,
	})
	received.Group = group
	for count := reader.ReadCount(); count > 0 && !reader.HasFailed(); count-- {
		received.Raft.Entries = append(received.Raft.Entries, raftlog.Entry{
			Position: raftlog.Position{Term: readNumber(), Index: readNumber()},
			Type:     raftpb.EntryType(reader.ReadVarint(math.MaxInt32)), Data: bytes.Clone(reader.ReadBytes()),
		})
	}
	received.Raft.OmittedChecksums, received.BodyLengths = readNumbers(reader), readNumbers(reader)
	return received
}

// HasBodies reports whether bodies has those of the entries, and is empty for the omitted ones, which must be committed.
func (m *RaftMessage) HasBodies(bodies [][]byte) bool {
	omittedCount := len(m.OmittedChecksums)
	return len(bodies) == len(m.Entries) && omittedCount <= len(bodies) && (omittedCount == 0 || m.Entries[omittedCount-1].Position.Index <= m.Commit) &&
		!slices.ContainsFunc(bodies[:omittedCount], func(body []byte) bool { return len(body) > 0 }) &&
		slices.EqualFunc(m.Entries[omittedCount:], bodies[omittedCount:], func(entry raftlog.Entry, body []byte) bool { return entry.CountBodyBytes() == len(body) })
}

// DecodeEnvelope returns false if data is malformed. The bodies of the result alias data.
func DecodeEnvelope(data []byte) (*Envelope, bool) {
	if len(data) == 0 || data[0] != envelopeVersion {
		return nil, false
	}
	reader := wire.NewUnversionedReader(data[1:])
	readNumber := func() uint64 { return wire.ReadUnsigned[uint64](&reader) }
	received := &Envelope{Incarnation: readNumber(), SentBytes: readNumber(), AckedBytes: readNumber(), AckedIncarnation: readNumber()}
	received.Disk = DiskReport{FreeBytes: readNumber(), IsStalled: reader.ReadVarint(1) == 1}
	for count := reader.ReadCount(); count > 0 && !reader.HasFailed(); count-- {
		received.Messages = append(received.Messages, readMessage(&reader))
	}
	rest, err := reader.GetRemainder()
	for _, next := range received.Messages {
		for _, length := range next.BodyLengths {
			if uint64(length) > uint64(len(rest)) {
				return nil, false
			}
			next.Bodies, rest = append(next.Bodies, rest[:length:length]), rest[length:]
		}
		if next.Raft != nil && !next.Raft.HasBodies(next.Bodies) {
			return nil, false
		}
	}
	return received, err == nil
}
