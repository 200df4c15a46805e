package custody

import "strings"

// The key of a stream that the gateways open for a job starts with JobKeyPrefix, after ResumptionKeyPrefix for all but its first attempt.
// No key of a client or of the edge has either prefix.
const (
	JobKeyPrefix        = "job:"
	ResumptionKeyPrefix = "resumption:"
)

// belongsToJob reports whether a job follows the stream. That job could neither follow nor cancel a retry of it.
func (s *Stream) belongsToJob() bool {
	return s.IsRetained || IsJobKey(s.Key)
}

// IsJobKey reports whether the gateways have opened the stream with key for a job.
func IsJobKey(key string) bool {
	return strings.HasPrefix(strings.TrimPrefix(key, ResumptionKeyPrefix), JobKeyPrefix)
}
