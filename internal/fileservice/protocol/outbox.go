package protocol

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxReportedFileCount limits OutboxReport.ExpiredFiles, whose events are committed together.
	MaxReportedFileCount = 256
	// MaxReportBytes exceeds the length of an encoded OutboxReport.
	MaxReportBytes = 512 << 10
)

// OutboxHeader has the fields of a Receipt that only the header of an inbox stream uses.
type OutboxHeader struct {
	// ClockOffset is cluster time less the payload's time, or 0 if the agent does not know it.
	ClockOffset time.Duration `cbor:",omitempty"`
	// NewestAt, unless 0, has the spacecraft send the stream before those of its priority with a lower value. It is in Unix milliseconds.
	NewestAt int64 `cbor:",omitempty"`
	// Lifetime, unless 0, is how long the spacecraft may keep the stream.
	Lifetime time.Duration `cbor:",omitempty"`
	// StartState and EndState are those of the file's SHA-256 around a part. The first part has no StartState, and the last no EndState.
	StartState, EndState []byte `cbor:",omitempty"`
	// IsExpanded says that a gateway has verified a part, and that its content follows without compression.
	IsExpanded bool `cbor:",omitempty"`
}

// GetWriteTime returns the cluster time at which the file was last modified, or 0 if that is unknown.
func (r Receipt) GetWriteTime() fleet.Time {
	if modifiedAt := r.GetModificationTime(); !modifiedAt.IsZero() {
		return fleet.FromTime(modifiedAt).Add(r.ClockOffset)
	}
	return 0
}

// OutboxReport is the content of a stream to fleet.InboxReportPort, as a wire value. Its times are cluster times.
type OutboxReport struct {
	Time    fleet.Time
	Classes []OutboxClass `cbor:",omitempty"`
	// ExpiredFiles are those whose lifetime has ended since the last confirmed report.
	ExpiredFiles []ExpiredFile `cbor:",omitempty"`
	// IsKeyRequest marks a message that has no other field. It has the ground confirm each of the payload's streams with EncodeKeyAnswer.
	// That lasts until a report without AcceptsKeys, because an agent of release 0.4 takes each new answer for a restore.
	IsKeyRequest, AcceptsKeys bool `cbor:",omitempty"`
}

// OutboxClass describes the files of one priority that the gateways have yet to confirm.
type OutboxClass struct {
	_               struct{} `cbor:",toarray"`
	Priority        fleet.Priority
	FileCount       uint64
	Bytes           uint64
	OldestWrittenAt fleet.Time
}

// ExpiredFile is a file that stays in the outbox. Path is relative to that.
type ExpiredFile struct {
	_         struct{} `cbor:",toarray"`
	Path      string
	Bytes     uint64
	WrittenAt fleet.Time
	// MayHaveArrived says that the agent cannot rule out that the gateways have saved the file.
	MayHaveArrived bool
}
