package command

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestReservedHeapIsCollectedWhenFull(t *testing.T) {
	const heapBytes, garbageCount, percent = 32 << 20, 16, 77
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	runtime.GC()
	release := reserveHeap(heapBytes)
	collected := make(chan struct{})
	// A collection that finds one object in use raises the threshold to twice its size, so more garbage must follow it.
	runtime.AddCleanup(new([heapBytes]byte), func(signal chan struct{}) { close(signal) }, collected)
	for range garbageCount {
		runtime.AddCleanup(new([heapBytes]byte), func(int) {}, 0)
		time.Sleep(heapPollInterval / 2)
	}
	select {
	case <-collected:
	case <-time.After(time.Minute):
		t.Errorf("%d bytes of garbage were not collected", garbageCount*heapBytes)
	}
	release()
	if actual := debug.SetGCPercent(percent); actual != percent {
		t.Errorf("the GC percent after release is %d, expected %d", actual, percent)
	}
}
