package command

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestReservedHeapIsCollectedWhenFull(t *testing.T) {
	const heapBytes, percent = 32 << 20, 77
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	runtime.GC()
	release := reserveHeap(heapBytes)
	collected := make(chan struct{})
	runtime.AddCleanup(new([4 * heapBytes]byte), func(signal chan struct{}) { close(signal) }, collected)
	select {
	case <-collected:
	case <-time.After(time.Minute):
		t.Errorf("%d bytes of garbage were not collected", 4*heapBytes)
	}
	release()
	if actual := debug.SetGCPercent(percent); actual != percent {
		t.Errorf("the GC percent after release is %d, expected %d", actual, percent)
	}
}
