package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
)

// This file has the streams whose bytes are in their customer's blob store, so that one copy serves any number of them.

// MayFill reports whether a Fill would save anything.
func (m *Machine) MayFill(stream *custody.Stream) bool {
	return stream.Out.Saved == 0 && stream.Out.End == custody.EndNone && !m.IsWriteCut(stream)
}

func (t *transaction) fillStream(stream *custody.Stream, command *custody.Fill) {
	if !t.MayFill(stream) {
		return
	}
	if command.Refusal != nil {
		t.addEvent(*command.Refusal)
		t.cutStream(stream, custody.StateFailed, custody.RefusedPrefix+command.Refusal.Reason)
		return
	}
	confirmOpen(stream)
	stream.Out.Source, stream.Out.End, stream.ActiveAt = new(command.Source), custody.EndFIN, t.now
	appendExtent(&stream.Out.Buffer, custody.Extent{Index: custody.SourceIndex, End: command.Source.CountBytes(), Deadline: command.Deadline})
	stream.ExpectedBytes, stream.Spec.ConnectDeadline, stream.Out.IsHashed = stream.Out.Saved, command.Deadline, false
}

// GetBlobTable returns the index of the blob stores in this shard, read-only.
func (m *Machine) GetBlobTable() *blobtable.Table { return m.blobs }

func (t *transaction) changeBlobs(command *blobtable.Command) {
	t.result.Blob, t.result.FreedBodies = t.blobs.Apply(command, t.now, t.index, t.bodyBytes, t.result.FreedBodies)
	t.isBodyKept = true // Apply has freed it otherwise.
}
