package transmitgate

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
)

var timing = timeouts.NewTiming()

// startGate returns a gate whose clock reads *now.
func startGate(now *time.Duration) *Gate {
	gate := &Gate{}
	gate.Start(func() time.Duration { return *now }, timing)
	return gate
}

func TestOnlyALongPauseRestartsASuspension(t *testing.T) {
	for pause, expectsRestart := range map[time.Duration]bool{timing.StallTimeout + timing.MonitorInterval: false, 2 * timing.MinTakeoverDelay: true} {
		var now time.Duration
		gate := startGate(&now)
		gate.SuspendTransmission()
		now += pause
		if gate.RecordTick(0); gate.TakePause() == 0 || gate.isOpenAfter(1) == expectsRestart {
			t.Errorf("after a pause of %v, suspendedAt is %d", pause, gate.suspendedAt.Load())
		}
	}
}

func TestSuspendedGatewayStopsSendingToADeviceThatLeftLate(t *testing.T) {
	gate := startGate(new(time.Minute))
	gate.suspendedAt.Store(1)
	gate.lastTick.Store(int64(time.Hour))
	if isOpenForSilent, isOpenForSending := gate.isOpenFor(int64(2*timing.TakeoverTimeout)), gate.isOpenFor(gate.GetTime()); isOpenForSilent || !isOpenForSending {
		t.Errorf("isOpenFor is %t for a silent device and %t for a sending one, expected false and true", isOpenForSilent, isOpenForSending)
	}
}
