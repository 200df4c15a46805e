package protocol

import (
	"bytes"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
)

// A log commits in order, so a small command waits for all bytes that were proposed before it.
// Large bodies therefore wait outside the log until their customer has credit. They also
// wait while a follower of their shard lags, or while storing them would add to congestion.

const (
	MaxSmallBodyBytes = 16 << 10
	// MinBulkPieceBytes is small because, over a long or lossy path, an upload arrives in pieces as small as one TCP segment.
	MinBulkPieceBytes = 1 << 10
)

// IsBulkBody reports whether byteCount bytes at a stream's offset need credit.
func IsBulkBody(offset uint64, byteCount int) bool {
	return byteCount > MaxSmallBodyBytes || byteCount >= MinBulkPieceBytes && offset >= admission.SmallStreamBytes
}

// A spacecraft keeps downlink bytes until the ground reports them durable, and a committed ACK of
// the client makes them as durable as a committed copy does. So the leader buffers received bytes in
// memory, serves reads from there, and stores only those that are not acknowledged in time.
// Losing the buffer costs a retransmission. See journal/downlink-pass-through.md.

const (
	// BufferTimeout covers a client's round trip, ProgressInterval and a commit.
	BufferTimeout = time.Second
	// CongestedBufferTimeout replaces BufferTimeout on a congested node. There the client is likely to be late because
	// of the gateways, and storing its bytes would send them over the same connection a second time.
	CongestedBufferTimeout = 3 * time.Second
	// The read limit is raised to this far beyond the received bytes, once half of that is used.
	ReadLimitLeadBytes = 2 << 20
)

// ComputeBufferDeadline returns when bytes in memory stop waiting for a client whose last ACK was at progressAt.
// A repair on a long path releases up to a second of the downlink at once, so a client that is still reading gets longer.
func ComputeBufferDeadline(receivedAt, progressAt time.Duration) time.Duration {
	return min(max(receivedAt, progressAt)+BufferTimeout, receivedAt+CongestedBufferTimeout)
}

// JoinParts concatenates parts, without copying a single one.
func JoinParts(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

// MaxBatchLength bounds the work that one call causes in a turn of its leader.
const MaxBatchLength = 256

// WriteTick is the interval of cluster time at which busy gateways send their small writes, and leaders log the commands that may wait.
const WriteTick = 40 * time.Millisecond

// LongWriteTick replaces WriteTick for the small writes of a gateway that has only a few for each shard.
const LongWriteTick = 2 * WriteTick

// MaxAppendBytes is the size limit of an extent that the local end writes.
const MaxAppendBytes = 256 << 10
