package controlplane

import (
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The only voter of the control group has no peer that could tell it that its machine was rolled back, so it asks the stations.

// EnableStationWait keeps the view of a restarted sole voter from becoming current until a read quorum of stations has reported,
// and no station has reported a later revision or a lost traffic mark. Call it before the loop runs.
// If a station proves a rollback after that wait, onRollback must end the process. The next one waits for an override.
func (s *Service) EnableStationWait(listSoleCommits func() control.SoleCommits, onRollback func(error)) {
	s.startTrafficMarks(listSoleCommits)
	s.OnChange(s.answerDeferredBarriers)
	s.stationReports, s.deferredBarriers, s.onRollback = map[string]message{}, map[string]func(){}, onRollback
	s.mayBecomeCurrent = func() bool {
		// Another gateway's notice can precede the replay of this one's log, which has the marks.
		if s.needsStationReports() && !s.machine.isServing() {
			return false
		}
		if !s.config.IsSoleVoter() { // Its peers have confirmed its disk.
			s.stationReports = nil
		}
		wait := s.computeStationWait()
		previous := s.stationWait.Swap(wait)
		if wait != nil && previous == nil {
			s.notifyTimer.Reset(0)
		}
		if wait != nil && len(wait.LaterStations) > 0 && (previous == nil || len(previous.LaterStations) == 0) {
			s.recordRollback(wait.LaterStations, func() {})
		}
		return wait == nil
	}
}

// GetStationWait returns nil unless EnableStationWait keeps the view from becoming current, or is about to end the process. OnChange reports the start of a wait. It is safe for concurrent use.
func (s *Service) GetStationWait() *fleet.StationWait { return s.stationWait.Load() }

// EndStationWait makes the view current without the stations' reports. It is safe for concurrent use.
func (s *Service) EndStationWait() {
	s.config.Loop.Post(func() {
		s.isWaitEnded = true
		s.confirmRevision(0)
	})
}

// needsStationReports reports whether the wait continues.
func (s *Service) needsStationReports() bool {
	return !s.isWaitEnded && !s.IsCurrent() && s.checksStationReports()
}

// checksStationReports is false during a suspension, whose replay has its own read quorum.
func (s *Service) checksStationReports() bool {
	return s.stationReports != nil && !s.GetRegistry().Recovery.IsSuspended() && s.config.IsSoleVoter()
}

// answerStartBarrier lets no other gateway become current from this one's log before the stations have confirmed that log.
func (s *Service) answerStartBarrier(gateway string, sendReply func()) {
	if gateway != s.config.Name && s.needsStationReports() {
		s.deferredBarriers[gateway] = sendReply
	} else {
		sendReply()
	}
}

func (s *Service) answerDeferredBarriers() {
	if !s.needsStationReports() {
		for _, sendReply := range s.deferredBarriers {
			sendReply()
		}
		clear(s.deferredBarriers)
	}
}

// recordStationReport also checks each station's first report after the wait. A mark has no write quorum, so the read quorum can miss it.
func (s *Service) recordStationReport(station string, subscription message) {
	_, hasReported := s.stationReports[station]
	if !s.checksStationReports() || hasReported && s.IsCurrent() {
		return
	}
	if s.stationReports[station] = subscription; !s.IsCurrent() {
		s.confirmRevision(0)
	} else if s.isMarkLost(subscription) && s.GetRegistry().GetStation(station) != nil {
		s.stationWait.Store(&fleet.StationWait{LaterStations: []string{station}})
		s.recordRollback([]string{station}, func() {
			s.onRollback(fmt.Errorf("station %s knows of commits that this gateway's disk lacks; after a restart, `passvpn status` gives the remedy", station))
		})
	}
}

func (s *Service) isMarkLost(subscription message) bool {
	return s.machine != nil && s.machine.state.IsMarkLost(subscription.TrafficMark)
}

func (s *Service) forgetStationReports() {
	if s.stationReports = nil; s.IsCurrent() {
		s.stationWait.Store(nil)
	}
}

// recordRollback commits the proof, so that no later start resumes without those stations. If the commit fails, they still have their marks.
func (s *Service) recordRollback(stations []string, done func()) {
	s.config.Logger.Error("stations know of commits that this gateway's disk lacks; see `passvpn status`", "stations", stations)
	s.SubmitCommand(control.Command{LaterStations: stations}, func(control.Result, error) { done() })
}

func (s *Service) computeStationWait() *fleet.StationWait {
	if !s.needsStationReports() {
		return nil
	}
	view := s.GetView()
	wait := &fleet.StationWait{MissingCount: fleet.CountReadQuorum(len(view.Registry.Stations))}
	for _, station := range view.Registry.Stations {
		switch report, hasReported := s.stationReports[station.Name]; {
		case report.Revision > view.GetRevision() || s.isMarkLost(report):
			wait.LaterStations = append(wait.LaterStations, station.Name)
		case report.Revision != 0 || hasReported && view.Registry.Recovery.IsAwaited(station.Name): // An awaited station may never have had a view.
			wait.MissingCount--
		default:
			wait.SilentStations = append(wait.SilentStations, station.Name)
		}
	}
	if s.machine != nil && len(s.machine.state.ListLaterStations()) > 0 {
		wait.LaterStations = s.machine.state.ListLaterStations()
	}
	if wait.MissingCount <= 0 && len(wait.LaterStations) == 0 {
		return nil
	}
	return wait
}
