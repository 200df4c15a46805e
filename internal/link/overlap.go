package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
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

// stallDetector finds a one-way hop whose bytes do not arrive.
type stallDetector struct {
	stalledStreams []uint64
	deadline       time.Duration
	// confirmedEnds has the confirmed position of each stream with a transmitted and unconfirmed opening or byte when deadline was set.
	// It is 0 before the opening, and then 1 + SendStart.
	confirmedEnds map[uint64]uint64
	// isPaused says that no report could arrive at observedAt.
	isPaused   bool
	observedAt time.Duration
	// confirmedBytes were confirmed since startedAt, when the hop first got the uplink or was last rewound.
	confirmedBytes uint64
	startedAt      time.Duration
	// rewoundEnds has the confirmed position of each stream of the last rewind.
	rewoundEnds map[uint64]uint64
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
			isAnswered = isAnswered || s.status.Hop.IsAnswered && !s.isInterrupted
		}
	}
	for _, s := range g.stagers {
		// Its own hop is never answered.
		isOneWay := s.contact.IsLocked && !s.contact.Rates.IsTwoWay()
		if s.isUnanswerable = isOneWay && twoWayRate == 0; isOneWay {
			s.isInterrupted = false
		}
		s.stall.setPaused(now, !isAnswered)
	}
	if twoWayRate == 0 || g.channel == nil {
		return nil
	}
	s := g.stagers[0]
	if !s.contact.IsConnected || s.isOutOfSync || s.isInterrupted || !fleet.IsOneWayUplinkFaster(uint64(s.contact.Rates.Send), uint64(twoWayRate)) {
		return nil
	}
	if s.detectStall(now) {
		if !s.mayRewind(now, twoWayRate) {
			return nil
		}
		s.rewindStalledStreams(now)
	}
	return s
}

// mayRewind reports whether a stalled hop has delivered more than twoWayRate could have, which late reports can show after the stall.
// A stream that the last rewind did not advance needs a two-way hop first.
func (s *stager) mayRewind(now time.Duration, twoWayRate airtime.Rate) bool {
	return s.stall.confirmedBytes > uint64(twoWayRate.CountBytes(now-s.stall.startedAt)) && !slices.ContainsFunc(s.stall.stalledStreams, func(number uint64) bool {
		end, wasRewound := s.stall.rewoundEnds[number]
		return wasRewound && s.outbox.cursors[number] != nil && s.outbox.cursors[number].getConfirmedEnd() == end
	})
}

// getConfirmedEnd returns the value for stallDetector.confirmedEnds.
func (c *cursor) getConfirmedEnd() uint64 {
	if c.view.Report.Spec != nil {
		return 0
	}
	return 1 + c.view.SendStart
}

func (s *stager) computeStallTimeout() time.Duration {
	return min(minStallTimeout+s.contact.Rates.Send.ComputeTime(stallBytes), maxStallTimeout)
}

// countConfirmedBytes must precede updateStream.
func (s *stager) countConfirmedBytes(number uint64, view *custody.LinkStream) {
	switch c := s.outbox.cursors[number]; {
	case c == nil:
	case view == nil:
		s.stall.confirmedBytes += max(c.departed, c.view.SendStart) - c.view.SendStart
	case !view.Report.IsCut:
		s.stall.confirmedBytes += max(min(view.SendStart, c.departed), c.view.SendStart) - c.view.SendStart
	}
}

// rewindStalledStreams has the station transmit the stalled streams again from their confirmed positions.
func (s *stager) rewindStalledStreams(now time.Duration) {
	rewoundEnds := map[uint64]uint64{}
	for _, number := range slices.Sorted(slices.Values(s.stall.stalledStreams)) {
		if c := s.outbox.cursors[number]; c != nil {
			view := c.view
			rewoundEnds[number] = c.getConfirmedEnd()
			s.recallStream(number)
			s.outbox.updateStream(number, view)
			s.outbox.cursors[number].adoptableEnd = 0
		}
	}
	s.stall = stallDetector{deadline: now + s.computeStallTimeout(), confirmedEnds: s.stall.confirmedEnds, startedAt: now, rewoundEnds: rewoundEnds}
}

// detectStall reports whether any stream's transmitted opening or bytes have stayed unconfirmed for a whole timeout without progress since the last rewind.
func (s *stager) detectStall(now time.Duration) bool {
	if stall := &s.stall; len(stall.stalledStreams) == 0 && now >= stall.deadline {
		previousEnds := stall.confirmedEnds
		if previousEnds == nil {
			stall.confirmedBytes, stall.startedAt = 0, now
		}
		stall.confirmedEnds, stall.deadline = map[uint64]uint64{}, now+s.computeStallTimeout()
		for number, c := range s.outbox.cursors {
			position, isUnconfirmed := c.getConfirmedEnd(), c.departed > c.view.SendStart || c.view.Report.Spec != nil && c.hasDeparted
			if isUnconfirmed && !c.view.IsPaused {
				stall.confirmedEnds[number] = position
				if end, wasUnconfirmed := previousEnds[number]; wasUnconfirmed && end == position {
					stall.stalledStreams = append(stall.stalledStreams, number)
				}
			}
		}
	}
	return len(s.stall.stalledStreams) > 0
}
