package statusapi

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestBacklogOmitsBytesOfFailedStreams(t *testing.T) {
	caller := call.Request{Account: &fleet.Engineer{Customer: 1}}
	queue := shard.QueueInfo{Customers: []shard.CustomerUsage{{Customer: 1, UplinkBytes: 99 << 20, PendingBytes: 100}, {Customer: 2, UplinkBytes: 1 << 20, PendingBytes: 30}}}
	if actual := countVisibleBacklog(&caller, queue); actual != 130 {
		t.Errorf("the backlog has %d bytes, expected 130", actual)
	}
}
