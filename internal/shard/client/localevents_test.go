package client

import (
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

func TestOnboardEventsOfDifferentDevicesAreNoRepeats(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	config := Config{Name: "spacecraft", Loop: scheduler.NewLoop(), Random: scheduler.Random, Clock: fleet.ClockFunc(func() fleet.Time { return 1 }), BootID: 1}
	config.Router = rpc.NewRouter(rpc.Config{Name: config.Name, Loop: config.Loop, Random: scheduler.Random})
	events := NewNode(config).LocalEvents
	addEvent := func(device netip.AddrPort) {
		events.AddLocalEvent(1, custody.Event{Kind: custody.EventOutcomeUnknown, Customer: 1, IsDatagram: true, DeviceAddress: device})
	}
	for _, device := range []string{"10.144.0.2:1", "10.144.0.3:1", "10.144.0.2:2"} {
		addEvent(netip.MustParseAddrPort(device))
	}
	if len(events.Events) != 2 || events.Events[0].Count != 2 || events.Events[1].Count != 1 {
		t.Fatalf("the events are %+v, expected one for each of two devices", events.Events)
	}
	for index := range 2 * maxLocalEventCount {
		addEvent(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 145, byte(index >> 8), byte(index)}), 1))
	}
	if count := len(events.Events); count != maxLocalEventCount+1 || events.Events[count-1].DeviceAddress.IsValid() {
		t.Errorf("there are %d events, expected %d and then one without a device", count, maxLocalEventCount)
	}
}
