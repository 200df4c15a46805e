package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

// This file gives the uplink to a station without a downlink that is faster than the two-way station that the spacecraft has selected.

const (
	// A lost frame is repaired at the end of its span, so progress can pause for the airtime of two spans.
	stallBytes      = 2 * 1024 * fleet.MaxFrameBytes
	minStallTimeout = 5 * time.Second
	maxStallTimeout = 90 * time.Second
)

// stallDetector finds a one-way hop whose bytes do not arrive. Only a two-way hop can repair those.
type stallDetector struct {
	isStalled bool
	deadline  time.Duration
	// confirmedEnds has the confirmed position of each stream with a transmitted and unconfirmed opening or byte when deadline was set.
	// It is 0 before the opening, and then 1 + SendStart.
	confirmedEnds map[uint64]uint64
	// isPaused says that no report could arrive at observedAt.
	isPaused   bool
	observedAt time.Duration
}

// setPaused excludes the time in which no report can arrive from the timeout.
func (d *stallDetector) setPaused(now time.Duration, isPaused bool) {
	if d.isPaused {
		d.deadline += now - d.observedAt
	}
	d.isPaused, d.observedAt = isPaused, now
}

// selectFasterOneWay returns the preferred route's stager if that has no downlink and is faster than all two-way routes, or else nil.
func (g *Ground) selectFasterOneWay(now time.Duration) *stager {
	var twoWayRate airtime.Rate
	isAnswered := false
	for _, s := range g.stagers {
		if s.contact.IsLocked && s.contact.Rates.IsTwoWay() {
			twoWayRate = max(twoWayRate, s.contact.Rates.Send)
			isAnswered = isAnswered || s.status.Hop.IsAnswered && !s.isRestartSuspected
		}
	}
	for _, s := range g.stagers {
		// Its own hop is never answered, so it waits only for a two-way route's answer, and only if a restart could fail a released stream.
		isOneWay := s.contact.IsLocked && !s.contact.Rates.IsTwoWay()
		if s.isUnanswerable = isOneWay && twoWayRate == 0; isOneWay && (isAnswered || g.peer.HasCounter) {
			s.isRestartSuspected = false
		}
		s.stall.setPaused(now, !isAnswered)
	}
	if twoWayRate == 0 || g.channel == nil {
		return nil
	}
	s := g.stagers[0]
	if !s.contact.IsConnected || s.isOutOfSync || s.isRestartSuspected || !fleet.IsOneWayUplinkFaster(uint64(s.contact.Rates.Send), uint64(twoWayRate)) || s.detectStall(now) {
		return nil
	}
	return s
}

// detectStall reports whether any stream's transmitted opening or bytes have ever stayed unconfirmed for a whole timeout without progress.
func (s *stager) detectStall(now time.Duration) bool {
	if stall := &s.stall; !stall.isStalled && now >= stall.deadline {
		previousEnds := stall.confirmedEnds
		stall.confirmedEnds, stall.deadline = map[uint64]uint64{}, now+min(minStallTimeout+s.contact.Rates.Send.ComputeTime(stallBytes), maxStallTimeout)
		for number, c := range s.outbox.cursors {
			position, isUnconfirmed := 1+c.view.SendStart, c.departed > c.view.SendStart
			if c.view.Report.Spec != nil {
				position, isUnconfirmed = 0, isUnconfirmed || c.hasDeparted
			}
			if isUnconfirmed && !c.view.IsPaused {
				end, wasUnconfirmed := previousEnds[number]
				stall.confirmedEnds[number], stall.isStalled = position, stall.isStalled || wasUnconfirmed && end == position
			}
		}
	}
	return s.stall.isStalled
}
