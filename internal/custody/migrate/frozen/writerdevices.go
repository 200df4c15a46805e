package frozen

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
)

// recordDevices adds to OtherDevices without modifying its array, which views share.
func (s *Stream) recordDevices(devices ...fleet.DeviceID) {
	for _, device := range devices {
		if device != 0 && device != s.Device && !slices.Contains(s.OtherDevices, device) {
			s.OtherDevices = append(slices.Clip(s.OtherDevices), device)
		}
	}
}
