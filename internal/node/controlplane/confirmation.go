package controlplane

import "time"

// confirmationTimeout covers a new connection and a round trip on the slowest backhaul. A station that no gateway answers for this long is cut off.
const confirmationTimeout = 6 * time.Second

// confirmation is a request for proof that the view is still current.
type confirmation struct {
	requestedAt, deadline time.Duration
	// revision is the one that the view must reach. It is 0 until a gateway has answered.
	revision uint64
}

// RequestConfirmation makes IsConfirmationPending true until the view has the revision that a gateway
// reports in answer to a subscription from now on, or until no gateway has answered for confirmationTimeout.
func (f *Follower) RequestConfirmation() {
	now := f.config.Loop.Now()
	f.confirmation = confirmation{requestedAt: now, deadline: now + confirmationTimeout}
	f.subscribeTimer.Reset(0)
}

// IsConfirmationPending is described at RequestConfirmation.
func (f *Follower) IsConfirmationPending() bool {
	return f.config.Loop.Now() < f.confirmation.deadline && (f.confirmation.revision == 0 || f.GetView().GetRevision() < f.confirmation.revision)
}

// recordConfirmation ignores a notice that may have waited in a socket since before the request.
func (f *Follower) recordConfirmation(notice message) {
	if !f.IsConfirmationPending() || notice.SentAt < f.confirmation.requestedAt {
		return
	}
	if f.confirmation.revision == 0 {
		f.confirmation.revision = f.confirmedRevision
	}
	if notice.Revision > f.GetView().GetRevision() {
		f.confirmation.deadline = f.config.Loop.Now() + confirmationTimeout
	}
}
