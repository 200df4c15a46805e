package gateway

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	defaultMemoryLimitBytes = 400 << 20
	// The live heap is small and most garbage is payload buffers, so the memory limit should set the pace of collection.
	garbagePercent     = 400
	memoryPollInterval = 200 * time.Millisecond
	// runtimeOverheadBytes is the collector's metadata and the heap's fragmentation.
	runtimeOverheadBytes = 48 << 20
)

// adjustMemoryLimit keeps the runtime's soft limit at limitBytes, or higher if live data needs it, until ctx ends.
// Under a limit near the live heap the collector runs continuously, and its assists stall the loop.
func adjustMemoryLimit(ctx context.Context, limitBytes int64) {
	debug.SetGCPercent(garbagePercent)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for ; ctx.Err() == nil; time.Sleep(memoryPollInterval) {
		metrics.Read(samples)
		liveBytes, stackBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		debug.SetMemoryLimit(max(limitBytes, int64(liveBytes+liveBytes/2+stackBytes+runtimeOverheadBytes)))
	}
}
