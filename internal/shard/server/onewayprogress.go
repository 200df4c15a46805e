package server

import (
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
)

// getProgress returns the progress of the latest update, unless a report has since confirmed bytes.
func (e *estimator) getProgress() estimate.OneWayProgress {
	if e.queue.GetCarriedBytes() != e.progress.ConfirmedBytes {
		return estimate.OneWayProgress{}
	}
	return e.progress
}
