package receive

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

func TestHeldBackBytesDoNotPauseAnUploadOnAFullDisk(t *testing.T) {
	pressure := &Backpressure{Context: &leader.Context{Machine: statemachine.NewMachine(1, true)}}
	pressure.byCustomer = map[fleet.CustomerID]customerPressure{1: {storage: admission.PressureFull}}
	for heldBytes, expected := range map[uint64]bool{custody.HoldBackBytes: false, custody.HoldBackBytes + 1: true} {
		stream := custody.Stream{Spec: custody.Spec{Customer: 1}, Device: 1, IsEstablished: true}
		if stream.In.Saved = heldBytes; pressure.IsPausedForStorage(&stream) != expected {
			t.Errorf("with %d bytes held, the pause is %t", heldBytes, !expected)
		}
	}
}
