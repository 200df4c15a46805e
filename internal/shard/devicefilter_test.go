package shard

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestDeviceFilterSelectsStreamsThatTheDeviceWroteTo(t *testing.T) {
	stream := custody.Stream{Device: 1}
	stream.OtherDevices = []fleet.DeviceID{2}
	for device, expected := range map[fleet.DeviceID]bool{0: true, 1: true, 2: true, 3: false} {
		if actual := (StreamFilter{Device: device}).matchesStream(&stream); actual != expected {
			t.Errorf("the filter for device %d gives %t", device, actual)
		}
	}
}
