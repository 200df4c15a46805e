package fleet

// BuildClockEpoch returns the name of an epoch of cluster time that begins at start.
// Its lowest bit is isCorrection, which says that a gateway still had the previous time, and that it differed.
func BuildClockEpoch(start Time, isCorrection bool) Time {
	if isCorrection {
		return start | 1
	}
	return start &^ 1
}

// IsClockCorrection returns the isCorrection of a result of BuildClockEpoch.
func IsClockCorrection(epoch Time) bool { return epoch&1 == 1 }
