package history

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// MaxBatchLength limits the events of a batch, and likewise its streams.
	MaxBatchLength = 1024
	maxBatchBytes  = 16 << 20
	// recordVersion is the first byte of a record. Package migrate reads the earlier version.
	recordVersion = 3
)

// record is an event, a stream, or the only record of a lost batch. A batch's body is a sequence of encoded records, compressed as one S2 block.
type record struct {
	Event  *custody.Event  `cbor:",omitempty"`
	Stream *custody.Stream `cbor:",omitempty"`
	// LostUntil is the lost batch's ArchivedAt.
	LostUntil fleet.Time `cbor:",omitempty"`
}

func appendRecord(encoded []byte, value record) []byte {
	return wire.AppendEncoded(append(encoded, recordVersion), value)
}

// decode reads the first record of encoded.
func (r *record) decode(encoded []byte) (rest []byte, err error) {
	if migrate.IsOldFormat(encoded) {
		return (*migrate.HistoryRecord)(r).Decode(encoded)
	}
	if !bytes.HasPrefix(encoded, []byte{recordVersion}) {
		return nil, fmt.Errorf("%w: a history record does not have version %d", wire.ErrUnknownFormat, recordVersion)
	}
	return wire.DecodeStored(encoded[1:], r)
}

// Batch is a proposal that archives RecordCount records.
type Batch struct {
	Command     custody.Archive
	Body        []byte
	RecordCount int
	// Keys are the durable and transient keys of the batch's streams.
	Keys []string
}

// BuildBatch takes the oldest events up to lastSequence, and the oldest streams that had finished by lastFinishedAt.
func BuildBatch(recent statemachine.RecentHistory, lastSequence uint64, lastFinishedAt fleet.Time) Batch {
	var encoded []byte
	batch := Batch{Command: custody.Archive{LastFinishedAt: lastFinishedAt}}
	for _, event := range recent.Events[:min(len(recent.Events), MaxBatchLength)] {
		if event.Sequence <= lastSequence {
			encoded, batch.Command.LastSequence = appendRecord(encoded, record{Event: &event}), event.Sequence
			batch.RecordCount++
		}
	}
	for stream := range recent.IterateStreams {
		if stream.FinishedAt > lastFinishedAt || len(batch.Command.Streams) == MaxBatchLength {
			break
		}
		encoded, batch.Command.Streams = appendRecord(encoded, record{Stream: stream}), append(batch.Command.Streams, stream.ID)
		if batch.RecordCount++; IsIndexedKey(stream.Key) {
			batch.Keys = append(batch.Keys, stream.Key)
		}
	}
	if batch.RecordCount > 0 {
		// The result has the capacity of the input, and the body cache counts only its length.
		batch.Body = bytes.Clone(s2.Encode(nil, encoded))
	}
	return batch
}

// EncodeLostBatch returns the body that is indexed instead of one that no replica can read.
func EncodeLostBatch(batch custody.HistoryBatch) []byte {
	return s2.Encode(nil, appendRecord(nil, record{LostUntil: batch.ArchivedAt}))
}

// visitRecords passes visit each record of a batch's body, with its encoding.
func visitRecords(body []byte, visit func(decoded record, encoded []byte)) error {
	if length, _ := s2.DecodedLen(body); length > maxBatchBytes { // Decode reports any error.
		return fmt.Errorf("%w: a batch has %d bytes, expected at most %d", wire.ErrMalformed, length, maxBatchBytes)
	}
	encoded, err := s2.Decode(nil, body)
	for err == nil && len(encoded) > 0 {
		var decoded record
		var rest []byte
		if rest, err = decoded.decode(encoded); err == nil {
			visit(decoded, encoded[:len(encoded)-len(rest)])
		}
		encoded = rest
	}
	return err
}
