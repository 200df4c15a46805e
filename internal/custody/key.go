package custody

import (
	"strings"
	"time"
)

// The key of a stream that the gateways open for a job starts with JobKeyPrefix, after ResumptionKeyPrefix for all but its first attempt.
// No key of a client or of the edge has either prefix.
const (
	JobKeyPrefix        = "job:"
	ResumptionKeyPrefix = "resumption:"
)

// BelongsToJob reports whether a job follows the stream. That job could neither follow nor cancel a retry of it.
func (s *Stream) BelongsToJob() bool {
	return s.IsRetained || IsJobKey(s.Key)
}

// IsJobKey reports whether the gateways have opened the stream with key for a job.
func IsJobKey(key string) bool {
	return strings.HasPrefix(strings.TrimPrefix(key, ResumptionKeyPrefix), JobKeyPrefix)
}

// ReasonRestored is the reason of a stream that a restore from a backup has ended.
const ReasonRestored = "restored_from_backup"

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
