package client

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// edgeService posts an edge's calls to the loops of their hosts, and the results back.
type edgeService struct {
	*Node
	loop    loop.Loop
	changes changeList

	// mutex orders each result before or after Close.
	mutex    sync.RWMutex
	isClosed bool
}

// NewEdgeService returns the service for an edge on edgeLoop.
func (n *Node) NewEdgeService(edgeLoop loop.Loop) shard.EdgeService {
	s := &edgeService{Node: n, loop: edgeLoop}
	s.changes.reportChanges = s.changes.callObservers
	return s
}

func (s *edgeService) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
}

func (s *edgeService) postResult(callback func()) (isPosted bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.isClosed {
		s.loop.Post(callback)
	}
	return !s.isClosed
}

// forwardError returns a function for any loop that calls done on the edge's.
func (s *edgeService) forwardError(done func(error)) func(error) {
	return func(err error) { s.postResult(func() { done(err) }) }
}

// forwardResult is forwardError for a call with a value.
func forwardResult[T any](s *edgeService, done func(T, error)) func(T, error) {
	return func(value T, err error) { s.postResult(func() { done(value, err) }) }
}

func (s *edgeService) forwardHandle(done func(shard.EdgeAttachment, error)) func(*Handle, error) {
	return func(handle *Handle, err error) {
		var attachment shard.EdgeAttachment
		if err == nil {
			attachment = newEdgeAttachment(s, handle)
		}
		if !s.postResult(func() { done(attachment, err) }) {
			handle.CloseUnclaimed(false)
		}
	}
}

func (s *edgeService) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	host := s.GetPayloadHost(request.PayloadAddress.Addr())
	host.config.Loop.Post(func() { host.StartOpen(request, s.forwardHandle(done)) })
}

func (s *edgeService) SaveRefusals(done func()) {
	host := s.LocalEvents.host
	host.config.Loop.Post(func() { host.runAfterSavingEvents(func() { s.postResult(done) }) })
}

func (s *edgeService) Attach(id fleet.StreamID, ownerEpoch uint64, done func(shard.EdgeAttachment, error)) {
	host := s.GetSpacecraftHost(id.Spacecraft)
	host.config.Loop.Post(func() { host.StartAttach(id, ownerEpoch, s.forwardHandle(done)) })
}

func (s *edgeService) GetStream(id fleet.StreamID, done func(custody.StreamInfo, error)) {
	host := s.GetSpacecraftHost(id.Spacecraft)
	host.config.Loop.Post(func() {
		StartFetchInfo(host, id, protocol.MethodGetStream, protocol.GetStreamRequest{Stream: id}, s.getCallOptions(), forwardResult(s, done))
	})
}

func (s *edgeService) VisitConnections(device fleet.DeviceID, isLinearizable bool, visit func([]custody.StreamInfo), done func(error)) {
	method := protocol.MethodPeekConnections
	if isLinearizable {
		method = protocol.MethodListConnections
	}
	sortInfos := func(infos []custody.StreamInfo) {
		slices.SortFunc(infos, func(a, b custody.StreamInfo) int { return cmp.Compare(a.ID.Number, b.ID.Number) })
	}
	visitShardItems(s, s.ListShards(s.FindDeviceCustomer(device), 0), method, shard.StreamFilter{Device: device}, sortInfos, visit, done)
}

func (s *edgeService) VisitDevices(gateway string, isLinearizable bool, visit func([]custody.DeviceOwner), done func(error)) {
	query := protocol.DeviceQuery{Gateway: gateway, SkipsBarrier: !isLinearizable}
	visitShardItems(s, s.ListShards(0, 0), protocol.MethodListDevices, query, nil, visit, done)
}

func (s *edgeService) VisitRecords(filter recordtable.RecordFilter, visit func([]recordtable.Record), done func(error)) {
	visitShardItems(s, s.ListShards(filter.Customer, filter.Spacecraft), protocol.MethodListRecords, filter, nil, visit, done)
}

// visitShardItems calls all shards at once. It decodes each reply, and passes it to sortItems unless that is nil, off the loops.
func visitShardItems[Request, Item any](
	s *edgeService, shards []fleet.GroupID, method rpc.Method[Request, []Item], request Request, sortItems, visit func([]Item), done func(error),
) {
	pendingCount, firstErr := len(shards)+1, error(nil)
	var visitItems func(items []Item, err error)
	visitItems = func(items []Item, err error) {
		if count := min(len(items), loop.SliceLength); count > 0 {
			visit(items[:count:count])
			s.postResult(func() { visitItems(items[count:], err) })
		} else if pendingCount, firstErr = pendingCount-1, cmp.Or(firstErr, err); pendingCount == 0 {
			done(firstErr)
		}
	}
	s.postResult(func() { visitItems(nil, nil) }) // There may be no shard.
	for _, id := range shards {
		host := s.GetHost(id)
		host.config.Loop.Post(func() {
			method.CallUndecoded(host.router, id, request, s.getCallOptions(), func(decode func() ([]Item, error)) {
				var items []Item
				var err error
				decodeItems := func() {
					if items, err = decode(); sortItems != nil {
						sortItems(items)
					}
				}
				s.postResult(func() { s.loop.RunInBackground(decodeItems, func() { visitItems(items, err) }) })
			})
		})
	}
}

func (s *edgeService) SendDatagram(datagram shard.Datagram, done func(error)) {
	s.Node.SendDatagram(datagram, s.forwardError(done))
}

func (s *edgeService) ClaimDevice(claim shard.DeviceClaim, done func(custody.DeviceOwner, error)) {
	host := s.GetDeviceHost(claim.Device)
	host.config.Loop.Post(func() { host.StartClaimDevice(claim, forwardResult(s, done)) })
}

func (s *edgeService) SetNoticeHandler(handler func(shard.Notice)) {
	s.Node.SetNoticeHandler(func(notice shard.Notice) {
		if !s.postResult(func() { handler(notice) }) {
			s.Hosts[0].Notices.discardNotice(notice, shard.ReasonUnreachable)
		}
	})
}

func (s *edgeService) PutRecord(put custody.PutRecord, done func(error)) {
	host, finish := s.GetSpacecraftHost(put.Record.Spacecraft), s.forwardError(done)
	command := custody.Command{Stream: fleet.StreamID{Spacecraft: put.Record.Spacecraft}, Operation: &put}
	host.config.Loop.Post(func() {
		host.SendCommand(command, s.getCallOptions(), func(_ protocol.StreamReply, err error) { finish(err) })
	})
}
