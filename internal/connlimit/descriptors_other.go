//go:build !linux

package connlimit

import "math"

// readDescriptorLimit reports no limit: only client commands run on this platform.
func readDescriptorLimit() uint64 { return math.MaxUint64 }
