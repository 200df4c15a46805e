package link

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file lets a station continue after a one-way hop that may have ended without its last parity.

func (s *stager) recordTransmitted(status segmentcache.StreamStatus) {
	if s.wasOneWay && status.Departed > s.status.UnprotectedBytes+1+custody.OpeningBytes {
		s.transmitted[status.Stream] = status.Departed - s.status.UnprotectedBytes
	} else {
		delete(s.transmitted, status.Stream)
	}
}

// listTransmitted leaves out commands, which are always repeated.
func (s *stager) listTransmitted() (transmitted []segmentcache.Progress) {
	for _, number := range slices.Sorted(maps.Keys(s.transmitted)) {
		if view := readStream(s.ground.config.Store, number); hasOutput(view) && view.Priority != fleet.PriorityExpedited {
			transmitted = append(transmitted, segmentcache.Progress{Stream: number, Position: s.transmitted[number]})
		}
	}
	return transmitted
}

// setPresumptions replaces the presumptions that the station has yet to get.
// Live streams have no entries before AOS, so after an uplink-only pass theirs wait for sendPostponedPresumptions.
func (s *stager) setPresumptions(presumed []segmentcache.Progress) {
	isOneWay := s.ground.isUnconfirmedOneWay
	s.pending.Presumed, s.pending.IsPresumedOneWay, s.postponedPresumptions = nil, isOneWay, nil
	isBeforeAOS := isOneWay && s.contact.IsUplinkOnly && !s.contact.HasStarted
	for _, progress := range presumed {
		if isBeforeAOS && s.isLiveStream(progress.Stream) {
			s.postponedPresumptions = append(s.postponedPresumptions, progress)
		} else {
			s.pending.Presumed = append(s.pending.Presumed, progress)
		}
	}
}

func (s *stager) isLiveStream(number uint64) bool {
	view := readStream(s.ground.config.Store, number)
	return view != nil && s.isLive(view)
}

func (s *stager) sendPostponedPresumptions() {
	if len(s.postponedPresumptions) == 0 || !s.contact.IsLocked || !s.hasAllStreams {
		return
	}
	s.pending.Presumed, s.pending.IsPresumedOneWay = append(s.pending.Presumed, s.postponedPresumptions...), true
	s.postponedPresumptions = nil
}
