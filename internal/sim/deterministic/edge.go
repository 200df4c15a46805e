package deterministic

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

// This file models how package edge claims devices, and opens, dials and rebuilds connections.

const retryInterval = 200 * time.Millisecond

// host is an engineer's device, or all payloads of a spacecraft.
type host struct {
	device     fleet.DeviceID // 0 on board
	spacecraft []fleet.SpacecraftID
	// session is the only one that exchanges packets with the host.
	session *session
	// connecting has the sockets whose SYN is unanswered.
	connecting []*socket
}

// session is what one process holds for one host. It runs on the process's loop.
type session struct {
	*process
	simulation *simulation
	host       *host
	epoch      uint64
	isReady    bool
	isEnded    bool
	// connections has an entry from the start of an attach.
	connections map[fleet.StreamID]*connection
}

func (e *session) isCurrent() bool { return e.host.session == e && !e.isEnded && e.isRunning() }

func (e *session) runAfter(delay time.Duration, callback func()) {
	e.loop.NewTimer(func() {
		if e.isCurrent() {
			callback()
		}
	}).Reset(delay)
}

// reconnectDevices moves each device whose gateway no longer serves it.
func (s *simulation) reconnectDevices() {
	leaders := s.listLeadingMachines()
	for _, device := range s.devices {
		current := device.session
		if current == nil || !current.isCurrent() || current.isPaused && s.random.drawBool(0.5) ||
			current.isReady && slices.ContainsFunc(leaders, func(leader *custody.Machine) bool { return leader.GetDeviceOwner(device.device).Epoch > current.epoch }) {
			s.moveDevice(device)
		}
	}
}

func (s *simulation) moveDevice(device *host) {
	if target := drawElement(s.random, s.gateways...).process; target != nil && s.edges != nil {
		s.edges.clients[device.device-1].SetEndpoint(buildEndpoint(gatewayAddress, target.node.index))
	} else if target != nil {
		s.startSession(device, target)
	}
}

func (s *simulation) startSession(client *host, target *process) {
	e := &session{process: target, simulation: s, host: client, connections: map[fleet.StreamID]*connection{}}
	client.session = e
	target.loop.Post(func() {
		if previous := target.sessions[client.device]; previous != nil {
			previous.endSession()
		}
		if target.sessions[client.device] = e; client.device == 0 {
			e.startServing()
			return
		}
		target.shards.GetDeviceHost(client.device).StartClaimDevice(shard.DeviceClaim{Device: client.device}, func(owner custody.DeviceOwner, err error) {
			if e.epoch = owner.Epoch; err != nil {
				e.endSession()
			} else {
				e.startServing()
			}
		})
	})
}

func (e *session) endSession() {
	e.isEnded = true
	for _, id := range slices.SortedFunc(maps.Keys(e.connections), func(a, b fleet.StreamID) int { return strings.Compare(a.String(), b.String()) }) {
		e.connections[id].closeConnection()
	}
}

func (e *session) startServing() {
	e.node.logger.Debug("serving", "device", e.host.device, "epoch", e.epoch)
	e.isReady = true
	for _, spacecraft := range e.host.spacecraft {
		e.rebuildConnections(spacecraft)
	}
	for _, opener := range e.host.connecting {
		e.openStream(opener)
	}
}

func (e *session) rebuildConnections(spacecraft fleet.SpacecraftID) {
	e.shards.GetSpacecraftHost(spacecraft).StartListConnections(spacecraft, e.host.device, func(infos []custody.StreamInfo, err error) {
		if err != nil {
			e.runAfter(retryInterval, func() { e.rebuildConnections(spacecraft) })
		}
		for _, info := range infos {
			if info.IsEstablished {
				e.attachStream(info.ID)
			}
		}
	})
}

func (s *simulation) handleNotice(receiver *process, notice shard.Notice) {
	switch e := receiver.sessions[notice.Device]; {
	case notice.Kind == shard.NoticeDatagram:
		s.receiveDatagram(receiver.node, notice)
	case notice.Kind == shard.NoticeDatagramExpired:
		s.receiveDatagramExpiry(notice)
	case e == nil || !e.isReady:
	case notice.Kind == shard.NoticeStream:
		e.attachStream(notice.Stream)
	case notice.Kind == shard.NoticeDeviceLost && notice.OwnerEpoch > e.epoch:
		e.endSession()
	}
}

// openStream handles a SYN, which an earlier edge may have committed.
func (e *session) openStream(opener *socket) {
	if e.gateway != nil && e.gateway.GetCurrentRegistry() == nil { // The tunnel drops the SYN, and the client repeats it.
		e.runAfter(retryInterval, func() {
			if slices.Contains(e.host.connecting, opener) {
				e.openStream(opener)
			}
		})
		return
	}
	owner := opener.transfer
	request := owner.request
	request.IsConfirmedLater = true
	request.Key, request.Connection, request.OwnerEpoch = string(opener.record), opener.record, e.epoch
	e.shards.GetPayloadHost(request.PayloadAddress.Addr()).StartOpen(request, func(handle *client.Handle, err error) {
		if err == nil {
			handle.Close()
			e.attachStream(handle.GetInfo().ID)
			return
		}
		e.node.logger.Debug("open failed", "transfer", owner, "error", err)
		e.simulation.recordRefusal(e.process, request.PayloadAddress, err)
		// Custody cancels a stream that is committed after its refusal, even if the RST is lost and the SYN repeated.
		owner.hadFailedOpen = true
		if e.isCurrent() && e.host.finishConnecting(opener) {
			owner.isRefused, opener.stop = true, custody.StopReset
		}
	})
}

func (h *host) finishConnecting(opener *socket) (wasConnecting bool) {
	index := slices.Index(h.connecting, opener)
	if index >= 0 {
		h.connecting = slices.Delete(h.connecting, index, index+1)
	}
	return index >= 0
}

func (e *session) attachStream(id fleet.StreamID) {
	if e.connections[id] != nil || e.isEnded {
		return
	}
	c := &connection{session: e, id: id, cancelRead: func() {}}
	c.timer, e.connections[id] = e.loop.NewTimer(c.advanceConnection), c
	e.shards.GetSpacecraftHost(id.Spacecraft).StartAttach(id, e.epoch, func(handle *client.Handle, err error) {
		switch c.handle = handle; {
		case errors.Is(err, shard.ErrFenced):
			e.endSession()
		case errors.Is(err, shard.ErrUnavailable):
			c.closeConnection()
			e.runAfter(retryInterval, func() { e.attachStream(id) })
		case err != nil || !e.isCurrent() || handle.GetInfo().IsDetached:
			c.closeConnection()
			if err == nil && e.isCurrent() {
				e.resetConnectingSocket(handle.GetInfo())
			}
		default:
			c.startConnection()
		}
	})
}

// resetConnectingSocket answers the SYN of a stream that an earlier edge refused and then ended.
func (e *session) resetConnectingSocket(info custody.StreamInfo) {
	if owner := e.simulation.findTransfer(info.Spec); e.host.finishConnecting(owner.opener) {
		owner.isRefused, owner.opener.stop = true, custody.StopReset
	}
}
