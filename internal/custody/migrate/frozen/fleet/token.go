package fleet

import "time"

// TokenLifetime is the lifetime of a token that was created without an expiry. A use after a third of it renews the token.
const TokenLifetime = 90 * 24 * time.Hour

// Renew starts a TokenLifetime at now.
func (t *Token) Renew(now Time) { t.Expiry, t.IsRenewable = now.Add(TokenLifetime), true }

// IsRenewalDue reports whether a use of token at now renews it. A token from a bootstrap file has no expiry
// at first. An operator's stays so, because nobody could replace it after the last one has expired.
func (r *Registry) IsRenewalDue(token *Token, now Time) bool {
	if token.Expiry == 0 {
		account := r.GetEngineer(token.Engineer)
		return account != nil && account.Role != AccessOperator
	}
	return token.IsRenewable && now < token.Expiry && token.Expiry.Sub(now) < TokenLifetime/3*2
}
