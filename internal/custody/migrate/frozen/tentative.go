package frozen

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
)

// An Open can commit after its client was refused. So an API client gets a stream's ID only once a second command
// has confirmed the stream. Until then no client knows it, and it can be withdrawn: cancelled, with its key freed.

// ConfirmationTimeout exceeds the time after which a gateway refuses an open.
const ConfirmationTimeout = time.Minute

// ReasonNoQuorum is the reason of a withdrawn stream.
const ReasonNoQuorum = "no_quorum"

// AwaitsConfirmation reports whether the stream was opened through the API, and no client has been given its ID.
func (s *Stream) AwaitsConfirmation() bool {
	return s.IsTentative && !s.IsEstablished && s.State == StateQueued && !s.WasAttached && !s.HasDependents
}

// getConfirmationDeadline returns when the stream is withdrawn although its gateway has not asked for that, or 0.
func (s *Stream) getConfirmationDeadline() fleet.Time {
	if !s.AwaitsConfirmation() {
		return 0
	}
	return min(s.ActiveAt.Add(ConfirmationTimeout), s.Spec.ConnectDeadline)
}

func (t *transaction) confirmStream(stream *Stream) {
	if stream.IsTentative && stream.Reason == ReasonNoQuorum {
		t.result.Failure = FailureCut
	} else {
		stream.IsTentative, stream.OpenCallID = false, 0
	}
}

// withdrawOpen withdraws the stream that a refused call created, unless another call has repeated its key.
func (t *transaction) withdrawOpen(command *WithdrawOpen) {
	if stream := t.queue.GetStreamByKey(command.Engineer, command.Key); stream != nil && stream.AwaitsConfirmation() && stream.OpenCallID == command.CallID {
		t.updateStream(stream, func() { t.withdrawStream(stream) })
	}
}

func (t *transaction) withdrawStream(stream *Stream) {
	delete(t.queue.streamsByKey, streamKey{stream.Engineer, stream.Key})
	stream.Key = ""
	t.cutStream(stream, StateCancelled, ReasonNoQuorum)
}

// deleteIfUnconfirmed deletes, on board, a stream whose handshake has failed. The ground does not know it, and so would never close it.
func (t *transaction) deleteIfUnconfirmed(stream *Stream) {
	if t.isOnBoard && stream.IsTentative && stream.IsDetached {
		t.deleteStream(stream)
	}
}
