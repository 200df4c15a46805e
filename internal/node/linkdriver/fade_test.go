package linkdriver

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
)

// The fade outlasts the spacecraft's retention of the hop, and follows more frames than a short header can number.
func TestBusyPassResumesAfterALongFade(t *testing.T) {
	const rateBPS = 20e6
	f := newFixture(t, 1, pass{"gs-1", 1, 60, rateBPS, 2e6, 10, 0})
	fade := channel.Condition{Window: channel.Window{Station: "gs-1", Spacecraft: "sat-1", Start: toTime(25), End: toTime(37)}, DelayMS: 10, Loss: 0.9999999}
	if err := f.radio.SetSchedule(channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true, Conditions: []channel.Condition{fade}}); err != nil {
		t.Fatal(err)
	}
	f.addBacklog(f.groundStore, 3, 1e9)
	uplink, _ := f.measureGoodput(27, 37)
	f.assertRange("uplink goodput in the fade", uplink, 0, 0)
	uplink, _ = f.measureGoodput(39, 42)
	f.assertRange("uplink utilization after the fade", uplink/rateBPS, 0.9, 1.05)
}
