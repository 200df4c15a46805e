package receive

import (
	"math/rand/v2"
	"slices"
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

// runInboxModel has a payload write two streams of each priority through a spacecraft and an inbox of the same size, whose complete streams are taken at once.
// It returns the streams that remain when no byte can move.
func runInboxModel(random *rand.Rand, shareBytes int64) (remaining []*custody.Stream) {
	const stepBytes, streamBytes = 256 << 10, 16 << 20
	startSteps := map[*custody.Stream]int{}
	for index := range 6 {
		stream := &custody.Stream{ID: fleet.StreamID{Number: uint64(index + 1)}, Spec: custody.Spec{Priority: fleet.PriorityBulk + fleet.Priority(index/2)}}
		remaining, startSteps[stream] = append(remaining, stream), index/2*random.IntN(150)
	}
	for step := 0; ; step++ {
		var groundBytes, onBoardBytes int64
		for _, stream := range remaining {
			groundBytes, onBoardBytes = groundBytes+int64(stream.In.Saved), onBoardBytes+int64(stream.In.PeerSaved-stream.In.Saved)
		}
		var offsets []*uint64
		for index, stream := range remaining {
			limitBytes, in := admission.LimitInboxUsage(shareBytes, stream.Spec.Priority), &stream.In
			followsWrite := index > 0 && remaining[index-1].Spec.Priority == stream.Spec.Priority && remaining[index-1].In.PeerSaved < streamBytes
			if in.PeerSaved < streamBytes && onBoardBytes < limitBytes && !followsWrite && step >= startSteps[stream] {
				offsets = append(offsets, &in.PeerSaved)
			}
			if in.Saved < in.PeerSaved && (groundBytes < limitBytes || groundBytes < shareBytes+maxFinishingBytes && selectFinishingStream(shareBytes, remaining) == stream.ID.Number) {
				offsets = append(offsets, &in.Saved)
			}
		}
		if len(offsets) > 0 {
			*offsets[random.IntN(len(offsets))] += stepBytes
		} else if step >= 300 {
			return remaining
		}
		remaining = slices.DeleteFunc(remaining, func(stream *custody.Stream) bool { return stream.In.Saved == streamBytes })
	}
}

func TestSomeInboxStreamCanAlwaysContinue(t *testing.T) {
	for seed := range uint64(500) {
		shareBytes := int64(20+seed%16) << 20
		if remaining := runInboxModel(rand.New(rand.NewPCG(seed, 0)), shareBytes); len(remaining) > 0 {
			t.Fatalf("with seed %d and a share of %d bytes, %d streams remain, the last with %+v", seed, shareBytes, len(remaining), remaining[len(remaining)-1].In)
		}
	}
}
