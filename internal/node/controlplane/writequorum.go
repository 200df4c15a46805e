package controlplane

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A change outlives a restore or an override once a write quorum of stations has stored it.
// A station tells only its few sources what it has stored, so a gateway asks all the others.

const (
	writeQuorumTimeout = 2 * time.Second
	holderPollInterval = 50 * time.Millisecond
)

// holderQuery collects the stations that have stored change.
type holderQuery struct {
	change  fleet.ChangeID
	holders map[string]bool
}

// WaitForWriteQuorum waits up to writeQuorumTimeout until a write quorum of stations has stored the change of version, and returns how many it lacks.
func (s *Service) WaitForWriteQuorum(ctx context.Context, version uint64) (missingCount int, err error) {
	formerSets := control.ListFormerStationSets(s.GetRegistry())
	return loop.Await(ctx, s.config.Loop, func(done func(int, error)) func() {
		s.queryHolders(version, formerSets, func(missingCount int) { done(missingCount, nil) })
		return func() {}
	})
}

func (s *Service) queryHolders(version uint64, formerSets []control.StationSet, done func(missingCount int)) {
	registry := s.GetRegistry()
	if registry.Recovery.LogKey == (fleet.Key{}) || registry.Version < version || registry.Recovery.IsSuspended() || len(registry.Stations) == len(registry.Recovery.AwaitedStations) {
		done(registry.CountWriteQuorum())
		return
	}
	// Each entry of the log names its predecessor, so a holder of the last one has that of version.
	query := &holderQuery{registry.GetLastChange().ComputeID(), map[string]bool{}}
	s.holderQueries = append(s.holderQueries, query)
	deadline, request := s.config.Loop.Now()+writeQuorumTimeout, wire.Encode(message{Kind: kindHolderQuery, Change: query.change})
	var timer loop.Timer
	timer = s.config.Loop.NewTimer(func() {
		s.addHolders(query.change, s.listHolders(query.change))
		missingCount := max(registry.CountWriteQuorum()-len(query.holders), 0)
		for _, set := range formerSets {
			missingCount = max(missingCount, set.CountMissingHolders(query.holders))
		}
		if missingCount == 0 || s.config.Loop.Now() >= deadline {
			s.holderQueries = slices.DeleteFunc(s.holderQueries, func(other *holderQuery) bool { return other == query })
			done(missingCount)
			return
		}
		for _, name := range s.listUpstreamGateways() {
			s.config.Network.Send(name, transport.ProtocolControl, transport.ClassUrgent, request)
		}
		timer.Reset(holderPollInterval)
	})
	timer.Reset(0)
}

// listHolders returns the subscribed stations whose stored log ends with change, or with a later entry of this gateway's log.
func (s *Service) listHolders(change fleet.ChangeID) (stations []string) {
	registry := s.GetRegistry()
	isCovering := map[fleet.ChangeID]bool{}
	for _, logged := range slices.Backward(registry.ChangeLog) {
		if logged.Version < change.Version {
			break
		}
		isCovering[logged.ComputeID()] = true
	}
	for _, name := range slices.Sorted(maps.Keys(s.distributor.subscribers)) {
		if isCovering[change] && isCovering[s.distributor.subscribers[name].storedChange] && registry.GetStation(name) != nil {
			stations = append(stations, name)
		}
	}
	return stations
}

func (s *Service) addHolders(change fleet.ChangeID, stations []string) {
	for _, query := range s.holderQueries {
		for _, name := range stations {
			if query.change == change {
				query.holders[name] = true
			}
		}
	}
}

func (s *Service) handleHolderMessage(gateway string, received message) {
	switch received.Kind {
	case kindHolderQuery:
		reply := message{Kind: kindHolders, Change: received.Change, Stations: s.listHolders(received.Change)}
		s.config.Network.Send(gateway, transport.ProtocolControl, transport.ClassUrgent, wire.Encode(reply))
	case kindHolders:
		s.addHolders(received.Change, received.Stations)
	default:
	}
}
