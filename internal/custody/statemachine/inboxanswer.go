package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// On board, a complete stream to the inbox waits for the inbox's answer even after its payload's connection has ended.
// The ground would otherwise close it without saying whether it has saved every byte.

// outlivesConnection reports whether the inbound direction of a detached stream remains for the leader to take.
func outlivesConnection(s *custody.Stream) bool {
	return s.AwaitsInboxAnswer() || s.IsConfirmedByInbox() && !s.In.IsCut && s.In.Start == 0
}
