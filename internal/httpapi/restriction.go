package httpapi

import (
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

// checkGrant fails with 403 unless the caller is unrestricted, or its grants allow each of accesses.
func (r *request) checkGrant(accesses ...grant.Access) error {
	return grant.Check(r.registry, r.account.ID, accesses...)
}
