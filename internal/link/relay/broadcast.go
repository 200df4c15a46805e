package relay

import "github.com/kovarra-orbital/passvpn/internal/hop"

// AdoptBroadcast continues to receive the broadcast of the contact that has just ended, whose last message and span are incomplete.
func (r *Relay) AdoptBroadcast(previous *Relay) {
	if previous.listener != (hop.Listener{}) {
		r.listener, previous.listener = previous.listener, hop.Listener{}
	}
}
