package controlplane

import (
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// overrideBarrier is a barrier that was sent after the recovery override of epoch.
type overrideBarrier struct {
	epoch uint64
	// revision is 0 until the barrier is committed.
	revision atomic.Uint64
}

// IsOverrideReplayed reports whether the view has the changes that the stations have returned since the recovery override of epoch.
// The first call for an epoch sends a barrier, because IsCurrent may date from before the override. It is safe for concurrent use.
func (s *Service) IsOverrideReplayed(epoch uint64) bool {
	barrier := s.overrideBarrier.Load()
	if barrier == nil || barrier.epoch < epoch {
		if next := (&overrideBarrier{epoch: epoch}); s.overrideBarrier.CompareAndSwap(barrier, next) {
			s.config.Loop.Post(func() { s.sendOverrideBarrier(next) })
		}
		return false
	}
	revision, view := barrier.revision.Load(), s.GetView()
	return revision != 0 && view.GetRevision() >= revision && view.Registry.Recovery.Suspension != fleet.SuspensionReplaying
}

// sendOverrideBarrier leaves the retry to the next call of IsOverrideReplayed.
func (s *Service) sendOverrideBarrier(barrier *overrideBarrier) {
	s.SubmitCommand(control.Command{}, func(result control.Result, err error) {
		if barrier.revision.Store(result.GetRevision()); err != nil {
			s.overrideBarrier.CompareAndSwap(barrier, nil)
		}
	})
}

// SetRecordedMembership passes the deployment directory's membership to the next recovery override that this gateway leads. It is safe for concurrent use.
func (s *Service) SetRecordedMembership(recorded *control.RecordedMembership) {
	s.recordedMembership.Store(recorded)
}

// buildOverrideCommand includes the latest membership that this gateway or the deployment directory has seen, unless the log has it.
// It omits one that has removed this gateway, from whose replicas the override continues.
func (m *machine) buildOverrideCommand(epoch uint64) control.Command {
	config, loggedVersion := m.service.config, m.state.GetView().Registry.Version
	command, latest := control.Command{Time: config.Clock.Now(), OverrideEpoch: epoch}, control.ExtractRecordedMembership(&m.service.received.Registry.Records)
	recorded := m.service.recordedMembership.Load()
	if recorded != nil && recorded.Version > latest.Version && fleet.GetGeneration(recorded.Version) == fleet.GetGeneration(loggedVersion) {
		latest = *recorded
	}
	if config.Membership.Version > latest.Version {
		if len(config.Membership.Groups) != len(latest.Groups) {
			latest.SpacecraftShards = nil
		}
		latest.Membership = config.Membership
	}
	if command.MembershipVersion = loggedVersion; latest.Version > loggedVersion && latest.HasGateway(config.Name) {
		command.Membership, command.SpacecraftShards, command.MembershipVersion = &latest.Membership, latest.SpacecraftShards, latest.Version
	}
	return command
}

// checkRevision makes a serving leader continue above revision, which is that of a gateway's view, if an override has lost that view.
// A barrier distinguishes it from a view that is only ahead of this replica's execution.
func (m *machine) checkRevision(revision uint64) {
	if m.planQueue == nil || m.unservedFence != nil || revision <= m.checkedRevision || !m.state.CanSkipRevision(revision) {
		return
	}
	m.checkedRevision = revision
	queue := m.planQueue
	m.group.Propose(wire.Encode(control.Command{}), nil, func(result any, err error) {
		if err != nil { // The next leader repeats the check.
			return
		}
		result.(*pendingEntry).done = func(response) {
			if m.planQueue == queue && m.state.CanSkipRevision(revision) {
				m.group.Propose(wire.Encode(control.Command{SupersededRevision: revision}), nil, nil)
			}
		}
	})
}

// checkStationRevision is checkRevision for a station, which can copy a superseded view from a gateway that never reaches the leader.
// The station must prove that view with its last change, or it could exhaust the registry's versions.
func (m *machine) checkStationRevision(station string, received message) {
	if m.planQueue == nil {
		return
	}
	switch received.Kind {
	case kindSubscribe:
		if delete(m.stationRevisions, station); m.state.CanSkipRevision(received.Revision) {
			m.stationRevisions[station] = received.Revision
			request := message{Kind: kindLogRequest, Revision: received.Revision}
			m.service.config.Network.Send(station, transport.ProtocolControl, transport.ClassUrgent, wire.Encode(request))
		}
	case kindLog:
		var log control.StationLog
		revision, isRequested := m.stationRevisions[station]
		if delete(m.stationRevisions, station); !isRequested {
			return
		}
		if _, err := wire.Decode(received.body, &log); err != nil || len(log.Changes) != 1 || !m.state.CanSkipRevision(m.state.LimitStationRevision(revision, log.Changes[0])) {
			return
		}
		// Before a barrier, the change may only be ahead of this replica's execution.
		m.service.SubmitCommand(control.Command{}, func(_ control.Result, err error) {
			if err == nil {
				m.checkRevision(m.state.LimitStationRevision(revision, log.Changes[0]))
			}
		})
	}
}

// pollReports resumes access without the silent nodes once that has been possible for reportGracePeriod. readyTime is how long it has been so.
func (m *machine) pollReports(readyTime time.Duration) {
	if m.state.IsSeeded() && m.state.GetView().Registry.Recovery.Suspension != fleet.SuspensionReplaying {
		return
	}
	config, queue := m.service.config, m.planQueue
	config.Loop.NewTimer(func() {
		switch {
		case m.planQueue != queue: // The queue identifies the term.
		case !m.state.CanResumeAccess():
			m.pollReports(0)
		case readyTime < reportGracePeriod:
			m.pollReports(readyTime + reportPollInterval)
		default:
			change := control.RegistryChange{Recovery: &control.RecoveryStep{EndsOverrideWait: true, Revision: control.RecoveryRevision}}
			m.group.Propose(wire.Encode(control.Command{Time: config.Clock.Now(), Registry: &change}), nil, nil)
			m.pollReports(0)
		}
	}).Reset(reportPollInterval)
}
