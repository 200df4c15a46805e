package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func TestSignedRecoveryKeyIsAcceptedWithAnyLinkKey(t *testing.T) {
	authority, _ := pki.GenerateAuthority()
	signedKey, _ := authority.SignRecoveryKey("gateway-1")
	ownKey, rotatedKey := pki.DeriveRecoveryKey(pki.GeneratePrivateKey(), "gateway-1"), pki.DeriveRecoveryKey(pki.GeneratePrivateKey(), "gateway-1")
	server := &handler{Config: Config{Gateway: "gateway-1", RecoveryKey: ownKey, AuthorityCertificate: []byte(authority.Certificate)}}
	for key, isAccepted := range map[string]bool{ownKey: true, signedKey: true, rotatedKey: false, "": false} {
		incoming := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"recovery_key": "`+key+`"}`))
		call := &request{handler: server, ctx: t.Context(), writer: httptest.NewRecorder(), incoming: incoming}
		if err := call.checkRecoveryKey(); (err == nil) != isAccepted {
			t.Errorf("the key %q gives %v, expected acceptance: %t", key, err, isAccepted)
		}
	}
}
