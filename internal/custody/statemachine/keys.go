package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file has the rules of idempotency keys.

// CountRestoredKeys returns the Offset of the next RestoreKeys command.
func (m *Machine) CountRestoredKeys() int { return m.history.RestoredKeyCount }

// matchesContent reports whether an append of bodyBytes agrees with the saved bytes, as far as their hash can tell.
func matchesContent(o *custody.Outbound, command *custody.Append, bodyBytes uint64) bool {
	return (command.Offset != o.Saved || command.StartHash == o.Hash) && (command.Offset+bodyBytes != o.Saved || command.EndHash == o.Hash)
}

// restoreKeys fails the streams that had no outcome in the backup, since it has neither their bytes nor their later progress.
func (t *transaction) restoreKeys(command *custody.RestoreKeys) {
	if command.Offset != t.history.RestoredKeyCount {
		return
	}
	t.history.RestoredKeyCount += len(command.Records)
	for _, record := range command.Records {
		if record.LinkOffset != 0 {
			continue
		}
		if record.Job != nil {
			t.putRecord(record.Job)
			continue
		}
		info := &record.Stream
		stream := custody.Stream{
			ID: info.ID, Spec: info.Spec, Engineer: info.Engineer, Device: info.Device, Key: string(record.Key), Label: info.Label, ReadPaths: info.ReadPaths,
			State: info.State, Reason: info.Reason, OpenedAt: info.OpenedAt, EndedAt: info.EndedAt,
			IsDetached: true, IsReleased: true, IsLinkDone: true,
			Out: custody.Outbound{
				Buffer:  custody.Buffer{Start: info.SavedBytes, Saved: info.SavedBytes, End: info.End},
				Durable: info.DeliveredBytes, Delivered: info.DeliveredBytes, InDoubtBytes: info.InDoubtBytes,
				SendLimit: info.SavedBytes, Stop: custody.StopStateLost, IsHashed: info.IsHashed, Hash: info.ContentHash,
			},
			In: custody.Inbound{Buffer: custody.Buffer{Start: info.ReplySavedBytes, Saved: info.ReplySavedBytes, End: info.ReplyEnd}, Delivered: info.ReplyDeliveredBytes},
		}
		if endInboundEarly(&stream.In); !info.State.IsOutcome() {
			stream.Out.InDoubtBytes = info.SavedBytes - info.DeliveredBytes
			if info.End == custody.EndNone { // Any number of bytes may have followed the backup.
				stream.Out.InDoubtBytes = custody.UnknownInDoubtBytes
			}
			t.setState(&stream, custody.StateFailed, custody.ReasonRestored)
		} else if info.State == custody.StateDelivered {
			stream.Out.Stop = custody.StopComplete
		}
		t.recallStreams([]custody.Stream{stream})
	}
}
