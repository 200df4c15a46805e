package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A follower whose disk has just hung is not yet stale, and has not applied the command that freed the bytes.
func TestCheckedReadOnAFollowerWaitsForTheLeader(t *testing.T) {
	d := startDownload(t, nil)
	d.receiveChunks(1)
	d.scheduler.RunFor(protocol.CongestedBufferTimeout)
	for _, isLeading := range []bool{true, false} {
		if !isLeading {
			d.host.replicas[1].StopLeading()
		}
		var actual []byte
		d.host.StartReadRequest(protocol.ReadRequest{Stream: d.handle.GetInfo().ID, IsProbe: true}, 0, func(data []byte, _ error) { actual = data })
		if d.scheduler.RunFor(time.Second); (len(actual) > 0) != isLeading {
			t.Errorf("with isLeading %t and no other leader, the read returned %d bytes", isLeading, len(actual))
		}
	}
}
