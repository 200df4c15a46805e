package controlplane

import (
	"context"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// A change with an expected version fails after any other change, so a series of those could delay it forever.
// For its repeat, the leader therefore holds the other changes from the read of the view until it arrives.

// reservationTimeout exceeds the round trips from a barrier's arrival to that of the change which is derived from it.
const reservationTimeout = 2 * time.Second

// ReserveCurrentView is FetchCurrentView. The registry then stays as it is until author's next change with an expected version, or for reservationTimeout.
func (s *Service) ReserveCurrentView(ctx context.Context, author string) (control.View, error) {
	return s.fetchView(ctx, proposeRequest{ReservingAuthor: author})
}

// reservationQueue belongs to one term of a leader.
type reservationQueue struct {
	// author is empty while there is no reservation.
	author  string
	timer   loop.Timer
	changes []func()
	waiting []reservation
}

type reservation struct {
	author         string
	proposeBarrier func()
}

func newReservationQueue(leaderLoop loop.Loop) *reservationQueue {
	q := &reservationQueue{}
	q.timer = leaderLoop.NewTimer(q.endReservation)
	return q
}

// admitCommand calls propose now or later. reservingAuthor is that of proposeRequest, and change is nil in any other command.
func (q *reservationQueue) admitCommand(reservingAuthor string, change *control.RegistryChange, propose func()) {
	switch {
	case reservingAuthor != "":
		if q.waiting = append(q.waiting, reservation{reservingAuthor, propose}); q.author == "" {
			q.endReservation()
		}
	case change == nil || q.author == "":
		propose()
	case change.Author == q.author && change.ExpectedVersion != 0:
		propose()
		q.endReservation()
	default:
		q.changes = append(q.changes, propose)
	}
}

// endReservation proposes the held changes before it starts the next reservation, so none waits for more than one.
func (q *reservationQueue) endReservation() {
	changes := q.changes
	q.author, q.changes = "", nil
	q.timer.Stop()
	for _, propose := range changes {
		propose()
	}
	if len(q.waiting) > 0 {
		next := q.waiting[0]
		q.author, q.waiting = next.author, slices.Delete(q.waiting, 0, 1)
		q.timer.Reset(reservationTimeout)
		next.proposeBarrier()
	}
}
