package custody

// An Open can commit after its client was refused, or has died. So a stream of the API exists only from its first
// upload, read, abort or cancellation. Until then it is neither released nor listed, and the event of an outcome is withheld.

// ReasonNoQuorum is the reason of a withdrawn stream.
const ReasonNoQuorum = "no_quorum"

// IsUnused reports whether the stream was opened through the API, and no request has used it since.
func (s *Stream) IsUnused() bool {
	return s.IsTentative && !s.IsEstablished && !s.WasAttached && !s.HasDependents
}

func (s *Stream) confirmOpen() { s.IsTentative, s.OpenCallID = false, 0 }

// repeatOpen gives the repeat's client a whole lifetime for its upload, and keeps the first call from withdrawing the stream.
func (t *transaction) repeatOpen(stream *Stream, open *Open) {
	if stream.IsUnused() && stream.OpenCallID != open.CallID {
		t.updateStream(stream, func() {
			stream.OpenCallID, stream.ActiveAt, stream.Spec.ConnectDeadline = 0, t.now, t.latestNow.Add(stream.Spec.Lifetime)
		})
	}
}

// withdrawOpen cancels the stream that a refused call created, unless another call has repeated its key.
func (t *transaction) withdrawOpen(command *WithdrawOpen) {
	if stream := t.queue.GetStreamByKey(command.Engineer, command.Key); stream != nil && stream.IsUnused() && stream.OpenCallID == command.CallID {
		t.updateStream(stream, func() {
			t.freeKey(stream)
			t.cutStream(stream, StateCancelled, ReasonNoQuorum)
		})
	}
}

// hasCarriedNothing reports whether a second stream with the key of this API stream would repeat no byte and no FIN.
func (s *Stream) hasCarriedNothing() bool {
	return !s.ID.IsFromSpace() && !s.IsEstablished && !s.IsOverridden && s.Out.Saved == 0 && s.Out.End == EndNone && s.In.PeerSaved == 0
}

func (t *transaction) freeKey(stream *Stream) {
	delete(t.queue.streamsByKey, streamKey{stream.Engineer, stream.Key})
	stream.Key = ""
}

// deleteIfUnconfirmed deletes, on board, a stream whose handshake has failed. The ground does not know it, and so would never close it.
func (t *transaction) deleteIfUnconfirmed(stream *Stream) {
	if t.isOnBoard && stream.IsTentative && stream.IsDetached {
		t.deleteStream(stream)
	}
}
