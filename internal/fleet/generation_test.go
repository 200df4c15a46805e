package fleet

import (
	"testing"
	"time"
)

func TestEachRestoreAndOverrideRaisesTheLinkFenceAndTheCombinedEpoch(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	generation, epoch := uint64(0), uint64(3) // An earlier release counted its overrides.
	for index, isRestore := range []bool{false, false, true, false, false, true, true, false} {
		previousFence, previousEpoch := Fence{Epoch: epoch, Term: 9}.AddGeneration(generation), CombineEpoch(generation, epoch)
		if now = now.Add(time.Second); isRestore {
			generation, epoch = max(generation+1, ComputeNextGeneration(now)), 0
		} else {
			epoch = max(epoch+1, ComputeOverrideEpoch(now, generation))
		}
		if fence := (Fence{Epoch: epoch}).AddGeneration(generation); !previousFence.IsBelow(fence) || CombineEpoch(generation, epoch) <= previousEpoch || epoch >= 1<<32 {
			t.Errorf("step %d has generation %d, epoch %d and fence %v, after fence %v", index, generation, epoch, fence, previousFence)
		}
	}
}
