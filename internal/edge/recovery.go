package edge

import (
	"log/slog"

	"passvpn/internal/custody"
	"passvpn/internal/edge/tcpsplice"
	"passvpn/internal/sleep"
)

func (p *peer) handleUnknownFlow(request *tcpsplice.Request) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return false
	}
	p.unknownFlows = append(p.unknownFlows, request) // tcpsplice bounds the unresolved requests.
	if !p.isLookupRunning {
		p.isLookupRunning = p.workers.startTask(p.resolveUnknownFlows)
	}
	return true
}

func (p *peer) takeUnknownFlows() []*tcpsplice.Request {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	requests := p.unknownFlows
	p.unknownFlows, p.isLookupRunning = nil, requests != nil
	return requests
}

func (p *peer) listConnections() ([]custody.StreamInfo, error) {
	return p.edge.service.ListConnections(p.ctx, 0, p.device)
}

// recoverConnections rebuilds all connections of a new peer, since one that only receives stays silent.
func (p *peer) recoverConnections() {
	infos, err := p.listConnections()
	p.rebuildConnections(infos)
	close(p.listed)
	for err != nil && sleep.For(p.ctx, retryInterval) == nil {
		infos, err = p.listConnections()
		p.rebuildConnections(infos)
	}
	p.resolveUnknownFlows()
}

// resolveUnknownFlows answers all waiting requests with one lookup at a time.
func (p *peer) resolveUnknownFlows() {
	for requests := p.takeUnknownFlows(); requests != nil; requests = p.takeUnknownFlows() {
		infos, err := p.listConnections()
		isRecorded := p.rebuildConnections(infos)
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

// rebuildConnections serves the peer's established connections among infos, and returns all of its recorded flows.
func (p *peer) rebuildConnections(infos []custody.StreamInfo) map[tcpsplice.Flow]bool {
	isRecorded := map[tcpsplice.Flow]bool{}
	for _, info := range infos {
		record, err := tcpsplice.DecodeRecord(info.Connection)
		if err != nil {
			slog.Warn("cannot decode connection record", "stream", info.ID, "error", err)
		}
		if err != nil || record.Flow.Peer.Addr() != p.address {
			continue
		}
		isRecorded[record.Flow] = true
		p.mutex.Lock()
		isOpening := p.opening[record]
		p.mutex.Unlock()
		if info.IsEstablished && !isOpening && p.reserveStream(info.ID) {
			p.reserveFlow(info.ID, record.Flow)
			p.workers.startTask(func() { p.attachStream(info.ID, nil) })
		}
	}
	return isRecorded
}
