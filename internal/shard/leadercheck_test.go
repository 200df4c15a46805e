package shard

import (
	"testing"
	"time"
)

// A follower whose disk has just hung is not yet stale, and has not applied the command that freed the bytes.
func TestCheckedReadOnAFollowerWaitsForTheLeader(t *testing.T) {
	d := startDownload(t, nil)
	d.receiveChunks(1)
	d.scheduler.RunFor(congestedBufferTimeout)
	for _, isLeading := range []bool{true, false} {
		if !isLeading {
			d.host.replicas[1].StopLeading()
		}
		var actual []byte
		d.host.startRead(readRequest{Stream: d.handle.info.ID, IsProbe: true}, func(data []byte, _ error) { actual = data })
		if d.scheduler.RunFor(time.Second); (len(actual) > 0) != isLeading {
			t.Errorf("with isLeading %t and no other leader, the read returned %d bytes", isLeading, len(actual))
		}
	}
}
