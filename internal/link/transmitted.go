package link

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/spool"
)

// This file lets a station continue after a one-way hop that may have ended without its last parity.

func (s *stager) recordTransmitted(status spool.StreamStatus) {
	if s.wasOneWay && status.Departed > s.status.UnprotectedBytes+1+custody.OpeningBytes {
		s.transmitted[status.Stream] = status.Departed - s.status.UnprotectedBytes
	} else {
		delete(s.transmitted, status.Stream)
	}
}

// listTransmitted leaves out commands, which are always repeated.
func (s *stager) listTransmitted() (transmitted []spool.Progress) {
	for _, number := range slices.Sorted(maps.Keys(s.transmitted)) {
		if view := readStream(s.ground.config.Store, number); hasOutput(view) && view.Priority != fleet.PriorityExpedited {
			transmitted = append(transmitted, spool.Progress{Stream: number, Position: s.transmitted[number]})
		}
	}
	return transmitted
}
