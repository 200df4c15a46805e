package call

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
	server := &Handler{Config: Config{Gateway: "gateway-1", RequiresRecoveryKey: true, AuthorityCertificate: []byte(authority.Certificate)}}
	for key, isAccepted := range map[string]bool{signedKey: true, otherKey: false, "": false} {
		incoming := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"recovery_key": "`+key+`"}`))
		call := &Request{Handler: server, Context: t.Context(), Writer: httptest.NewRecorder(), Incoming: incoming}
		if err := call.CheckRecoveryKey(); (err == nil) != isAccepted {
			t.Errorf("the key %q gives %v, expected acceptance: %t", key, err, isAccepted)
		}
	}
}
