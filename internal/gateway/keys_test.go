package gateway

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func TestKeyUpdateNeedsTheAuthorityAndACurrentLinkKey(t *testing.T) {
	authority, authorityErr := pki.GenerateAuthority()
	other, otherErr := pki.GenerateAuthority()
	config := Config{Config: node.Config{Name: "gateway-1", CAFile: filepath.Join(t.TempDir(), "ca.pem")}, LinkCertificate: session.Certificate{Serial: 5}.Sign(fleet.Key{})}
	if err := errors.Join(authorityErr, otherErr, os.WriteFile(config.CAFile, []byte(authority.Certificate), 0o600)); err != nil {
		t.Fatal(err)
	}
	for index, test := range []struct {
		signer    pki.Authority
		recipient string
		serial    uint64
		isValid   bool
	}{{authority, "gateway-1", 6, true}, {other, "gateway-1", 6, false}, {authority, "gateway-2", 6, false}, {authority, "gateway-1", 4, false}} {
		keys, encodeErr := json.Marshal(SharedKeys{LinkCertificate: session.Certificate{Serial: test.serial}.Sign(fleet.Key{})})
		signature, err := test.signer.SignMessage(test.recipient, keys)
		if err := errors.Join(encodeErr, err); err != nil {
			t.Fatal(err)
		}
		if _, err := config.verifyKeyUpdate(api.KeyUpdate{Keys: keys, Signature: signature}); (err == nil) != test.isValid {
			t.Errorf("update %d: error %v, expected validity %t", index, err, test.isValid)
		}
	}
}
