package frozen

import "strings"

// The key of a stream that the gateways open for a job starts with JobKeyPrefix, after ResumptionKeyPrefix for all but its first attempt.
// No key of a client or of the edge has either prefix.
const (
	JobKeyPrefix        = "job:"
	ResumptionKeyPrefix = "resumption:"
)

// belongsToJob reports whether a job follows the stream. That job could neither follow nor cancel a retry of it.
func (s *Stream) belongsToJob() bool {
	return s.IsRetained || strings.HasPrefix(strings.TrimPrefix(s.Key, ResumptionKeyPrefix), JobKeyPrefix)
}
