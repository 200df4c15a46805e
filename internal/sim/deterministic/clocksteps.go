package deterministic

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file starts a cluster whose wall clocks are all wrong, and sets them together, as an operator corrects them.
// An error exceeds the length of a run, so that no pass is in progress while UTC is wrong.

// firstClockFaultTime leaves the stations time to set their clocks.
const firstClockFaultTime = 3 * time.Second

// clockFaultKinds leaves the stations alone, since a reboot of all gateways needs their clocks. Node faults hit a spacecraft.
var clockFaultKinds = []faultKind{
	{"step of all clocks", fault.stepAllClocks},
	{"kill", fault.killOneNode},
	{"power loss of all gateways", fault.killAllGateways},
	{"old disk", fault.rollBackDisk},
	{"plan edit", fault.editPlan},
}

func drawClockError(random randomSource) time.Duration {
	return drawElement[time.Duration](random, -1, 1) * drawLogUniform(random, time.Hour, 100_000*time.Hour).Truncate(time.Millisecond)
}

// getClusterTime returns what cluster time must read, whatever happens to the wall clocks.
func (s *simulation) getClusterTime() fleet.Time { return s.getTrueTime().Add(s.initialClockError) }

func (s *simulation) scheduleFirstCorrection() {
	s.initialClockError = drawClockError(s.random)
	for _, target := range s.gateways {
		target.clockOffset = s.initialClockError
	}
	correction := fault{s, s.random.forkSource()}
	correction.scheduleWithinPhase(s.random.drawDuration(firstClockFaultTime, s.faultDuration/2), func() { correction.setAllClocks(0) })
}

func (f fault) stepAllClocks() {
	f.setAllClocks(drawClockError(f.random))
	f.scheduleRepair(func() { f.setAllClocks(0) })
}

// setAllClocks stops all gateways, and starts them with another wall clock, on the same boot or the next.
func (f fault) setAllClocks(offset time.Duration) {
	isReboot := f.random.drawBool(0.5)
	for _, target := range f.gateways {
		if target.process != nil && target.process.gateway.Clock.Now() != 0 && !isReboot {
			target.bootClockOffset = target.process.gateway.Clock.Now().Sub(fleet.Time(f.scheduler.Now()))
		}
		target.clockOffset = offset
		f.restartNode(target, isReboot)
	}
}

// checkClusterTime checks that no correction has moved a gateway's clock.
func (s *simulation) checkClusterTime() {
	for _, target := range s.gateways {
		if target.process == nil {
			continue
		}
		if now := target.process.gateway.Clock.Now(); now != 0 && now.Sub(s.getClusterTime()).Abs() > clockTolerance {
			s.reportViolation(PropertyOutcomes, "cluster time on %s is %s, expected %s", target.Name, now, s.getClusterTime())
		}
	}
}
