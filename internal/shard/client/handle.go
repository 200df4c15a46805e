package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// Delivery progress costs a commit, so it is recorded only after this time or this many bytes.
const (
	ProgressInterval = 250 * time.Millisecond
	progressBytes    = 4 << 20
)

// FinalACKTimeout is how long the answer to Status.OverdueAt waits for the ACK of bytes that were transmitted in time.
const FinalACKTimeout = time.Second

// Handle implements Attachment. Its Start methods and SetObserver are for code on the loop.
type Handle struct {
	// A small write reads the fields up to info.Spec.
	host           *Host
	id, ownerEpoch uint64

	mutex  sync.Mutex
	status shard.Status // written only on the loop
	// changed is nil until GetStatus needs it.
	changed chan struct{}
	input   writeInput

	// edge is zero unless an edge has the handle.
	edge edgeAttachment

	// The remaining fields belong to the loop, except for info, which is constant, and for progress and dueOffset, which mutex guards.
	Version  protocol.StatusVersion
	observer func()
	isClosed bool
	writes   writeQueue
	direct   directState
	info     custody.StreamInfo

	Calls      map[uint64]func()
	lastCallID uint64
	blockedEnd uint64

	// progress is committed once it reaches dueOffset, which is 0 while progressTimer is not armed.
	progress          custody.MarkDelivered
	dueOffset         uint64
	sentProgress      custody.MarkDelivered
	isProgressPending bool
	progressTimer     loop.Timer
}

// prefetchHandles starts to load what a small write and its reply read.
func prefetchHandles(handles []*Handle) {
	for _, handle := range handles {
		prefetch.LoadFields(&handle.host, &handle.info.Spec)
	}
}

func (h *Host) NewHandle(reply protocol.StreamReply, err error, ownerEpoch uint64) (*Handle, error) {
	if err != nil {
		return nil, err
	}
	if reply.Info == nil {
		return nil, shard.ErrNotFound
	}
	handle := &Handle{host: h, info: *reply.Info, ownerEpoch: ownerEpoch, Calls: map[uint64]func(){}}
	h.handleCount.Add(1)
	h.LastCounter++
	handle.id = h.Incarnation + h.LastCounter
	handle.progressTimer = h.config.Loop.NewTimer(handle.endProgressInterval)
	handle.writes.stallTimer = *h.newQuorumTimer(handle.info.ID.Spacecraft, StallTimeout, handle.reportStall)
	handle.writes.customer = h.writes.getCustomerWrites(handle)
	if handle.writes.isHashed = handle.info.IsHashed; handle.writes.isHashed {
		handle.writes.end, handle.writes.hash = handle.info.SavedBytes, api.ContentHash(handle.info.ContentHash)
		handle.input.end = handle.writes.end
	}
	handle.acceptReply(reply, nil)
	handle.watchStatus()
	return handle, nil
}

// GetInfo implements Attachment.
func (h *Handle) GetInfo() custody.StreamInfo { return h.info }

// GetClusterTime implements shard.EdgeAttachment.
func (h *Handle) GetClusterTime() fleet.Time { return h.host.config.Clock.Now() }

// GetStatus implements Attachment.
func (h *Handle) GetStatus() (shard.Status, <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	return h.status, h.changed
}

// PeekStatus returns the latest status.
func (h *Handle) PeekStatus() shard.Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.status
}

// SetObserver sets, on the loop, a callback that runs there right after each change of the status.
// It must not block, and may call only the methods of Attachment that do not block either.
func (h *Handle) SetObserver(callback func()) { h.observer = callback }

func (h *Handle) publishStatus(status shard.Status) {
	if status.Saved > h.status.Saved && h.writes.pendingCount > 0 { // A delayed append is saved in pieces before it is answered.
		h.writes.endStall()
		h.writes.stallTimer.start()
	}
	if status.IsStalled = h.writes.isStalled; status == h.status {
		return
	}
	h.mutex.Lock()
	if h.changed != nil {
		close(h.changed)
	}
	h.status, h.changed = status, nil
	h.mutex.Unlock()
	if h.direct.retryRead != nil {
		h.direct.retryRead()
	}
	if h.observer != nil {
		h.observer()
	}
	if h.edge.service != nil {
		h.edge.reportChange()
	}
}

func (h *Handle) BuildKey() protocol.AttachmentKey {
	return protocol.AttachmentKey{Stream: h.info.ID, OwnerEpoch: h.ownerEpoch, Credit: h.status.Credit, HandleID: h.id}
}

// callLeader makes a call that lasts until it is answered or the handle closes.
func callLeader[Request any](h *Handle, method rpc.Method[Request, protocol.StreamReply], request Request, onSuccess func()) {
	if h.isClosed {
		return
	}
	h.lastCallID++
	callID, options := h.lastCallID, buildOptions(h.info.Spec.Customer)
	if string(method) == string(protocol.MethodWatch) {
		options.IsLongPoll, options.Cost = true, 1
	}
	h.Calls[callID] = CallForStream(h.host, h.info.ID, method, request, options, func(reply protocol.StreamReply, err error) {
		delete(h.Calls, callID)
		if h.acceptReply(reply, err); err == nil {
			onSuccess()
		}
	})
}

func (h *Handle) acceptReply(reply protocol.StreamReply, err error) {
	status := h.status
	switch {
	case h.isClosed:
		return
	case err != nil:
		status.Err = err
		defer h.CloseOnLoop()
	case reply.Status != nil && h.Version.IsBefore(reply.Version):
		status, h.Version = h.applyDirect(*reply.Status), reply.Version
		status.Credit = max(status.Credit, h.status.Credit)
	case h.Version.IsBefore(reply.Version): // A new leader asks for another watch, with the current credit.
		h.Version = reply.Version
	}
	if overdueAt := status.OverdueAt; overdueAt != h.status.OverdueAt && overdueAt != 0 {
		h.host.config.Loop.NewTimer(func() { h.answerProgressRequest(overdueAt) }).Reset(FinalACKTimeout)
	}
	if h.publishStatus(status); err == nil && status.IsReadableFinal {
		h.sendDueProgress() // The FIN waits for it.
	}
}

func (h *Handle) watchStatus() {
	callLeader(h, protocol.MethodWatch, protocol.WatchRequest{Attachment: h.BuildKey(), Known: h.Version, BlockedEnd: h.blockedEnd}, h.watchStatus)
}

// ReportBlockedByte implements Attachment. The watch in progress cannot say it, so one more does.
func (h *Handle) ReportBlockedByte(offset uint64) {
	h.host.config.Loop.Post(func() {
		if offset >= h.blockedEnd {
			h.blockedEnd = offset + 1
			callLeader(h, protocol.MethodWatch, protocol.WatchRequest{Attachment: h.BuildKey(), Known: h.Version, BlockedEnd: h.blockedEnd}, func() {})
		}
	})
}

// MarkDelivered implements Attachment. It runs for each ACK, so it wakes the loop only if a commit is due.
func (h *Handle) MarkDelivered(offset uint64, isComplete bool) {
	h.mutex.Lock()
	h.progress = custody.MarkDelivered{Offset: max(offset, h.progress.Offset), IsComplete: isComplete || h.progress.IsComplete}
	h.mutex.Unlock()
	if _, isDue := h.getProgress(); isDue {
		h.host.config.Loop.Post(h.sendDueProgress)
	}
}

func (h *Handle) getProgress() (progress custody.MarkDelivered, isDue bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.progress, h.progress.Offset >= h.dueOffset || h.status.IsReadableFinal && h.progress.Offset >= h.status.Readable
}

func (h *Handle) setDueOffset(offset uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dueOffset = offset
}

func (h *Handle) endProgressInterval() {
	h.setDueOffset(0)
	h.sendDueProgress()
}

func (h *Handle) sendDueProgress() {
	progress, isDue := h.getProgress()
	if !isDue || h.isProgressPending || progress == h.sentProgress {
		return
	}
	h.sentProgress, h.isProgressPending = progress, true
	h.setDueOffset(progress.Offset + progressBytes)
	// All gateways record progress at the same instants, so that their streams share messages and commits.
	h.progressTimer.Reset(ProgressInterval - time.Duration(h.host.config.Clock.Now())%ProgressInterval)
	if b := h.direct.buffer; b != nil {
		b.releaseAckedSegments()
		b.raiseReadLimit(b.computeLeadBytes())
	}
	callLeader(h, protocol.MethodCommand, custody.Command{Stream: h.info.ID, OwnerEpoch: h.ownerEpoch, Operation: &progress}, func() {
		h.isProgressPending = false
		h.sendDueProgress()
	})
}

func (h *Handle) answerProgressRequest(overdueAt fleet.Time) {
	progress, _ := h.getProgress()
	if progress.OverdueAt = overdueAt; overdueAt == h.status.OverdueAt {
		callLeader(h, protocol.MethodCommand, custody.Command{Stream: h.info.ID, OwnerEpoch: h.ownerEpoch, Operation: &progress}, func() {})
	}
}

// StartSaveConnection is Attachment.SaveConnection for code on the loop.
func (h *Handle) StartSaveConnection(request custody.Attach, done func(error)) {
	h.SendCommand(custody.Command{Operation: &request}, done)
}

// SaveConnection implements Attachment.
func (h *Handle) SaveConnection(ctx context.Context, request custody.Attach) error {
	return h.awaitError(ctx, func(done func(error)) { h.StartSaveConnection(request, done) })
}

// Confirm implements Attachment.
func (h *Handle) Confirm() {
	h.host.config.Loop.Post(func() {
		h.SendCommand(custody.Command{Operation: &custody.Confirm{}}, func(error) {})
	})
}

// OrderByFirstUse implements shard.EdgeAttachment. A leader of release 0.4 does not answer.
func (h *Handle) OrderByFirstUse() {
	const timeout = 10 * time.Second
	h.host.config.Loop.Post(func() {
		options := buildOptions(h.info.Spec.Customer)
		options.Timeout = timeout
		h.host.SendCommand(custody.Command{Stream: h.info.ID, Operation: &custody.OrderByFirstUse{}}, options, func(protocol.StreamReply, error) {})
	})
}

// StartDetach is Attachment.Detach for code on the loop. It follows the calls posted before it.
func (h *Handle) StartDetach(request shard.Detachment, done func(error)) {
	h.host.config.Loop.Post(func() {
		h.runAfterWrites(func() {
			progress, _ := h.getProgress()
			if progress.IsComplete {
				request.Stop = custody.StopComplete
			}
			detach := &custody.Detach{Stop: request.Stop, Delivered: max(request.Delivered, progress.Offset), Sent: request.Sent, StopDetail: request.StopDetail}
			h.SendCommand(custody.Command{Operation: detach}, func(err error) {
				h.CloseOnLoop()
				done(err)
			})
		})
	})
}

// Detach implements Attachment. If ctx ends first, the detachment still completes.
func (h *Handle) Detach(ctx context.Context, request shard.Detachment) error {
	return h.awaitError(ctx, func(done func(error)) { h.StartDetach(request, done) })
}

func (h *Handle) SendCommand(command custody.Command, done func(error)) {
	command.Stream, command.OwnerEpoch = h.info.ID, h.ownerEpoch
	h.host.SendCommand(command, buildOptions(h.info.Spec.Customer), func(_ protocol.StreamReply, err error) { done(err) })
}

func (h *Handle) awaitError(ctx context.Context, start func(done func(error))) error {
	_, err := loop.Await(ctx, h.host.config.Loop, func(done func(struct{}, error)) func() {
		start(func(err error) { done(struct{}{}, err) })
		return nil
	})
	return err
}

// Close implements Attachment. Delivery progress that was marked before it is still recorded.
func (h *Handle) Close() {
	h.host.config.Loop.Post(func() {
		if progress, _ := h.getProgress(); !h.isClosed && (h.isProgressPending || progress != h.sentProgress) {
			h.SendCommand(custody.Command{Operation: &progress}, func(error) {})
		}
		wasOpen := !h.isClosed
		if h.CloseOnLoop(); wasOpen {
			h.returnCredit()
		}
	})
}

func (h *Handle) CloseOnLoop() {
	if !h.isClosed {
		h.host.handleCount.Add(-1)
	}
	h.isClosed = true
	for _, callID := range slices.Sorted(maps.Keys(h.Calls)) {
		h.Calls[callID]()
	}
	clear(h.Calls)
	h.discardWrites()
	h.stopDirect()
}

// CloseUnclaimed closes a handle, if not nil, that no caller received. If nobody can
// find its stream again, the stream is ended too.
func (h *Handle) CloseUnclaimed(isUnreachable bool) {
	switch {
	case h == nil:
	case isUnreachable:
		// A repeat of the refused SYN may have established the connection meanwhile.
		h.SendCommand(custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, IsRefusal: true}}, func(error) { h.offerToOwner() })
	default:
		h.offerToOwner()
	}
}

// offerToOwner closes the handle, and tells the device's owner, which may have listed its connections before this one was committed.
func (h *Handle) offerToOwner() {
	if h.CloseOnLoop(); h.info.IsEstablished && !h.info.IsDetached {
		h.host.offerConnection(h.host, &h.info)
	}
}

// SaveDelivered implements Attachment. It does not wait for the status, which omits a change of Delivered alone during a download.
func (h *Handle) SaveDelivered(ctx context.Context, offset uint64, isComplete bool) (uint64, error) {
	command := custody.Command{Stream: h.info.ID, OwnerEpoch: h.ownerEpoch, Operation: &custody.MarkDelivered{Offset: offset, IsComplete: isComplete}}
	info, err := loop.Await(ctx, h.host.config.Loop, func(done func(custody.StreamInfo, error)) func() {
		return StartFetchInfo(h.host, h.info.ID, protocol.MethodChangeStream, protocol.ChangeRequest{Command: command}, buildOptions(h.info.Spec.Customer), done)
	})
	return info.ReplyDeliveredBytes, err
}

// returnCredit tells the leader that h has closed, because the cancellation of its watch looks like the loss of its gateway.
func (h *Handle) returnCredit() {
	if s := &h.status; s.Credit > s.Saved && !s.IsFINSaved && !s.IsWriteCut && !h.info.IsEstablished {
		CallForStream(h.host, h.info.ID, protocol.MethodReturnCredit, h.BuildKey(), buildOptions(h.info.Spec.Customer), func(protocol.StreamReply, error) {})
	}
}
