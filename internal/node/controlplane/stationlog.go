package controlplane

import (
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file starts the change log, and collects each station's change log after a seed, before an update replaces it.

// StartChangeLog commits key once the view is current, if the cluster has no change log. Call it before the loop runs.
func (s *Service) StartChangeLog(key fleet.Key) {
	var isSubmitting bool
	var submitKey func()
	submitKey = func() {
		if recovery := &s.GetRegistry().Recovery; isSubmitting || !s.IsCurrent() || recovery.IsSuspended() || recovery.LogKey != (fleet.Key{}) {
			return
		}
		isSubmitting = true
		s.distributor.submitChange(control.RegistryChange{Recovery: &control.RecoveryStep{LogKey: &key}}, func() {
			isSubmitting = false
			s.config.Loop.NewTimer(submitKey).Reset(gatewayReportRetryDelay)
		})
	}
	s.OnChange(submitKey)
}

func (f *Follower) sendStationLog(gateway string, version uint64) {
	log := control.SelectStationLog(f.GetRegistry().ChangeLog, version)
	log.Membership = control.ExtractStationMembership(&f.GetRegistry().Records)
	f.config.Network.Send(gateway, transport.ProtocolControl, transport.ClassBulk, wire.Encode(message{Kind: kindLog}), wire.Encode(log))
}

// isStationBlocked reports whether peer is a station that may hold changes that registry lacks. During a suspension that is every
// station: an update would replace the log that another restore needs, and the ground would refuse the streams of lost devices.
func isStationBlocked(registry *fleet.Registry, peer transport.Peer) bool {
	return peer.Role == fleet.RoleStation && (registry.Recovery.IsSuspended() || registry.Recovery.IsAwaited(peer.Name))
}

func (d *distributor) requestStationLog(target *subscriber) {
	if registry := d.source.GetRegistry(); registry.Recovery.Suspension != fleet.SuspensionReseeded && registry.Recovery.IsAwaited(target.peer.Name) {
		request := message{Kind: kindLogRequest, Revision: registry.GetLastChange().Version}
		d.network.Send(target.peer.Name, transport.ProtocolControl, transport.ClassUrgent, wire.Encode(request))
	}
}

// submitStationLog ignores a failure, because each subscription of an awaited station repeats the request.
func (d *distributor) submitStationLog(target *subscriber, encoded []byte) {
	if target.isSubmitting || !d.source.GetRegistry().Recovery.IsAwaited(target.peer.Name) {
		return
	}
	var log control.StationLog
	if _, err := wire.Decode(encoded, &log); err != nil {
		d.source.droppedCount.Add(1)
		return
	}
	// An override continues from this gateway's replicas, so it ignores a membership that has removed them.
	if log.Membership != nil && !log.Membership.Recorded.HasGateway(d.name) {
		log.Membership = nil
	}
	log.Station, target.isSubmitting = target.peer.Name, true
	step := &control.RecoveryStep{StationLog: &log, Revision: control.RecoveryRevision, KnownVersion: d.knownChangeVersion}
	d.submitChange(control.RegistryChange{Recovery: step}, func() { target.isSubmitting = false })
}

// FilterStations returns network without the messages of blocked stations, and of recorders during a suspension, so that they carry no traffic.
func (s *Service) FilterStations(network transport.Network) transport.Network {
	return stationFilter{network, s}
}

type stationFilter struct {
	transport.Network
	source *Service
}

func (f stationFilter) SetHandler(protocol transport.Protocol, handler transport.Handler) {
	f.Network.SetHandler(protocol, func(from transport.Peer, data []byte) {
		registry := f.source.GetRegistry()
		isBlocked := isStationBlocked(registry, from) || from.Role == fleet.RoleRecorder && registry.Recovery.IsSuspended()
		if !isBlocked && !f.source.needsStationReports() && f.source.GetStationWait() == nil {
			handler(from, data)
		}
	})
}
