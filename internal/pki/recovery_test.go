package pki

import "testing"

func TestSignedRecoveryKeyHoldsOnlyForItsGatewayAndAuthority(t *testing.T) {
	authority, _ := GenerateAuthority()
	other, _ := GenerateAuthority()
	key, err := authority.SignRecoveryKey("gateway-1")
	if err != nil || !IsRecoveryKeySigned([]byte(authority.Certificate), "gateway-1", key) {
		t.Fatalf("the key is refused, and signing returned %v", err)
	}
	if IsRecoveryKeySigned([]byte(authority.Certificate), "gateway-2", key) || IsRecoveryKeySigned([]byte(other.Certificate), "gateway-1", key) ||
		IsRecoveryKeySigned([]byte(authority.Certificate), "gateway-1", "") {
		t.Error("an empty key, or that of another gateway or authority, is accepted")
	}
}
