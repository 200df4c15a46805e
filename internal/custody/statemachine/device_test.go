package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestDeviceBelongsToTheGatewayThatHeardItLast(t *testing.T) {
	machine := NewMachine(1, false)
	for index, step := range []struct {
		description   string
		now           fleet.Time
		claim         custody.ClaimDevice
		expectedOwner string
	}{
		{"first claim", 21, custody.ClaimDevice{Gateway: "a", HeardAt: 20}, "a"},
		{"claim that a partition delayed", 30, custody.ClaimDevice{Gateway: "b", HeardAt: 10}, "a"},
		{"adoption", 50, custody.ClaimDevice{Gateway: "c", ExpectedEpoch: 1}, "c"},
		{"delayed claim after an adoption", 51, custody.ClaimDevice{Gateway: "b", HeardAt: 10}, "c"},
		{"claim that crossed the adoption", 52, custody.ClaimDevice{Gateway: "b", HeardAt: 45}, "b"},
		{"adoption at an old epoch", 53, custody.ClaimDevice{Gateway: "a", ExpectedEpoch: 1}, "b"},
		{"claim after the cluster time was set back", 6, custody.ClaimDevice{Gateway: "a", HeardAt: 5}, "a"},
	} {
		step.claim.Device = 1
		result := machine.Apply(uint64(index+1), &custody.Command{Now: step.now, Operation: &step.claim}, 0)
		if owner := machine.GetDeviceOwner(1).Gateway; owner != step.expectedOwner || (result.Failure == custody.FailureNone) != (owner == step.claim.Gateway) {
			t.Fatalf("%s: owner is %q with failure %d, expected %q", step.description, owner, result.Failure, step.expectedOwner)
		}
	}
}

func TestClaimDeletesTheOwnersOfReplacedDevices(t *testing.T) {
	machine := NewMachine(1, false)
	for device := fleet.DeviceID(1); device <= 100; device++ {
		replaced := machine.SelectDevices(func(other fleet.DeviceID) bool { return other != 1 })
		machine.Apply(uint64(device), &custody.Command{Now: 1, Operation: &custody.ClaimDevice{Device: device, Gateway: "a", ReplacedDevices: replaced}}, 0)
	}
	if owners := machine.ListDevices("a"); len(owners) != 2 || owners[0].Device != 1 || owners[1].Device != 100 {
		t.Errorf("the owners are %+v, expected those of devices 1 and 100", owners)
	}
}
