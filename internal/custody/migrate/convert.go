package migrate

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file turns the state of release 0.3 into the current one. Each function gets the old value, and a current
// one whose fields of the same name are already copied. Its result must depend on nothing but its arguments.
// TestEveryChangedFieldIsAccountedFor lists the fields that only one side has.

// convertStream completes a stream of a snapshot or of a history batch.
func convertStream(old *frozen.Stream, stream *custody.Stream, isOnBoard bool) {
	stream.ReleaseBoot = cmp.Or(old.ReleaseBoot, old.TrustedLockBoot)
	// Release 0.3 kept sending after an override. Only a stream that the spacecraft has reported since then continues.
	if stream.IsOverridden = old.IsOverridden && !old.IsPeerKnown; stream.IsOverridden && !old.IsLinkDone && stream.Out.MaySend() {
		stream.Out.Cut, stream.Out.ExpiredEnd = custody.StateFailed, 0
		stream.State, stream.Reason = custody.StateUnconfirmed, custody.ReasonOverridden
		stream.IsReleased, stream.Dependency, stream.Out.SendLimit = true, 0, old.Out.Saved
	}
	if old.IsOnlyOrdered && stream.Out.IsSending() && !old.IsPeerKnown {
		stream.IsReleased, stream.OrderSpanStart = false, stream.GetOrderPosition()
	}
	if fallback := old.ConnectFallback; fallback.Deadline != 0 {
		stream.ConnectExpiries = []custody.PredecessorExpiry{{Deadline: fleet.Time(fallback.Deadline), After: fallback.After}}
	}
	if isOnBoard && old.ConnectLock.IsFinal && old.ConnectLock.IsActive() && !old.IsEstablished {
		stream.ShutdownProof = old.ConnectBoot + old.ConnectLock.Epoch
	} else if !isOnBoard && old.Out.SendLimit > 0 && !old.IsLinkDone && !old.IsOverridden && old.OtherReleaseBoot == 0 {
		stream.ShutdownProof = old.ReleaseBoot + old.ConnectLock.Epoch // The epoch rose whenever a later boot could connect the stream.
	}
}

// convertSnapshot runs after convertStream. state.Queues has the order of old.Queues.
func convertSnapshot(old *frozen.Snapshot, state *statemachine.Snapshot, isOnBoard bool) {
	if old.DatagramSeal.BootID != 0 {
		state.DatagramLockBoot = 0 // Another boot may have sent the sealed datagrams.
	}
	for index := range state.Queues {
		convertLastBoot(old.Queues[index].LastBoot, &state.Queues[index], isOnBoard)
	}
}

func convertLastBoot(old frozen.KnownBoot, queue *statemachine.QueueSnapshot, isOnBoard bool) {
	switch {
	case isOnBoard:
	case old.HasCounter:
		for _, stream := range queue.Streams {
			stream.ShutdownProof = 0 // The boot continues, and may connect the stream.
		}
	default:
		queue.LastBoot = custody.KnownBoot{} // That boot ended with the upgrade, so a stream that is staged for it would fail.
	}
}
