package deterministic

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file starts package edge in a process, and checks what passes between it and custody.

const (
	payloadMTU   = 16 << 10
	payloadDelay = 100 * time.Microsecond
)

func (s *simulation) startEdge(started *process) {
	target := started.node
	started.edgeLoop = started.loop.NewChild()
	config := edge.Config{
		Loop: started.edgeLoop, Service: observedService{started.shards.NewEdgeService(started.edgeLoop), s, started}, Timing: timeouts.NewTiming(),
		Random:        newRandomSource(s.access.random.Uint64()).Rand,
		ReadWallClock: func() time.Time { return s.getTrueTime().Add(target.clockOffset).ToTime() },
	}
	if core := started.gateway; core != nil {
		server := &tunnelServer{simulation: s, process: started, peers: map[netip.Addr]*tunnelPeer{}, sessionsByID: map[uint32]*tunnel.SharedSession{}}
		configs := []edge.GatewayConfig{{Config: config, Name: target.Name, Registry: core.GetCurrentRegistry, Tunnel: server, Limiter: core.Limiter}}
		group := requireValue(edge.NewGatewayGroup(slices.Repeat(configs, 1+target.index%3)...)) // Gateways differ in their number of workers.
		started.tunnel, server.handler, server.receivePackets = server, group, func(packets [][]byte) {
			group.SplitPackets(packets, func(index int, packets [][]byte) { group.Workers[index].ReceivePackets(packets) })
		}
		return
	}
	devices := map[netip.Addr]edge.Device{}
	for _, payload := range s.seed.Records.Payloads {
		if int(payload.Spacecraft) == target.index+1 {
			devices[payload.Address] = payloadDevice{s.hosts[payload.Address]}
		}
	}
	started.payloadEdge = requireValue(edge.NewSpacecraft(edge.SpacecraftConfig{Config: config, Payloads: devices}))
}

// payloadDevice is a payload's TUN interface.
type payloadDevice struct{ payload *host }

func (payloadDevice) GetMTU() int        { return payloadMTU }
func (payloadDevice) CountDrops() uint64 { return 0 }

func (d payloadDevice) Send(packets [][]byte) {
	s := d.payload.simulation
	s.observeEdgeOutput(d.payload, packets)
	s.scheduler.Schedule(payloadDelay, func() { d.payload.receivePackets(packets) })
}

type observedService struct {
	shard.EdgeService
	simulation *simulation
	process    *process
}

// OpenStream gives a stream the options of its transfer, which a TCP client can get only from a port rule.
func (o observedService) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	owner := o.simulation.workload.transfersByFlow[flow{request.DeviceAddress, request.PayloadAddress}]
	request.Lifetime, request.Priority, request.IsUnstaged = owner.request.Lifetime, owner.request.Priority, owner.request.IsUnstaged
	if owner.dependency != nil {
		request.After = owner.dependency.id.Number
	}
	o.EdgeService.OpenStream(request, func(attachment shard.EdgeAttachment, err error) {
		if err != nil {
			o.process.node.logger.Debug("open failed", "transfer", owner, "error", err)
			// Custody cancels a stream that is committed after its refusal, even if the RST is lost and the SYN repeated.
			// The edge ignores a late SYN that its client no longer repeats here, which fails no traffic.
			isAbandoned := errors.Is(err, shard.ErrUnavailable) && request.IsClientWaiting != nil && !request.IsClientWaiting()
			if owner.hadFailedOpen = true; !errors.Is(err, shard.ErrFenced) && !isAbandoned {
				o.simulation.recordRefusal(o.process, request.PayloadAddress, err)
			}
			done(nil, err)
			return
		}
		if owner.id.Number == 0 {
			owner.id = attachment.GetInfo().ID
		}
		done(o.observeAttachment(attachment), nil)
	})
}

// Attach checks that custody has what the opener's socket had seen before the call.
func (o observedService) Attach(id fleet.StreamID, ownerEpoch uint64, done func(shard.EdgeAttachment, error)) {
	s, isOnBoard := o.simulation, o.process.gateway == nil
	var before socket
	if owner := s.workload.transfersByID[id]; owner != nil && owner.id == id && !owner.hasSecondConnection && owner.getSocket(isOnBoard) != nil {
		before = *owner.getSocket(isOnBoard)
	}
	o.EdgeService.Attach(id, ownerEpoch, func(attachment shard.EdgeAttachment, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if status, owner := attachment.PeekStatus(), before.transfer; owner != nil && !attachment.GetInfo().IsDetached {
			if status.Readable < before.receivedBytes && !isOnBoard {
				s.result.Counts["rebuild with the client ahead of the leader"]++
			}
			isBehind := status.Saved < before.ackedBytes || status.ReadLimit < before.receivedBytes || before.isFINAcked && !status.IsFINSaved
			if isBehind && (!isOnBoard || !owner.mayHaveLostState()) && !s.mayHaveLostCommits(owner) {
				s.reportViolation(PropertyDelivery, "%s: %s has status %+v, but the socket had %d bytes acknowledged and %d received",
					owner, o.process.node.Name, status, before.ackedBytes, before.receivedBytes)
			}
		}
		done(o.observeAttachment(attachment), nil)
	})
}

func (o observedService) observeAttachment(attachment shard.EdgeAttachment) shard.EdgeAttachment {
	info := attachment.GetInfo()
	owner := o.simulation.findTransfer(info.Spec)
	o.process.node.logger.Debug("attached", "id", info.ID, "transfer", owner, "is_established", info.IsEstablished)
	o.simulation.workload.transfersByID[info.ID] = owner
	return &observedAttachment{EdgeAttachment: attachment, service: o, owner: owner}
}

func (o observedService) SendDatagram(request shard.Datagram, done func(error)) {
	s := o.simulation
	sent := s.findDatagram(request.Packet)
	o.EdgeService.SendDatagram(request, func(err error) {
		if sent.isSaved = err == nil; sent.isSaved {
			s.result.Counts["datagram saved"]++
		} else if s.recordRefusal(o.process, request.PayloadAddress, err) {
			s.setDatagramOutcome(sent, "refused")
		}
		done(err)
	})
}

func (o observedService) SetNoticeHandler(handler func(shard.Notice)) {
	o.EdgeService.SetNoticeHandler(func(notice shard.Notice) {
		if notice.Kind == shard.NoticeDatagramExpired {
			o.simulation.setDatagramOutcome(o.simulation.findDatagram(notice.Packet), "expired")
		}
		handler(notice)
	})
}

type observedAttachment struct {
	shard.EdgeAttachment
	service   observedService
	owner     *transfer
	isRefused bool
	// isWatched says that watchFirstWindow has started.
	isWatched, isClosed bool
}

// firstWindowTimeout covers the round trips from a dialled device's first byte to the commit of its refusal.
const firstWindowTimeout = 5 * time.Second

// watchFirstWindow requires a refusal for a dialled device without credit, but only once that has sent a byte.
func (a *observedAttachment) watchFirstWindow(k *socket) {
	s := a.service.simulation
	hadSent := k.sentBytes > 0 && s.isUndisturbedNow()
	a.isWatched = true
	s.scheduler.Schedule(firstWindowTimeout, func() {
		switch status := a.EdgeAttachment.PeekStatus(); {
		case a.isClosed || a.service.process.node.process != a.service.process || !k.isActive:
		case status.Err != nil || status.Credit > 0 || status.IsWriteCut || status.IsFINSaved:
		case status.Refusal == nil && hadSent && s.isUndisturbedNow():
			s.reportViolation(PropertyRefusal, "%s: the dialled device has sent %d bytes without credit or a refusal", a.owner, k.sentBytes)
		case status.Refusal != nil && k.sentBytes == 0 && !a.owner.hasSecondConnection:
			s.reportViolation(PropertyRefusal, "%s: the dialled device is refused, but has sent nothing", a.owner)
		default:
			a.watchFirstWindow(k)
		}
	})
}

func (a *observedAttachment) Close() {
	a.isClosed = true
	a.EdgeAttachment.Close()
}

func (a *observedAttachment) PeekStatus() shard.Status {
	s, status, isOnBoard := a.service.simulation, a.EdgeAttachment.PeekStatus(), a.service.process.gateway == nil
	k := a.owner.getSocket(isOnBoard)
	if k == nil || status.Err != nil {
		return status
	}
	if !a.owner.hasSecondConnection && (status.Saved > k.sentBytes || status.IsFINSaved && status.Saved != k.sendLength) {
		s.reportViolation(PropertyDelivery, "%s: status %+v after %d of %d bytes were sent", a.owner, status, k.sentBytes, k.sendLength)
	}
	if status.IsWriteCut || status.IsFINSaved || !k.isActive {
		return status
	}
	if status.Refusal != nil && !a.isRefused {
		s.recordRefusal(a.service.process, a.owner.request.PayloadAddress, status.Refusal)
	}
	switch a.isRefused = status.Refusal != nil; {
	case status.Credit > status.Saved || isOnBoard:
	case a.owner.isFromSpace && status.Saved == 0:
		if !a.isWatched {
			a.watchFirstWindow(k)
		}
	case !a.isRefused && (!status.IsStalled || s.isUndisturbedNow()):
		s.reportViolation(PropertyRefusal, "%s: zero window at offset %d without a refusal", a.owner, status.Saved)
	}
	return status
}

func (a *observedAttachment) SaveConnection(request custody.Attach, done func(error)) {
	a.EdgeAttachment.SaveConnection(request, func(err error) {
		if err == nil && request.IsEstablished {
			a.service.simulation.recordDial(a.service.process, a.GetInfo().ID)
		}
		done(err)
	})
}

func (a *observedAttachment) Detach(request shard.Detachment, done func(error)) {
	a.service.process.node.logger.Debug("detaching", "id", a.GetInfo().ID, "request", request)
	a.EdgeAttachment.Detach(request, done)
}
