// Package merge schedules the merges of small extents, which shrink the index of the backlog (journal/backlog-memory.md).
package merge

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const (
	// Bytes that a pass or a reader takes within Delay are not rewritten.
	Delay = 2 * time.Second
	// The merges in progress hold at most maxActiveMergeBytes, and each counts as at least minMergeBytes.
	maxActiveMergeBytes = 2 << 20
	minMergeBytes       = 2 << 10
	// mergeSliceLength is small, because a merge reads many extents.
	mergeSliceLength = loop.SliceLength / 16
	// Slices follow each other at once only as far as new extents require. Any other backlog, such as a new leader's, gets one in each sliceInterval.
	sliceInterval = 100 * time.Millisecond
	// A node with this many extents merges sooner, and also writes that were far apart.
	LargeIndexExtentCount = 1 << 17
	// Merging large extents writes and replicates every upload twice. So it waits until the index has this many more
	// extents for each stream, which is when it takes about as much memory as the streams' other records.
	SpareExtentsPerStream = 48
	// With fewer extents than that for each stream, and far from the limits of the index, only those below smallExtentBytes are merged.
	smallExtentBytes = 4 << 10
	coarseMergeDelay = Delay / 4
	// A merge costs as much as several writes, so it waits for BatchLength new extents, or for MaxCollectionTime.
	BatchLength       = 16
	MaxCollectionTime = 30 * time.Second
	// maxRecentBytes limits mergeTask.recent.
	maxRecentBytes = 4 << 10
)

// mergeKey names one direction of a stream.
type mergeKey struct {
	queue     *Queue
	number    uint64
	isInbound bool
}

// mergeTask collects new extents. Then it has the offsets from start to end, whose runs have not been examined. end is set when the task is due.
type mergeTask struct {
	mergeKey
	// newCount counts the extents since the task was last due.
	newCount     int
	isCollecting bool
	// recent has the stream's bytes from recentStart, which saves reading each small write from an entry of its own.
	recent      []byte
	recentStart uint64

	start, end  uint64
	scheduledAt time.Duration
	activeBytes int
}

// Index limits and merges the extents of all shards of a host.
type Index struct {
	loop   loop.Loop
	totals *leader.Totals

	// taskCount counts the tasks that collect, wait or are active. tasks has those that wait.
	taskCount   int
	collecting  *loop.WorkQueue[*mergeTask]
	tasks       []*mergeTask
	activeBytes int
	timer       loop.Timer
	// newExtentCount counts the extents that no slice has been started for.
	newExtentCount int
}

// NewIndex reads the size of the node's index from totals.
func NewIndex(target loop.Loop, totals *leader.Totals) *Index {
	x := &Index{loop: target, totals: totals}
	x.timer, x.collecting = target.NewTimer(x.startDueMerges), loop.NewWorkQueue(target, MaxCollectionTime, x.endCollection)
	return x
}

// Queue is one queue's part of an Index.
type Queue struct {
	*leader.Context
	index  *Index
	window *credit.Window
	// These have the queue's tasks by stream number.
	outboundTasks, inboundTasks idmap.Map[uint64, mergeTask]
}

func (q *Queue) getTasks(isInbound bool) *idmap.Map[uint64, mergeTask] {
	if isInbound {
		return &q.inboundTasks
	}
	return &q.outboundTasks
}

// PrefetchSlot is the first of three steps that load what AddExtent and KeepBytes read for an outbound extent.
func (q *Queue) PrefetchSlot(number uint64) { q.outboundTasks.Prefetch(number) }

// PrefetchTask follows PrefetchSlot.
func (q *Queue) PrefetchTask(number uint64) { prefetch.LoadObject(q.outboundTasks.Get(number)) }

// PrefetchRecentBytes follows PrefetchTask.
func (q *Queue) PrefetchRecentBytes(number uint64) {
	const typicalWriteBytes = 128
	if task := q.outboundTasks.Get(number); task != nil {
		prefetch.LoadSpareCapacity(task.recent, typicalWriteBytes)
	}
}

// AddQueue takes the shard's window for received bytes, from which large merges get their credit.
func (x *Index) AddQueue(context *leader.Context, window *credit.Window) *Queue {
	return &Queue{Context: context, index: x, window: window}
}

// IsIdle reports whether no task collects, waits or is active.
func (x *Index) IsIdle() bool {
	return x.taskCount == 0 && x.activeBytes == 0 && !x.timer.IsArmed()
}

// AddExtent has the bytes that are saved from start on examined, with the run that they may have ended.
func (q *Queue) AddExtent(stream *custody.Stream, isInbound bool, start uint64) {
	x := q.index
	if stream == nil {
		return
	}
	task := q.getTasks(isInbound).Get(stream.ID.Number)
	if task == nil && len(stream.GetBuffer(isInbound).Extents) < custody.MinRunExtentCount {
		return
	}
	if task == nil {
		task = x.addTask(mergeKey{q, stream.ID.Number, isInbound}, start)
	}
	x.newExtentCount = min(x.newExtentCount+1, (len(x.tasks)+mergeSliceLength)*BatchLength)
	if task.newCount++; task.newCount >= BatchLength {
		x.endCollection(task)
	}
}

func (x *Index) addTask(key mergeKey, start uint64) *mergeTask {
	task := &mergeTask{mergeKey: key}
	key.queue.getTasks(key.isInbound).Set(key.number, task)
	x.taskCount++
	x.startCollection(task, start)
	return task
}

func (x *Index) removeTask(task *mergeTask) {
	task.queue.getTasks(task.isInbound).Delete(task.number)
	x.taskCount--
}

func (x *Index) startCollection(task *mergeTask, start uint64) {
	task.isCollecting, task.start, task.end = true, max(start, 1)-1, 0
	x.collecting.Add(task)
}

// endCollection has task wait for the merge delay, or ends it if its stream has saved nothing since it was last due.
func (x *Index) endCollection(task *mergeTask) {
	switch {
	case !task.isCollecting:
	case task.newCount == 0:
		task.isCollecting = false
		x.removeTask(task)
	default:
		task.isCollecting = false
		x.queueTask(task)
	}
}

func (x *Index) queueTask(task *mergeTask) {
	task.scheduledAt, x.tasks = x.loop.Now(), append(x.tasks, task)
	loop.ArmTimer(x.timer, coarseMergeDelay)
}

// KeepBytes takes the body of a new outbound extent that starts at the end of the previous one.
func (q *Queue) KeepBytes(number, offset uint64, body []byte) {
	task := q.outboundTasks.Get(number)
	switch {
	case task == nil:
		return
	case len(body) >= protocol.MinBulkPieceBytes:
		task.recent = nil
		return
	case offset != task.recentStart+uint64(len(task.recent)):
		task.recent, task.recentStart = task.recent[:0], offset
	case len(task.recent)+len(body) > maxRecentBytes:
		count := len(task.recent) / 2
		task.recent, task.recentStart = slices.Delete(task.recent, 0, count), task.recentStart+uint64(count)
	}
	task.recent = append(task.recent, body...)
}

// RestoreMerges schedules the runs that an earlier leader may have left unmerged.
func (q *Queue) RestoreMerges(stream *custody.Stream) {
	x := q.index
	for _, isInbound := range []bool{false, true} {
		if buffer := stream.GetBuffer(isInbound); len(buffer.Extents) >= custody.MinRunExtentCount &&
			uint64(len(buffer.Extents)) > buffer.CountHeldBytes()/admission.LargeExtentBytes && q.getTasks(isInbound).Get(stream.ID.Number) == nil {
			task := x.addTask(mergeKey{q, stream.ID.Number, isInbound}, buffer.Start)
			// The earlier leader would still have collected a shorter run, and reading it now would prolong the failover.
			if task.newCount = 1; len(buffer.Extents) >= 2*BatchLength {
				x.endCollection(task)
			}
		}
	}
}

func (x *Index) isIndexLarge() bool {
	return x.totals.ExtentCount.Load() >= LargeIndexExtentCount
}

func (x *Index) selectScope(customer fleet.CustomerID) custody.MergeScope {
	scope, totals := custody.MergeScope{MaxExtentBytes: admission.LargeExtentBytes, IsCoarse: x.isIndexLarge()}, x.totals
	switch surplusCount := totals.ExtentCount.Load() - SpareExtentsPerStream*totals.StreamCount.Load(); {
	case surplusCount >= LargeIndexExtentCount:
		scope.MaxExtentBytes = custody.RunBlockBytes
	case surplusCount < 0 && totals.IsExtentIndexFarFromFull(customer):
		scope.MaxExtentBytes = smallExtentBytes
	}
	return scope
}

func (x *Index) getMergeDelay() time.Duration {
	if x.isIndexLarge() {
		return coarseMergeDelay
	}
	return Delay
}

func (x *Index) startDueMerges() {
	for count := 0; len(x.tasks) > 0 && x.activeBytes < maxActiveMergeBytes; count++ {
		task := x.tasks[0]
		if x.loop.Now() < task.scheduledAt+x.getMergeDelay() {
			x.timer.Reset(coarseMergeDelay) // The merges that become due meanwhile then share entries.
			return
		}
		if count == mergeSliceLength {
			x.scheduleSlice()
			return
		}
		x.tasks[0], x.tasks, task.newCount = nil, x.tasks[1:], 0
		task.mergeNextRun()
	}
}

func (x *Index) scheduleSlice() {
	const sliceExtentCount = mergeSliceLength * BatchLength
	if x.newExtentCount < sliceExtentCount {
		x.timer.Reset(sliceInterval)
		return
	}
	x.newExtentCount -= sliceExtentCount
	x.timer.Reset(0)
}

func (t *mergeTask) mergeNextRun() {
	q, x := t.queue, t.queue.index
	stream := q.Queue.GetStream(t.number)
	if t.activeBytes > 0 && x.activeBytes >= maxActiveMergeBytes {
		x.timer.Reset(0)
	}
	x.activeBytes, t.activeBytes = x.activeBytes-t.activeBytes, 0
	if stream == nil || q.IsStopped {
		x.removeTask(t)
		return
	}
	t.end = cmp.Or(t.end, stream.GetBuffer(t.isInbound).Saved)
	run, offset := stream.FindMergeableRun(t.isInbound, t.start, t.end, x.selectScope(stream.Spec.Customer))
	if q.window.HasBacklog() {
		run, offset = omitLargeExtents(run, offset)
	}
	if len(run) >= custody.MinRunExtentCount && q.Shard.GetFreeBytes() == 0 {
		t.start, t.end = offset, 0
		x.queueTask(t)
		return
	}
	if len(run) >= custody.MinRunExtentCount {
		t.start = run[len(run)-1].End
		t.activeBytes = max(int(t.start-offset), minMergeBytes)
		x.activeBytes += t.activeBytes
		t.readRun(run, offset, make([]byte, 0, t.start-offset))
		return
	}
	if x.startCollection(t, t.end); t.newCount >= BatchLength {
		x.endCollection(t)
	}
}

// omitLargeExtents shortens a run that starts at offset, so that a slow writer's merge needs no network credit.
// Merges that wait for credit use up maxActiveMergeBytes, and the index then grows until writes are refused.
func omitLargeExtents(run []custody.Extent, offset uint64) ([]custody.Extent, uint64) {
	for len(run) > 0 && run[len(run)-1].End-offset > protocol.MaxSmallBodyBytes && run[0].End-offset >= minMergeBytes {
		run, offset = run[1:], run[0].End
	}
	return run, offset
}

// readRun appends the bytes of extents to merged, which starts at offset and will end at t.start, and then proposes it.
func (t *mergeTask) readRun(extents []custody.Extent, offset uint64, merged []byte) {
	start, end, recentEnd := offset+uint64(len(merged)), t.start, t.recentStart+uint64(len(t.recent))
	if start == end {
		t.proposeMerge(offset, merged)
		return
	}
	if t.recentStart <= start && end <= recentEnd {
		t.proposeMerge(offset, append(merged, t.recent[start-t.recentStart:end-t.recentStart]...))
		return
	}
	q, count := t.queue, 1
	for count < min(len(extents), leader.MaxReadExtentCount) && (extents[count-1].End < t.recentStart || end > recentEnd) {
		count++
	}
	q.Shard.ReadExtents(q.BuildID(t.number), extents[:count], start, func(data []byte) {
		if data == nil || q.IsStopped {
			t.mergeNextRun()
		} else {
			t.readRun(extents[count:], offset, append(merged, data...))
		}
	})
}

// trimRecent follows the read of a run from start to end. It keeps a short run, which the next merge is likely to include.
func (t *mergeTask) trimRecent(start, end uint64) {
	if end-start > maxRecentBytes/2 {
		start = end
	}
	if count := start - t.recentStart; t.recentStart <= start && count <= uint64(len(t.recent)) {
		t.recent, t.recentStart = slices.Delete(t.recent, 0, int(count)), start
	}
}

// proposeMerge gives a large merge the network credit of one more customer's download.
func (t *mergeTask) proposeMerge(offset uint64, merged []byte) {
	t.trimRecent(offset, offset+uint64(len(merged)))
	q, transfer := t.queue, &credit.Transfer{ByteCount: int64(len(merged))}
	finish := func(*custody.Result) {
		transfer.Finish()
		t.mergeNextRun()
	}
	transfer.OnStart = func() {
		if q.IsStopped {
			finish(nil)
			return
		}
		command := custody.Command{Stream: q.BuildID(t.number), Operation: &custody.Merge{Offset: offset, IsInbound: t.isInbound}}
		q.Shard.SubmitProposal(command, merged, finish)
	}
	if len(merged) > protocol.MaxSmallBodyBytes {
		q.window.AddTransfer(transfer)
	} else {
		transfer.OnStart()
	}
}
