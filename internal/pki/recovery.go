package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// DeriveRecoveryKey returns the proof, for one gateway, that an operator holds the cluster's keys.
func DeriveRecoveryKey(linkPrivateKey fleet.Key, gateway string) string {
	mac := hmac.New(sha256.New, linkPrivateKey[:])
	mac.Write([]byte("passvpn override-recovery " + gateway))
	return hex.EncodeToString(mac.Sum(nil))
}

// recoveryText is no JSON, so that its signature cannot pass for that of a key update.
const recoveryText = "override-recovery"

// SignRecoveryKey returns a proof like that of DeriveRecoveryKey, which holds whichever link key the gateway has.
func (a Authority) SignRecoveryKey(gateway string) (string, error) {
	signature, err := a.SignMessage(gateway, []byte(recoveryText))
	return hex.EncodeToString(signature), err
}

// IsRecoveryKeySigned reports whether key is a result of SignRecoveryKey, for the authority's certificate in PEM.
func IsRecoveryKeySigned(authorityCertificate []byte, gateway, key string) bool {
	signature, err := hex.DecodeString(key)
	return err == nil && VerifyMessage(authorityCertificate, gateway, []byte(recoveryText), signature) == nil
}
