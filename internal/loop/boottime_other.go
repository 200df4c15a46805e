//go:build !linux

package loop

import "time"

var processStart = time.Now()

// ReadBootTime returns monotonic time. Only client commands run on this platform.
func ReadBootTime() time.Duration { return time.Since(processStart) }
