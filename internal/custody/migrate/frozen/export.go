package frozen

import "github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"

// The parts of a snapshot of version 6, in which the unfinished streams of each queue, and then all finished streams, follow the Snapshot.
type (
	// Snapshot is the first value.
	Snapshot = snapshot
	// QueueSnapshot is an element of Snapshot.Queues.
	QueueSnapshot = queueSnapshot
)

// HistoryRecord is a value of a history batch.
type HistoryRecord struct {
	Event     *Event     `cbor:",omitempty"`
	Stream    *Stream    `cbor:",omitempty"`
	LostUntil fleet.Time `cbor:",omitempty"`
}
