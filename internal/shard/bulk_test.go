package shard

import (
	"slices"
	"testing"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/fleet"
	"passvpn/internal/loop"
	"passvpn/internal/replication"
)

func TestBulkWindow(t *testing.T) {
	const windowCount, bulkCount = minBulkWindowBytes / maxAppendBytes, 20
	group := &manualGroup{}
	host := &Host{config: Config{Loop: loop.NewScheduler(1).NewLoop(), Clock: fleet.ClockFunc(func() fleet.Time { return 1 })}}
	q := &queueLeader{host: host, shard: &replica{group: group, host: host}, spacecraft: &fleet.Spacecraft{}, bulkQueues: map[uint64]*bulkQueue{}}
	var applied []int
	proposeBytes := func(number uint64, byteCount, label int) {
		q.proposePayload(number, custody.Command{}, make([]byte, byteCount), func(*custody.Result) { applied = append(applied, label) })
	}
	proposeBacklog := func() {
		for label := range bulkCount {
			proposeBytes(1, maxAppendBytes, label)
		}
	}
	finishProposals := func(err error) {
		for ; len(group.proposals) > 0; group.proposals = group.proposals[1:] {
			group.proposals[0](&custody.Result{}, err)
		}
		if host.bulk.inFlightBytes != 0 || len(host.bulk.turns) != 0 || len(q.bulkQueues) != 0 {
			t.Fatalf("after error %v the window is %+v, expected it empty", err, host.bulk)
		}
	}

	proposeBacklog()
	proposeBytes(1, 1, bulkCount)
	proposeBytes(2, maxAppendBytes, -2)
	proposeBytes(3, 1, -3)
	finishProposals(nil)
	if applied[windowCount] != -3 || applied[windowCount+2] != -2 {
		t.Fatalf("the order is %v, expected the other streams right after the window", applied)
	}
	if first := slices.DeleteFunc(applied, func(label int) bool { return label < 0 }); len(first) != bulkCount+1 || !slices.IsSorted(first) {
		t.Fatalf("the order within the stream is %v", first)
	}

	proposeBacklog()
	if q.StartSession(custody.PeerBoot{}); len(group.proposals) != bulkCount {
		t.Fatalf("%d payloads precede a new session, expected %d", len(group.proposals), bulkCount)
	}
	proposeBacklog()
	q.isStopped = true
	finishProposals(replication.ErrNotLeader)
}

func TestLaggingFollowerDelaysOnlyBulk(t *testing.T) {
	d := startDownload(t, nil)
	group := d.host.replicas[1].group.(*postingGroup)
	group.isThrottled = true
	d.receiveChunks(3)
	d.requireCounts(1, 1, 0) // the start of the stream
	isCommitted := false
	d.getLeader().proposeCommand(0, custody.Command{Expire: true}, nil, func(*custody.Result) { isCommitted = true })
	if d.scheduler.RunFor(time.Millisecond); !isCommitted {
		t.Fatal("a command without a payload waited for the follower")
	}

	group.isThrottled = false
	d.scheduler.RunFor(2 * deferralInterval)
	d.requireCounts(3, 3, 0)

	group.isThrottled = true
	d.getLeader().queue.GetStream(d.handle.info.ID.Number).Spec.Priority = fleet.PriorityExpedited
	d.receiveChunks(2)
	d.requireCounts(5, 5, 0)
}
