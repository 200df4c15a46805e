package link

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

// This file keeps a permit that has ended unusable on board when the ground sets cluster time back.

// timeCorrection says that the leader with fence gave an earlier time while cluster time may have been previousTime.
type timeCorrection struct {
	fence        fleet.Fence
	previousTime fleet.Time
}

// recordCorrection takes an upper bound on the ground's time, before the clock gets it.
func (s *Space) recordCorrection(groundTime fleet.Time) {
	if earliest, latest := s.config.GetTimeBounds(); groundTime < earliest && s.timeFence.IsBelow(s.channel.fence) {
		s.corrections = append(s.corrections, timeCorrection{s.channel.fence, latest})
	}
}

func (s *Space) hasEndedBeforeCorrection(permit *session.Permit) bool {
	return slices.ContainsFunc(s.corrections, func(correction timeCorrection) bool {
		return permit.Fence.IsBelow(correction.fence) && permit.End < correction.previousTime
	})
}

func (s *Space) hasPermitEnded(permit *session.Permit) bool {
	earliest, _ := s.config.GetTimeBounds()
	return s.hasTime && earliest > permit.End || s.hasEndedBeforeCorrection(permit)
}

// refuseContent has the current leader seal the streams of a staged segment again.
func (s *station) refuseContent(received *chunk.Content) {
	for index := range received.Reports {
		s.markChanged(&inbound.Stream{Number: received.Reports[index].Number, IsRefused: true})
	}
	for _, data := range received.Data {
		s.markChanged(&inbound.Stream{Number: data.Number, IsRefused: true})
	}
}
