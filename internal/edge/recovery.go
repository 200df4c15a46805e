package edge

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const (
	maxPacedRebuilds = 128
	maxLookupCount   = 256
	maxSlotDuration  = 200 * time.Millisecond
)

// prefetchDelay exceeds the duration of a claim within one site.
const prefetchDelay = 20 * time.Millisecond

func (p *peer) handleUnknownFlow(request *tcp.Request) bool {
	if p.resolveListedFlow(request) {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return false
	}
	p.unknownFlows = append(p.unknownFlows, request) // tcp bounds the unresolved requests.
	if !p.isLookupRunning {
		p.isLookupRunning = p.workers.startTask(p.resolveUnknownFlows)
	}
	return true
}

func (p *peer) hasUnknownFlows() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.unknownFlows) > 0
}

func (p *peer) takeUnknownFlows() []*tcp.Request {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	requests := p.unknownFlows
	p.unknownFlows, p.isLookupRunning = nil, requests != nil
	return requests
}

// acquireSlots waits for count of slots. They are freed after maxSlotDuration at the latest,
// so that an unavailable shard does not delay the others.
func (p *peer) acquireSlots(slots *semaphore.Weighted, count int) (slotContext context.Context, free func(), err error) {
	if err := slots.Acquire(p.ctx, int64(count)); err != nil {
		return nil, nil, err
	}
	slotContext, free = context.WithTimeout(p.ctx, maxSlotDuration)
	context.AfterFunc(slotContext, func() { slots.Release(int64(count)) })
	return slotContext, free, nil
}

// lookUpConnections passes visit the peer's connections. A device's come as each shard answers, so that a slow shard delays only its own.
func (p *peer) lookUpConnections(visit func([]custody.StreamInfo)) error {
	_, free, err := p.acquireSlots(p.edge.lookupSlots, 1)
	if err != nil {
		return err
	}
	defer free()
	return p.edge.service.VisitConnections(p.ctx, p.device, true, visit)
}

// prefetchConnections overlaps a lookup with a slow claim, which saves a commit's duration between distant gateways.
func (p *peer) prefetchConnections() {
	select {
	case <-p.claimed:
	case <-p.ctx.Done():
	case <-time.After(prefetchDelay):
		if p.edge.lookupSlots.TryAcquire(maxLookupCount / 2) {
			p.edge.lookupSlots.Release(maxLookupCount / 2)
		} else {
			return // The claim is slow because of the load, which a second lookup would raise.
		}
		// recoverConnections repeats the lookup, and paces the streams that wait for a pass.
		isWaiting := func(info custody.StreamInfo) bool { return info.State == custody.StateQueued && info.SavedBytes > 0 }
		_ = p.edge.service.VisitConnections(p.ctx, p.device, false, func(infos []custody.StreamInfo) {
			if waitForSignal(p.ctx, p.claimed) {
				p.rebuildConnections(slices.DeleteFunc(slices.Clone(infos), isWaiting), false)
			}
		})
	}
}

// recoverConnections rebuilds all connections of a new peer, since one that only receives stays silent.
func (p *peer) recoverConnections() {
	rebuild := func(infos []custody.StreamInfo) { p.rebuildConnections(infos, !p.isPayload() && !p.hasUnknownFlows()) }
	err := p.lookUpConnections(rebuild)
	for err != nil && p.isPayload() && sleep.For(p.ctx, retryInterval) == nil { // Its committed handshakes precede all new dials.
		err = p.lookUpConnections(rebuild)
	}
	close(p.listed)
	for err != nil && sleep.For(p.ctx, retryInterval) == nil {
		err = p.lookUpConnections(rebuild)
	}
	p.resolveUnknownFlows()
}

// resolveUnknownFlows answers all waiting requests with one lookup at a time.
func (p *peer) resolveUnknownFlows() {
	for requests := p.takeUnknownFlows(); requests != nil; requests = p.takeUnknownFlows() {
		if requests = slices.DeleteFunc(requests, p.resolveListedFlow); len(requests) == 0 {
			continue
		}
		isRecorded := map[tcp.Flow]bool{}
		err := p.lookUpConnections(func(infos []custody.StreamInfo) { maps.Copy(isRecorded, p.rebuildConnections(infos, false)) })
		for _, request := range requests {
			if err == nil && !isRecorded[request.Flow] {
				p.edge.incrementCounter(unknownFlowResets)
				request.Reset()
			}
			request.Ignore()
		}
		_ = sleep.For(p.ctx, retryInterval)
	}
}

// resolveListedFlow returns true if an earlier lookup has found the request's flow. The peer is active, so none of its rebuilds stays deferred.
func (p *peer) resolveListedFlow(request *tcp.Request) bool {
	if _, isDeferred := p.deferredFlows.Load(request.Flow); isDeferred {
		for _, connection := range p.deferredFlows.Range {
			p.startRebuild(connection.(recordedConnection))
		}
	}
	p.mutex.Lock()
	_, isReserved := p.flows[request.Flow]
	p.mutex.Unlock()
	if isReserved {
		request.Ignore()
	}
	return isReserved
}

// recordedConnection is an established connection that custody has listed.
type recordedConnection struct {
	stream fleet.StreamID
	record tcp.Record
	// mayBeHalfOpen says that custody has no proof that a payload has accepted the connection.
	mayBeHalfOpen bool
	class         orderClass
}

// rebuildConnections serves the peer's established connections among infos, and returns all of its recorded flows.
// If isPaced is set, the streams that wait for a pass follow in the background.
func (p *peer) rebuildConnections(infos []custody.StreamInfo, isPaced bool) map[tcp.Flow]bool {
	isRecorded := map[tcp.Flow]bool{}
	var queued []recordedConnection
	if p.isPayload() {
		slices.SortFunc(infos, func(a, b custody.StreamInfo) int { return cmp.Compare(a.ID.Number, b.ID.Number) })
	}
	if connect := p.connect.Load(); connect != nil && len(infos) > 0 {
		p.workers.startTask(*connect)
	}
	for _, info := range infos {
		record, err := tcp.DecodeRecord(info.Connection)
		if err != nil {
			slog.Warn("cannot decode connection record", "stream", info.ID, "error", err)
		}
		if err != nil || record.Flow.Peer.Addr() != p.address {
			continue
		}
		switch isRecorded[record.Flow] = true; {
		case !info.IsEstablished:
		case isPaced && info.State == custody.StateQueued:
			queued = append(queued, recordedConnection{stream: info.ID, record: record})
			p.deferredFlows.Store(record.Flow, queued[len(queued)-1])
		default:
			mayBeHalfOpen := p.isPayload() && record.IsActive && info.SavedBytes == 0 && info.ReplyDeliveredBytes == 0
			p.startRebuild(recordedConnection{info.ID, record, mayBeHalfOpen, buildOrderClass(&info.Spec)})
		}
	}
	if len(queued) > 0 {
		p.workers.startTask(func() { p.rebuildPacedConnections(queued) })
	}
	return isRecorded
}

// rebuildPacedConnections limits the commits in flight for all peers together, so that a takeover of
// thousands of idle connections does not delay live passes. A segment from the peer bypasses it.
func (p *peer) rebuildPacedConnections(connections []recordedConnection) {
	for batch := range slices.Chunk(connections, maxPacedRebuilds/4) {
		slotContext, free, err := p.acquireSlots(p.edge.rebuildSlots, len(batch))
		if err != nil {
			return
		}
		var attempts []<-chan struct{}
		for _, connection := range batch {
			attempts = append(attempts, p.startRebuild(connection))
		}
		for _, finished := range attempts {
			waitForSignal(slotContext, finished)
		}
		free()
	}
}

// startRebuild serves a connection unless another goroutine does. The result is closed once no commit is pending for that.
func (p *peer) startRebuild(connection recordedConnection) <-chan struct{} {
	defer p.deferredFlows.Delete(connection.record.Flow)
	p.mutex.Lock()
	isOpening := p.opening[connection.record]
	p.mutex.Unlock()
	finished := make(chan struct{})
	if isOpening || !p.reserveStream(connection.stream) {
		close(finished)
		return finished
	}
	p.reserveFlow(connection.stream, connection.record.Flow)
	var order *queuedDial
	select {
	case <-p.listed: // New dials have begun, and none of them precedes this connection.
	default:
		if connection.mayBeHalfOpen {
			order = p.getDialQueue(connection.class).appendCommitted(connection.stream, connection.record.Flow)
		}
	}
	p.submitRequest(overload.KindRebuild, overload.RebuildCost, func(admission *overload.Request, _ bool) {
		p.startAdmittedTask(admission, func() {
			s := p.commitAttachment(connection.stream, order)
			p.edge.limiter.Finish(admission)
			if close(finished); s != nil {
				s.serveAttachment()
			}
		})
	})
	return finished
}
