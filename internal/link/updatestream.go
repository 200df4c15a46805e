package link

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// HasUpdateStream reports whether a stream of the operator has arrived and not ended. It reads all streams.
func (s *Space) HasUpdateStream() bool { return s.inbox.HasCustomerStream(fleet.OperatorCustomer) }
