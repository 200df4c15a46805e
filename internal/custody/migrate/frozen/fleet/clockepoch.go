package fleet

import (
	"cmp"
	"time"
)

// IsClockCorrection returns the isCorrection of a result of BuildClockEpoch.
func IsClockCorrection(epoch Time) bool { return epoch&1 == 1 }

// ClockOrigin relates an epoch of cluster time to an earlier one, from which only measured corrections lead to it.
// It is the zero value for an epoch that began without a measurement.
type ClockOrigin struct {
	Epoch Time `cbor:",omitempty"`
	// Step is the sum of the corrections: cluster time minus the time that Epoch would have now.
	Step time.Duration `cbor:",omitempty"`
}

// ResolveEpoch takes the epoch to which o belongs, and replaces the zero value by that epoch itself.
func (o ClockOrigin) ResolveEpoch(epoch Time) ClockOrigin {
	return cmp.Or(o, ClockOrigin{Epoch: epoch})
}
