package gateway

import (
	"context"
	"fmt"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// The collector may use this part of the machine's or the cgroup's memory. The rest is for the kernel, and for peaks.
	memoryLimitRatio = 0.5
	// The collector's CPU time is proportional to the allocation rate, divided by its percentage. So that percentage follows the rate,
	// and a gateway takes up to five times its live data only while that saves CPU time. Up to minGarbageBytes are always allowed.
	minGarbagePercent, maxGarbagePercent, garbagePercentStep = 100, 400, 25
	allocationRatePerPercent                                 = 256 << 10
	minGarbageBytes                                          = 128 << 20
	// allocationRateWeight is that of one poll in the mean rate.
	allocationRateWeight = 0.04
	memoryPollInterval   = 200 * time.Millisecond
	// A cluster can hold twice its stream limit, and a stream takes up to half of this on a gateway.
	memoryBytesPerStream = 32 << 10
)

// findMemoryLimit returns configuredBytes, or the default if that is 0.
func findMemoryLimit(configuredBytes int64) (int64, error) {
	if configuredBytes != 0 {
		return configuredBytes, nil
	}
	limitBytes, err := memlimit.ApplyRatio(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem), memoryLimitRatio)()
	if err != nil {
		return 0, fmt.Errorf("cannot read the size of the machine's memory, so set memory_limit_bytes: %w", err)
	}
	return int64(min(limitBytes, math.MaxInt64)), nil
}

func computeStreamLimit(memoryLimitBytes int64) int {
	return int(min(memoryLimitBytes/memoryBytesPerStream, math.MaxInt32))
}

// computeGarbagePercent takes allocationRate in bytes a second. It rounds, because each change stops the world.
func computeGarbagePercent(liveBytes uint64, allocationRate float64) int {
	percent := max(allocationRate/allocationRatePerPercent, 100*minGarbageBytes/float64(max(liveBytes, 1)), minGarbagePercent)
	return int(math.Ceil(min(percent, maxGarbagePercent)/garbagePercentStep)) * garbagePercentStep
}

// adjustMemoryLimit keeps the runtime's soft limit at limitBytes, or higher if live data needs it, until ctx ends.
// Under a limit near the live heap the collector runs continuously, and its assists stall the loop.
func adjustMemoryLimit(ctx context.Context, limitBytes int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		// The limit also counts these, which no collection frees.
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/other:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"}, {Name: "/memory/classes/metadata/mspan/inuse:bytes"}, {Name: "/memory/classes/metadata/mspan/free:bytes"},
	}
	var allocatedBytes uint64
	var allocationRate float64
	for percent := 0; ctx.Err() == nil; time.Sleep(memoryPollInterval) {
		metrics.Read(samples)
		newBytes, liveBytes := samples[0].Value.Uint64()-allocatedBytes, samples[1].Value.Uint64()
		allocatedBytes += newBytes
		allocationRate += allocationRateWeight * (float64(newBytes)/memoryPollInterval.Seconds() - allocationRate)
		if next := computeGarbagePercent(liveBytes, allocationRate); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		neededBytes := liveBytes / 2
		for _, sample := range samples[1:] {
			neededBytes += sample.Value.Uint64()
		}
		debug.SetMemoryLimit(max(limitBytes, int64(neededBytes)))
	}
}
