package client

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// observerBatchCount is the number of attachments whose observers are prefetched together.
const observerBatchCount = 32

// edgeAttachment is a Handle for an edge's loop.
type edgeAttachment struct {
	*Handle
	service *edgeService
	// isChangePosted says that the edge's loop has yet to call observer.
	isChangePosted atomic.Bool
	observer       shard.StatusObserver
}

// changeList passes the attachments whose status has changed to the edge's loop, in one callback.
type changeList struct {
	mutex sync.Mutex
	// reportChanges is posted while pending is not empty.
	pending       []*edgeAttachment
	reportChanges func()
	// spare belongs to the edge's loop.
	spare []*edgeAttachment
}

func (l *changeList) addChange(changed *edgeAttachment, source, target loop.Loop) {
	l.mutex.Lock()
	l.pending = append(l.pending, changed)
	isFirst := len(l.pending) == 1
	if l.mutex.Unlock(); isFirst {
		target.PostFrom(source, l.reportChanges)
	}
}

func (l *changeList) callObservers() {
	l.mutex.Lock()
	changed := l.pending
	l.pending = l.spare
	l.mutex.Unlock()
	for batch := range slices.Chunk(changed, observerBatchCount) {
		for _, a := range batch {
			prefetch.LoadObject(a)
		}
		for _, a := range batch {
			prefetch.LoadPointee(a.observer, 1)
		}
		for _, a := range batch {
			if a.isChangePosted.Store(false); a.observer != nil {
				a.observer.HandleStatusChange()
			}
		}
	}
	clear(changed)
	l.spare = changed[:0]
}

// newEdgeAttachment runs on the handle's loop.
func newEdgeAttachment(service *edgeService, handle *Handle) *edgeAttachment {
	handle.edge.Handle, handle.edge.service = handle, service
	return &handle.edge
}

// reportChange runs on the handle's loop.
func (a *edgeAttachment) reportChange() {
	if !a.isChangePosted.Swap(true) {
		a.service.changes.addChange(a, a.host.config.Loop, a.service.loop)
	}
}

func (a *edgeAttachment) Prefetch(level int) {
	switch level {
	case 0:
		prefetch.LoadObject(a)
	case 1:
		prefetch.LoadFields(&a.host, &a.input)
		prefetch.LoadObject(&a.info.Spec.Priority)
	default:
		a.mutex.Lock()
		prefetch.LoadSpareCapacity(a.input.tail, maxKeptInputBytes)
		a.mutex.Unlock()
	}
}

func (a *edgeAttachment) GetInfo() *custody.StreamInfo              { return &a.info }
func (a *edgeAttachment) SetObserver(observer shard.StatusObserver) { a.observer = observer }
func (a *edgeAttachment) CloseUnclaimed()                           { a.host.config.Loop.Post(a.offerToOwner) }

func (a *edgeAttachment) Read(offset, maxBufferedBytes uint64, done func([]byte, error)) (cancel func()) {
	var cancelRead func() // It belongs to the handle's loop.
	isCancelled := false
	finish := forwardResult(a.service, func(data []byte, err error) {
		if !isCancelled {
			done(data, err)
		}
	})
	a.host.config.Loop.Post(func() { cancelRead = a.StartRead(offset, maxBufferedBytes, finish) })
	return func() {
		isCancelled = true
		a.host.config.Loop.Post(func() { cancelRead() })
	}
}

func (a *edgeAttachment) SaveConnection(request custody.Attach, done func(error)) {
	a.host.config.Loop.Post(func() { a.StartSaveConnection(request, a.service.forwardError(done)) })
}

func (a *edgeAttachment) Detach(request shard.Detachment, done func(error)) {
	a.StartDetach(request, a.service.forwardError(done))
}
