package custody

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// Retention is the least time for which an event, a finished stream and its idempotency key are kept.
	Retention = 30 * 24 * time.Hour
	// The quota counts events by periods of QuotaPeriod.
	QuotaPeriod = 24 * time.Hour
)

// HistoryBatch identifies the log entry whose body holds archived events and streams.
type HistoryBatch struct {
	_          struct{} `cbor:",toarray"`
	Index      uint64
	ArchivedAt fleet.Time
}

// Archive removes from memory what the entry's body holds, and frees the batches that are older than Retention.
type Archive struct {
	LastSequence uint64           `cbor:",omitempty"`
	Streams      []fleet.StreamID `cbor:",omitempty"`
	// A stream whose FinishedAt is after LastFinishedAt has changed since the body was encoded, and stays.
	LastFinishedAt fleet.Time `cbor:",omitempty"`
}

// GetExpiry returns when an Archive command frees the batch. Batches expire together, once in each QuotaPeriod.
func (b HistoryBatch) GetExpiry() fleet.Time {
	return (b.ArchivedAt - b.ArchivedAt%fleet.Time(QuotaPeriod)).Add(QuotaPeriod + Retention)
}
