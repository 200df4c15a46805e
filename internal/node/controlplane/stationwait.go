package controlplane

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The only voter of the control group has no peer that could tell it that its machine was rolled back, so it asks the stations.

// EnableStationWait keeps the view of a restarted sole voter from becoming current until a read quorum of stations has reported,
// and no station has reported a later revision or traffic mark. Call it before the loop runs.
func (s *Service) EnableStationWait(countShardCommits func() uint64) {
	s.startTrafficMarks(countShardCommits)
	s.stationReports = map[string]message{}
	s.mayBecomeCurrent = func() bool {
		wait := s.computeStationWait()
		previous := s.stationWait.Swap(wait)
		if wait != nil && previous == nil {
			s.notifyTimer.Reset(0)
		}
		if wait != nil && len(wait.LaterStations) > 0 && (previous == nil || len(previous.LaterStations) == 0) {
			s.logRollback(wait)
		}
		if wait == nil {
			s.noteUnheardStations()
		}
		return wait == nil
	}
}

// GetStationWait returns nil unless EnableStationWait keeps the view from becoming current, or a late station has proved a rollback. OnChange reports the start of a wait. It is safe for concurrent use.
func (s *Service) GetStationWait() *fleet.StationWait { return s.stationWait.Load() }

// EndStationWait makes the view current without the stations' reports. It is safe for concurrent use.
func (s *Service) EndStationWait() {
	s.config.Loop.Post(func() {
		s.noteUnheardStations()
		s.stationReports = nil
		s.confirmRevision(0)
	})
}

// needsStationReports is false during a suspension, whose replay has its own read quorum.
func (s *Service) needsStationReports() bool {
	return s.stationReports != nil && !s.IsCurrent() && !s.GetRegistry().Recovery.IsSuspended() && s.isSoleVoter()
}

func (s *Service) isSoleVoter() bool {
	return slices.Equal(s.ListControlGateways(), []string{s.config.Name})
}

func (s *Service) recordStationReport(station string, subscription message) {
	if s.needsStationReports() {
		s.stationReports[station] = subscription
		s.confirmRevision(0)
	} else if diskMark, isUnheard := s.unheardStations[station]; isUnheard {
		// A mark has no write quorum, so the read quorum can miss it. Only the first report counts, since later ones have this process's marks.
		if delete(s.unheardStations, station); subscription.TrafficMark > diskMark {
			wait := &fleet.StationWait{LaterStations: []string{station}, IsServing: true}
			s.stationWait.Store(wait)
			s.logRollback(wait)
		}
	}
}

// noteUnheardStations is called as the wait ends.
func (s *Service) noteUnheardStations() {
	if !s.needsStationReports() || s.machine == nil {
		return
	}
	s.unheardStations = map[string]fleet.Time{}
	for _, station := range s.GetRegistry().Stations {
		if _, hasReported := s.stationReports[station.Name]; !hasReported {
			s.unheardStations[station.Name] = s.machine.state.GetTrafficMark()
		}
	}
}

func (s *Service) forgetStationReports() {
	if s.stationReports, s.unheardStations = nil, nil; s.IsCurrent() {
		s.stationWait.Store(nil)
	}
}

func (s *Service) logRollback(wait *fleet.StationWait) {
	s.config.Logger.Error("stations know of commits that this gateway's disk lacks; see `passvpn status`", "stations", wait.LaterStations, "is_serving", wait.IsServing)
}

func (s *Service) computeStationWait() *fleet.StationWait {
	if !s.needsStationReports() {
		return nil
	}
	view := s.GetView()
	wait := &fleet.StationWait{MissingCount: fleet.CountReadQuorum(len(view.Registry.Stations))}
	for _, station := range view.Registry.Stations {
		switch report, hasReported := s.stationReports[station.Name]; {
		case report.Revision > view.GetRevision() || s.machine != nil && report.TrafficMark > s.machine.state.GetTrafficMark():
			wait.LaterStations = append(wait.LaterStations, station.Name)
		case report.Revision != 0 || hasReported && view.Registry.Recovery.IsAwaited(station.Name): // An awaited station may never have had a view.
			wait.MissingCount--
		default:
			wait.SilentStations = append(wait.SilentStations, station.Name)
		}
	}
	if wait.MissingCount <= 0 && len(wait.LaterStations) == 0 {
		return nil
	}
	return wait
}
