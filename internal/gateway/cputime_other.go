//go:build !linux

package gateway

import "time"

// readCPUTime is never called, because nodes run only on Linux.
func readCPUTime() time.Duration { return 0 }
