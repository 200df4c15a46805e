package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has what the ground needs to stage uplink bytes at a station.

// GetLastBoot returns the spacecraft's latest boot, whose ID is 0 before the first handshake.
func (q *Queue) GetLastBoot() custody.KnownBoot { return q.lastBoot }

func (t *transaction) saveBoot(boot custody.KnownBoot) {
	q := t.queue
	if boot.Secret != q.lastBoot.Secret {
		if q.passLog.ResetBalances(); q.lastBoot.ID != 0 {
			q.passLog.MarkUntalliedBytes(boot.StartedBefore)
		}
		q.oneWayProgress = nil
	}
	q.lastBoot = boot
}

// GetOneWayProgress returns how far the passes without a report have got. The result is read-only.
func (q *Queue) GetOneWayProgress() []custody.StreamPosition { return q.oneWayProgress }

// GetOneWayProgressUntil returns custody.SaveOneWayProgress.Until.
func (q *Queue) GetOneWayProgressUntil() fleet.Time { return q.oneWayProgressUntil }

// GetSpools returns those of the latest custody.SaveSpools, read-only.
func (q *Queue) GetSpools() []custody.Spool { return q.spools }

// getStageableUntil returns the time before which a contact must end for the stream to be staged in it.
func getStageableUntil(s *custody.Stream) fleet.Time {
	if s.Spec.IsUnstaged {
		return 0
	}
	if deadline := s.Out.GetDeadline(); deadline != 0 {
		return deadline
	}
	return s.Spec.ConnectDeadline
}
