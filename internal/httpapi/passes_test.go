package httpapi

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestBacklogOmitsBytesOfFailedStreams(t *testing.T) {
	caller := request{account: &fleet.Engineer{Customer: 1}}
	queue := shard.QueueInfo{Customers: []shard.CustomerUsage{{Customer: 1, UplinkBytes: 99 << 20, PendingBytes: 100}, {Customer: 2, UplinkBytes: 1 << 20, PendingBytes: 30}}}
	if actual := caller.countVisibleBacklog(queue); actual != 130 {
		t.Errorf("the backlog has %d bytes, expected 130", actual)
	}
}

func TestPushSharesTheLinkWithAnotherCustomersBacklog(t *testing.T) {
	const backlogBytes, pushBytes = 12 << 20, 4 << 20
	queue := shard.QueueInfo{Customers: []shard.CustomerUsage{{Customer: 2, PriorityBytes: map[fleet.Priority]int64{fleet.PriorityNormal: backlogBytes}}}}
	for priority, expected := range map[fleet.Priority]uint64{fleet.PriorityNormal: pushBytes, fleet.PriorityBulk: backlogBytes} {
		if actual := countBytesBeforePush(queue, custody.Class{Customer: 1, Priority: priority}, pushBytes); actual != expected {
			t.Errorf("%d bytes precede the end of a %s push, expected %d", actual, priority, expected)
		}
	}
}
