package gateway

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The default limit grows with the fleet, because each collection must mark the whole plan and registry.
	minDefaultMemoryLimitBytes, maxDefaultMemoryLimitBytes = 400 << 20, 800 << 20
	memoryBytesPerSpacecraft                               = 275 << 10
	// The live heap is small and most garbage is payload buffers, so the memory limit should set the pace of collection.
	garbagePercent     = 400
	memoryPollInterval = 200 * time.Millisecond
)

func computeDefaultMemoryLimit(spacecraftCount int64) int64 {
	return min(max(minDefaultMemoryLimitBytes, spacecraftCount*memoryBytesPerSpacecraft), maxDefaultMemoryLimitBytes)
}

// adjustMemoryLimit keeps the runtime's soft limit at getLimitBytes, or higher if live data needs it, until ctx ends.
// Under a limit near the live heap the collector runs continuously, and its assists stall the loop.
func adjustMemoryLimit(ctx context.Context, getLimitBytes func() int64) {
	debug.SetGCPercent(garbagePercent)
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		// The limit also counts these, which no collection frees.
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/other:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"}, {Name: "/memory/classes/metadata/mspan/inuse:bytes"}, {Name: "/memory/classes/metadata/mspan/free:bytes"},
	}
	for ; ctx.Err() == nil; time.Sleep(memoryPollInterval) {
		metrics.Read(samples)
		neededBytes := samples[0].Value.Uint64() / 2
		for _, sample := range samples {
			neededBytes += sample.Value.Uint64()
		}
		debug.SetMemoryLimit(max(getLimitBytes(), int64(neededBytes)))
	}
}
