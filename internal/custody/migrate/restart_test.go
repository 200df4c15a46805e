package migrate

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
)

func TestP1OnlyAnOrderlyStopLeavesAShutdownProofOnBoard(t *testing.T) {
	for name, test := range map[string]struct {
		lock          frozen.ConnectLock
		isEstablished bool
		expected      uint64
	}{
		"orderly stop": {lock: frozen.ConnectLock{Epoch: 2, Until: 1, IsFinal: true}, expected: 102},
		"crash":        {lock: frozen.ConnectLock{Epoch: 2, Until: 1}},
		"unlocked":     {lock: frozen.ConnectLock{Epoch: 2, IsFinal: true}},
		"connected":    {lock: frozen.ConnectLock{Epoch: 2, Until: 1, IsFinal: true}, isEstablished: true},
	} {
		old, stream := &frozen.Stream{}, &custody.Stream{}
		old.ConnectBoot, old.ConnectLock, old.IsEstablished = 100, test.lock, test.isEstablished
		if convertStream(old, stream, true); stream.ShutdownProof != test.expected {
			t.Errorf("%s: ShutdownProof is %d, expected %d", name, stream.ShutdownProof, test.expected)
		}
	}
}

func TestP1GroundAcceptsAShutdownProofOnlyIfNoOtherProcessMayConnect(t *testing.T) {
	for name, test := range map[string]struct {
		hasCounter                bool
		otherReleaseBoot          uint64
		expectedProof, expectedID uint64
	}{
		"without a counter":        {expectedProof: 102},
		"released to another boot": {otherReleaseBoot: 7},
		"with a counter":           {hasCounter: true, expectedID: 100},
	} {
		old, stream := &frozen.Stream{}, &custody.Stream{}
		old.ReleaseBoot, old.OtherReleaseBoot, old.ConnectLock.Epoch, old.Out.SendLimit = 100, test.otherReleaseBoot, 2, 1
		queue := statemachine.QueueSnapshot{LastBoot: custody.KnownBoot{ID: 100}, Streams: []*custody.Stream{stream}}
		convertStream(old, stream, false)
		convertLastBoot(frozen.KnownBoot{ID: 100, HasCounter: test.hasCounter}, &queue, false)
		if stream.ShutdownProof != test.expectedProof || queue.LastBoot.ID != test.expectedID {
			t.Errorf("%s: ShutdownProof is %d and LastBoot.ID %d, expected %d and %d", name, stream.ShutdownProof, queue.LastBoot.ID, test.expectedProof, test.expectedID)
		}
	}
}

func TestP4SealedDatagramsOfAnEarlierReleaseAreNotLocked(t *testing.T) {
	for sealBoot, expected := range map[uint64]uint64{0: 100, 7: 0} {
		old, state := &frozen.Snapshot{}, &statemachine.Snapshot{}
		old.DatagramSeal.BootID, state.DatagramLockBoot = sealBoot, 100
		if convertSnapshot(old, state, true); state.DatagramLockBoot != expected {
			t.Errorf("with a seal of boot %d, DatagramLockBoot is %d, expected %d", sealBoot, state.DatagramLockBoot, expected)
		}
	}
}
