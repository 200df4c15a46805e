package frozen

import "github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"

// GetReadDeadline returns when the oldest undelivered byte that an edge can have read expires, also if it is
// passed through and not in custody. It returns 0 without such a byte, or if its deadline is unknown or awaits the clock.
func (i *Inbound) GetReadDeadline() (deadline fleet.Time) {
	if own := i.Buffer.getDeadline(); !isRelativeDeadline(own) {
		deadline = own
	}
	if len(i.PeerDeadlines) > 0 && i.GetReadLimit() > i.Delivered {
		deadline = PickEarlier(deadline, i.PeerDeadlines[0].Deadline)
	}
	return deadline
}
