// With the race detector, a sync.Pool drops items at random.

//go:build !race

package edge

import (
	"testing"
	"time"
)

func TestSmallWriteAllocatesNothing(t *testing.T) {
	client := startScriptedClient()
	flow := client.openFlow(0)
	writeAndPause := func() {
		client.writeBytes(&flow, 100)
		client.RunFor(time.Second)
	}
	if count := testing.AllocsPerRun(2000, writeAndPause); count > 0 {
		t.Errorf("a write made %v allocations, expected 0", count)
	}
}
