package custody

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestLifetimeContinuesAcrossRestartsWithoutAClock(t *testing.T) {
	pair := newTestPair(t)
	synchronizedAt := pair.now
	pair.now = 0
	number := pair.saveDownlink(10)
	for processID := range uint64(3) {
		pair.space.apply(0, Command{SaveUptime: &processID}, 0)
		pair.space.apply(0, Command{SaveUptime: &processID, Uptime: testLifetime / 8}, 0)
		pair.space.apply(0, Command{SaveUptime: &processID, Uptime: testLifetime / 4}, 0)
	}
	pair.now = synchronizedAt
	pair.space.apply(0, Command{Expire: true, Uptime: testLifetime / 4}, 0)
	if actual, expected := pair.space.getStream(number).Out.getDeadline(), synchronizedAt.Add(testLifetime/4); actual != expected {
		t.Fatalf("the deadline is %s, expected %s", actual, expected)
	}
}

func TestInboundLifetimeContinuesAcrossRestartsWithoutAClock(t *testing.T) {
	boot, id := startBoot(t, 1, nil), fleet.StreamID{Spacecraft: 1, Number: 2}
	report := Report{Number: id.Number, Saved: 10, Spec: &Spec{Lifetime: time.Hour, ConnectDeadline: sealTestTime}}
	boot.applyCommand(Command{SaveReports: &SaveReports{Reports: []PeerReport{{Report: report}}}}, 0)
	boot.applyCommand(Command{Stream: id, Receive: &Receive{}}, 10)
	for processID := uint64(1); processID <= 2; processID++ {
		boot.applyCommand(Command{SaveUptime: &processID, Uptime: 20 * time.Minute}, 0)
		boot = startBoot(t, processID+1, boot)
		boot.applyCommand(Command{SaveUptime: new(processID + 1)}, 0)
	}
	for uptime, expected := range map[time.Duration]bool{20*time.Minute - 1: false, 20 * time.Minute: true} {
		if actual := boot.IsOverdueWithoutClock(boot.GetStream(id), 3, uptime); actual != expected {
			t.Errorf("IsOverdueWithoutClock = %t after 40 minutes and %s, expected %t", actual, uptime, expected)
		}
	}
}

func TestSavedUptimeAdvancesTheLastKnownTimeOnlyWithoutAClock(t *testing.T) {
	for now, expected := range map[fleet.Time]fleet.Time{0: sealTestTime.Add(time.Hour), sealTestTime + 1: sealTestTime + 1} {
		boot := startBoot(t, 1, nil)
		boot.applyCommand(Command{Now: sealTestTime, Expire: true}, 0)
		boot.applyCommand(Command{Now: now, SaveUptime: new(uint64(2)), Uptime: time.Hour}, 0)
		if actual := boot.history.LatestTime; actual != expected {
			t.Errorf("Now = %d: LatestTime is %d, expected %d", now, actual, expected)
		}
	}
}
