package pki

import "encoding/hex"

// recoveryText is no JSON, so that its signature cannot pass for that of a key update.
const recoveryText = "override-recovery"

// SignRecoveryKey returns the proof, for one gateway, that an operator holds the cluster's authority key.
func (a Authority) SignRecoveryKey(gateway string) (string, error) {
	signature, err := a.SignMessage(gateway, []byte(recoveryText))
	return hex.EncodeToString(signature), err
}

// IsRecoveryKeySigned reports whether key is a result of SignRecoveryKey, for the authority's certificate in PEM.
func IsRecoveryKeySigned(authorityCertificate []byte, gateway, key string) bool {
	signature, err := hex.DecodeString(key)
	return err == nil && VerifyMessage(authorityCertificate, gateway, []byte(recoveryText), signature) == nil
}
