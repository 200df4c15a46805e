package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// An Open can commit after its client was refused, or has died. So a stream of the API exists only from its first
// upload, read, abort or cancellation. Until then it is neither released nor listed, and the event of an outcome is withheld.

func confirmOpen(s *custody.Stream) { s.IsTentative, s.OpenCallID = false, 0 }

// repeatOpen gives the repeat's client a whole lifetime for its upload, and keeps the first call from withdrawing the stream.
func (t *transaction) repeatOpen(stream *custody.Stream, open *custody.Open) {
	if stream.IsUnused() && stream.OpenCallID != open.CallID {
		t.updateStream(stream, func() {
			stream.OpenCallID, stream.ActiveAt, stream.Spec.ConnectDeadline = 0, t.now, t.latestNow.Add(stream.Spec.Lifetime)
		})
	}
}

// withdrawOpen cancels the stream that a refused call created, unless another call has repeated its key.
func (t *transaction) withdrawOpen(command *custody.WithdrawOpen) {
	if stream := t.queue.GetStreamByKey(command.Engineer, command.Key); stream != nil && stream.IsUnused() && stream.OpenCallID == command.CallID {
		t.updateStream(stream, func() {
			t.freeKey(stream)
			t.cutStream(stream, custody.StateCancelled, custody.ReasonNoQuorum)
		})
	}
}

// hasCarriedNothing reports whether a second stream with the key of this API stream would repeat no byte and no FIN.
func hasCarriedNothing(s *custody.Stream) bool {
	return !s.ID.IsFromSpace() && !s.IsEstablished && !s.IsOverridden && s.Out.Saved == 0 && s.Out.End == custody.EndNone && s.In.PeerSaved == 0
}

func (t *transaction) freeKey(stream *custody.Stream) {
	delete(t.queue.streamsByKey, streamKey{stream.Engineer, stream.Key})
	stream.Key = ""
}

// deleteIfUnconfirmed deletes, on board, a stream whose handshake has failed. The ground does not know it, and so would never close it.
func (t *transaction) deleteIfUnconfirmed(stream *custody.Stream) {
	if t.isOnBoard && stream.IsTentative && stream.IsDetached {
		t.deleteStream(stream)
	}
}
