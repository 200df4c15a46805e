package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func TestOnlyTheGatewaysSignedRecoveryKeyIsAccepted(t *testing.T) {
	authority, _ := pki.GenerateAuthority()
	signedKey, _ := authority.SignRecoveryKey("gateway-1")
	otherKey, _ := authority.SignRecoveryKey("gateway-2")
	server := &handler{Config: Config{Gateway: "gateway-1", RequiresRecoveryKey: true, AuthorityCertificate: []byte(authority.Certificate)}}
	for key, isAccepted := range map[string]bool{signedKey: true, otherKey: false, "": false} {
		incoming := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"recovery_key": "`+key+`"}`))
		call := &request{handler: server, ctx: t.Context(), writer: httptest.NewRecorder(), incoming: incoming}
		if err := call.checkRecoveryKey(); (err == nil) != isAccepted {
			t.Errorf("the key %q gives %v, expected acceptance: %t", key, err, isAccepted)
		}
	}
}
