package fleet

import (
	"slices"
	"time"
)

// maxPastUTCOffsetCount bounds Records.PastUTCOffsets.
const maxPastUTCOffsetCount = 1024

// PastUTCOffset is a Records.UTCOffset that was replaced at the cluster time End.
type PastUTCOffset struct {
	End    Time
	Offset time.Duration
}

// RecordUTCOffset precedes a change of UTCOffset at now. It leaves the slice that other registries share unchanged.
func (r *Records) RecordUTCOffset(now Time) {
	kept := r.PastUTCOffsets[max(len(r.PastUTCOffsets)+1-maxPastUTCOffsetCount, 0):]
	r.PastUTCOffsets = append(slices.Clip(kept), PastUTCOffset{End: now, Offset: r.UTCOffset})
}

// FindUTCOffset returns the UTCOffset that applied at clusterTime.
func (r *Records) FindUTCOffset(clusterTime Time) time.Duration {
	offset := r.UTCOffset
	for _, past := range slices.Backward(r.PastUTCOffsets) {
		if past.End < clusterTime {
			break
		}
		offset = past.Offset
	}
	return offset
}

// ConvertToUTC returns the UTC of a cluster time.
func (r *Records) ConvertToUTC(clusterTime Time) Time { return clusterTime.AddUnlessZero(r.UTCOffset) }

// ConvertFromUTC returns the cluster time of a UTC.
func (r *Records) ConvertFromUTC(utc Time) Time { return utc.AddUnlessZero(-r.UTCOffset) }
