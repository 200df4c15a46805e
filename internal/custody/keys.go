package custody

import (
	"strings"
	"time"
)

// This file has the rules of idempotency keys.

const reasonRestored = "restored_from_backup"

// IsDurableKey reports whether a client chose key. Any other key starts with a NUL, and only covers the retries of one call.
func IsDurableKey(key string) bool { return key != "" && !strings.HasPrefix(key, "\x00") }

// transientKeyPrefix starts the key of an API request whose idempotency key has api.TransientKeyPrefix.
const transientKeyPrefix = "\x00api:"

// IsTransientKey reports whether key covers the retries of one API request, of which any can reach a gateway late.
func IsTransientKey(key string) bool { return strings.HasPrefix(key, transientKeyPrefix) }

// KeyRecord is a stream with a durable key, as a backup holds it.
type KeyRecord struct {
	Key    []byte     `json:"key"`
	Stream StreamInfo `json:"stream"`
	// Job, if set, restores a job instead, whose ID is its key. Stream then names only the spacecraft.
	Job *PutRecord `json:"job,omitempty"`
	// LinkOffset marks a record of release 0.3 that describes no stream.
	LinkOffset time.Duration `json:"link_offset_ns,omitempty"`
}

// BuildKeyRecord describes a stream with a durable key.
func (s *Stream) BuildKeyRecord() KeyRecord {
	return KeyRecord{Key: []byte(s.Key), Stream: s.BuildInfo()}
}

// RestoreKeys adds the records of a backup, unless Offset differs from the number already added.
type RestoreKeys struct {
	Offset  int
	Records []KeyRecord
}

// CountRestoredKeys returns the Offset of the next RestoreKeys command.
func (m *Machine) CountRestoredKeys() int { return m.history.RestoredKeyCount }

// matchesContent reports whether an append of payloadBytes agrees with the saved bytes, as far as their hash can tell.
func (o *Outbound) matchesContent(command *Append, payloadBytes uint64) bool {
	return (command.Offset != o.Saved || command.StartHash == o.Hash) && (command.Offset+payloadBytes != o.Saved || command.EndHash == o.Hash)
}

// restoreKeys fails the streams that had no outcome in the backup, since it has neither their bytes nor their later progress.
func (t *transaction) restoreKeys(command *RestoreKeys) {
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
		stream := Stream{
			ID: info.ID, Spec: info.Spec, Engineer: info.Engineer, Device: info.Device, Key: string(record.Key), Label: info.Label, ReadPaths: info.ReadPaths,
			State: info.State, Reason: info.Reason, OpenedAt: info.OpenedAt, EndedAt: info.EndedAt,
			IsDetached: true, IsReleased: true, IsLinkDone: true,
			Out: Outbound{
				Buffer:  Buffer{Start: info.SavedBytes, Saved: info.SavedBytes, End: info.End},
				Durable: info.DeliveredBytes, Delivered: info.DeliveredBytes, InDoubtBytes: info.InDoubtBytes,
				SendLimit: info.SavedBytes, Stop: StopStateLost, IsHashed: info.IsHashed, Hash: info.ContentHash,
			},
			In: Inbound{Buffer: Buffer{Start: info.ReplySavedBytes, Saved: info.ReplySavedBytes, End: info.ReplyEnd}, Delivered: info.ReplyDeliveredBytes},
		}
		if stream.In.endEarly(); !info.State.IsOutcome() {
			stream.Out.InDoubtBytes = info.SavedBytes - info.DeliveredBytes
			if info.End == EndNone { // Any number of bytes may have followed the backup.
				stream.Out.InDoubtBytes = unknownInDoubtBytes
			}
			t.setState(&stream, StateFailed, reasonRestored)
		} else if info.State == StateDelivered {
			stream.Out.Stop = StopComplete
		}
		t.recallStreams([]Stream{stream})
	}
}
