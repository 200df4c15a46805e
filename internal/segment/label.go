// Package segment defines the downlink's data segments, and the messages with which gateways fetch them from a holder:
// a recorder, or a station's memory. A holder reads only the label, and is never a custodian. The package has no I/O.
package segment

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A position numbers the content of a stream: its opening is 0, the byte at offset n is n+1, and its end follows its last byte.
const (
	// MaxPosition bounds the positions in a label.
	MaxPosition = 1 << 61
	// Finished is beyond all content of a stream.
	Finished = 1 << 62
)

// ErrMalformed is the error of ParseLabel.
var ErrMalformed = errors.New("segment label is malformed")

// Range is the positions from Start up to, but not including, End of one stream.
type Range struct {
	_                  struct{} `cbor:",toarray"`
	Stream, Start, End uint64
}

// Label precedes a segment's ciphertext, and is its associated data. The key binds it to one spacecraft.
type Label struct {
	// KeyID is never 0. Segments under different keys are unrelated, even if their ranges are equal.
	KeyID uint32
	// Number is the nonce. It rises with each segment, so a repeated range has a new one.
	Number uint64
	// Range is never empty. A repeated range can be cut at other positions.
	Range
	Customer fleet.CustomerID
	Priority fleet.Priority
	// IsAwaited says that the stream is not for the inbox. It goes before its customer's others of the same priority.
	IsAwaited bool
	// Expiry, in whole seconds, is when the last byte expires on board, or 0 if the spacecraft does not know.
	Expiry fleet.Time
	// ProcessSalt is 0 unless the spacecraft has restarted since it got the key. It then selects a key of that process, so that no nonce repeats.
	ProcessSalt uint64
}

const (
	keyIDBytes = 4
	// MaxLabelBytes bounds the result of AppendTo.
	MaxLabelBytes = 1 + keyIDBytes + 8*binary.MaxVarintLen64

	second = fleet.Time(time.Second)
	// The class field is the priority above bulk, plus awaitedFlag.
	awaitedFlag = 4
)

// AppendTo appends the label's length in one byte, and then its fields. Expiry is rounded up.
func (l *Label) AppendTo(buffer []byte) []byte {
	start, class := len(buffer), uint64(l.Priority-fleet.PriorityBulk)
	if l.IsAwaited {
		class |= awaitedFlag
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, 0), l.KeyID)
	buffer = wire.AppendVarints(buffer, l.Number, l.Stream, l.Start, l.End-l.Start, uint64(l.Customer), class, uint64((l.Expiry+second-1)/second))
	if l.ProcessSalt != 0 {
		buffer = wire.AppendVarints(buffer, l.ProcessSalt)
	}
	buffer[start] = byte(len(buffer) - start - 1)
	return buffer
}

// ParseLabel returns the label of a sealed segment, and how many bytes it takes. It skips trailing fields that it does not know.
func ParseLabel(sealed []byte) (label Label, labelBytes int, err error) {
	if len(sealed) == 0 || sealed[0] < keyIDBytes || int(sealed[0]) >= len(sealed) {
		return Label{}, 0, ErrMalformed
	}
	labelBytes = 1 + int(sealed[0])
	reader := wire.NewUnversionedReader(sealed[1+keyIDBytes : labelBytes])
	label.KeyID, label.Number = binary.BigEndian.Uint32(sealed[1:]), reader.ReadVarint(math.MaxUint64)
	label.Stream, label.Start = reader.ReadVarint(math.MaxUint64), reader.ReadVarint(MaxPosition)
	label.End = label.Start + reader.ReadVarint(MaxPosition-label.Start)
	label.Customer = fleet.CustomerID(reader.ReadVarint(math.MaxUint32))
	class := reader.ReadVarint(math.MaxUint8)
	label.Priority, label.IsAwaited = fleet.PriorityBulk+fleet.Priority(class%awaitedFlag), class&awaitedFlag != 0
	label.Expiry = fleet.Time(reader.ReadVarint(uint64(math.MaxInt64/second-1))) * second
	if reader.CountUnreadBytes() > 0 {
		label.ProcessSalt = reader.ReadVarint(math.MaxUint64)
	}
	if reader.HasFailed() || label.KeyID == 0 || label.Stream == 0 || label.Start == label.End || label.Priority > fleet.PriorityExpedited {
		return Label{}, 0, ErrMalformed
	}
	return label, labelBytes, nil
}
