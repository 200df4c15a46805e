package relay

// AdoptBroadcast continues to receive the broadcast of the contact that has just ended, whose last message and span are incomplete.
func (r *Relay) AdoptBroadcast(previous *Relay) {
	if previous.broadcast != nil {
		r.broadcast, previous.broadcast = previous.broadcast, nil
	}
}
