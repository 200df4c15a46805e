package command

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	heapPollInterval = 100 * time.Millisecond
	// touchThreadCount threads wait for page faults at once, which a new virtual machine serves slowly.
	touchThreadCount = 4
)

func touchMemory(byteCount uint64) {
	var threads sync.WaitGroup
	for chunk := range slices.Chunk(make([]byte, byteCount), int(byteCount/touchThreadCount)+1) {
		threads.Go(func() {
			for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
				chunk[offset] = 1
			}
		})
	}
	threads.Wait()
}

// reserveHeap touches heapBytes of memory, while the cluster starts. Until free is called, it then collects garbage whenever that much
// or twice the live heap is in use. The runtime's own collections make allocating goroutines assist, which
// together with page faults stalls clients and timers for up to 0.6 s.
func reserveHeap(heapBytes uint64) (free func()) {
	previousPercent := debug.SetGCPercent(-1)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		touchMemory(heapBytes)
		samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
		for sleep.For(ctx, heapPollInterval) == nil {
			metrics.Read(samples)
			if usedBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(); usedBytes >= max(heapBytes, 2*liveBytes) {
				runtime.GC()
			}
		}
	}()
	return func() {
		cancel()
		debug.SetGCPercent(previousPercent)
	}
}
