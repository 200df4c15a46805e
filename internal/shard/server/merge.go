package server

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file schedules the merges of small extents, which shrink the index of the backlog (journal/backlog-memory.md).

const (
	// Bytes that a pass or a reader takes within mergeDelay are not rewritten.
	mergeDelay = 2 * time.Second
	// The merges in progress hold at most maxActiveMergeBytes, and each counts as at least minMergeBytes.
	maxActiveMergeBytes = 2 << 20
	minMergeBytes       = 2 << 10
	// mergeSliceLength is small, because a merge reads many extents.
	mergeSliceLength = loop.SliceLength / 16
	// A node with this many extents merges coarsely, which rewrites the uploads of fast clients too.
	largeIndexExtentCount = 1 << 17
	coarseMergeDelay      = mergeDelay / 4
)

// mergeKey names one direction of a stream.
type mergeKey struct {
	leader    *queueContext
	number    uint64
	isInbound bool
}

// mergeTask has the offsets from start to end, whose runs have not been examined. end is set when the task is due.
type mergeTask struct {
	mergeKey
	start, end  uint64
	scheduledAt time.Duration
	activeBytes int
}

// extentIndex limits and merges the extents of all shards of a host.
type extentIndex struct {
	loop   loop.Loop
	totals *nodeTotals

	// scheduled has the keys of the tasks that wait or are active.
	scheduled   map[mergeKey]struct{}
	tasks       []mergeTask
	activeBytes int
	timer       loop.Timer
}

func newExtentIndex(target loop.Loop, totals *nodeTotals) *extentIndex {
	x := &extentIndex{loop: target, totals: totals, scheduled: map[mergeKey]struct{}{}}
	x.timer = target.NewTimer(x.startDueMerges)
	return x
}

// scheduleMerge has the bytes that are saved from start on examined after mergeDelay, with the run that they may have ended.
func (x *extentIndex) scheduleMerge(q *queueContext, stream *custody.Stream, isInbound bool, start uint64) {
	if stream == nil || len(stream.GetBuffer(isInbound).Extents) < custody.MinRunExtentCount {
		return
	}
	key := mergeKey{q, stream.ID.Number, isInbound}
	if _, isScheduled := x.scheduled[key]; isScheduled {
		return
	}
	x.scheduled[key] = struct{}{}
	x.tasks = append(x.tasks, mergeTask{mergeKey: key, start: max(start, 1) - 1, scheduledAt: q.host.config.Loop.Now()})
	loop.ArmTimer(x.timer, coarseMergeDelay)
}

// restoreMerges schedules the runs that an earlier leader may have left unmerged.
func (x *extentIndex) restoreMerges(q *queueContext, stream *custody.Stream) {
	for _, isInbound := range []bool{false, true} {
		if buffer := stream.GetBuffer(isInbound); uint64(len(buffer.Extents)) > buffer.CountHeldBytes()/admission.LargeExtentBytes {
			x.scheduleMerge(q, stream, isInbound, buffer.Start)
		}
	}
}

func (x *extentIndex) isIndexLarge() bool {
	return x.totals.extentCount.Load() >= largeIndexExtentCount
}

func (x *extentIndex) getMergeDelay() time.Duration {
	if x.isIndexLarge() {
		return coarseMergeDelay
	}
	return mergeDelay
}

func (x *extentIndex) startDueMerges() {
	for count := 0; len(x.tasks) > 0 && x.activeBytes < maxActiveMergeBytes; count++ {
		task := x.tasks[0]
		if delay := task.scheduledAt + x.getMergeDelay() - x.loop.Now(); delay > 0 || count == mergeSliceLength {
			x.timer.Reset(min(delay, coarseMergeDelay))
			return
		}
		x.tasks[0], x.tasks = mergeTask{}, x.tasks[1:]
		task.mergeNextRun()
	}
}

func (t *mergeTask) mergeNextRun() {
	q, x := t.leader, t.leader.host.index
	stream := q.queue.GetStream(t.number)
	if t.activeBytes > 0 {
		x.activeBytes, t.activeBytes = x.activeBytes-t.activeBytes, 0
		x.timer.Reset(0)
	}
	if stream == nil || q.isStopped {
		delete(x.scheduled, t.mergeKey)
		return
	}
	t.end = cmp.Or(t.end, stream.GetBuffer(t.isInbound).Saved)
	run, offset := stream.FindMergeableRun(t.isInbound, t.start, t.end, x.isIndexLarge())
	if q.shard.receiveWindow.HasBacklog() {
		run, offset = omitLargeExtents(run, offset)
	}
	if len(run) >= custody.MinRunExtentCount && q.shard.getFreeBytes() == 0 {
		x.tasks = append(x.tasks, mergeTask{mergeKey: t.mergeKey, start: offset, scheduledAt: x.loop.Now()})
		loop.ArmTimer(x.timer, coarseMergeDelay)
		return
	}
	if len(run) >= custody.MinRunExtentCount {
		t.start = run[len(run)-1].End
		t.activeBytes = max(int(t.start-offset), minMergeBytes)
		x.activeBytes += t.activeBytes
		t.readRun(run, offset, make([]byte, 0, t.start-offset))
		return
	}
	if delete(x.scheduled, t.mergeKey); stream.GetBuffer(t.isInbound).Saved > t.end {
		x.scheduleMerge(q, stream, t.isInbound, t.end)
	}
}

// omitLargeExtents shortens a run that starts at offset, so that a slow writer's merge needs no network credit.
// Merges that wait for credit use up maxActiveMergeBytes, and the index then grows until writes are refused.
func omitLargeExtents(run []custody.Extent, offset uint64) ([]custody.Extent, uint64) {
	for len(run) > 0 && run[len(run)-1].End-offset > protocol.MaxSmallPayloadBytes && run[0].End-offset >= minMergeBytes {
		run, offset = run[1:], run[0].End
	}
	return run, offset
}

// readRun appends the bytes of extents to merged, which starts at offset, and then proposes it.
func (t *mergeTask) readRun(extents []custody.Extent, offset uint64, merged []byte) {
	q, count := t.leader, min(len(extents), maxReadExtentCount)
	q.shard.ReadExtents(q.buildID(t.number), extents[:count], offset+uint64(len(merged)), func(data []byte) {
		switch merged = append(merged, data...); {
		case data == nil || q.isStopped:
			t.mergeNextRun()
		case count < len(extents):
			t.readRun(extents[count:], offset, merged)
		default:
			t.proposeMerge(offset, merged)
		}
	})
}

// proposeMerge gives a large merge the network credit of one more customer's download.
func (t *mergeTask) proposeMerge(offset uint64, merged []byte) {
	q, transfer := t.leader, &credit.Transfer{ByteCount: int64(len(merged))}
	finish := func(*custody.Result) {
		transfer.Finish()
		t.mergeNextRun()
	}
	transfer.OnStart = func() {
		if q.isStopped {
			finish(nil)
			return
		}
		command := custody.Command{Stream: q.buildID(t.number), Operation: &custody.Merge{Offset: offset, IsInbound: t.isInbound}}
		q.shard.submitProposal(command, merged, finish)
	}
	if len(merged) > protocol.MaxSmallPayloadBytes {
		q.shard.receiveWindow.AddTransfer(transfer)
	} else {
		transfer.OnStart()
	}
}
