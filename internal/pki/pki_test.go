package pki

import (
	"encoding/hex"
	"testing"

	"passvpn/internal/fleet"
)

func TestOnlyAGatewayCertificateServesTheAPI(t *testing.T) {
	authority, _ := GenerateAuthority()
	for _, role := range []fleet.Role{fleet.RoleGateway, fleet.RoleStation} {
		pair, _ := authority.IssueCertificate("node-1", role, "127.0.0.1", "vpn.example")
		identity, err := ParseIdentity(authority.Certificate, pair)
		if err != nil || identity.Name != "node-1" || identity.Role != role {
			t.Fatalf("ParseIdentity returned %+v, %v", identity, err)
		}
		for _, host := range []string{"node-1", "127.0.0.1", "vpn.example"} {
			if err := identity.BuildAPITLSConfig().Certificates[0].Leaf.VerifyHostname(host); (err == nil) != (role == fleet.RoleGateway) {
				t.Errorf("VerifyHostname(%q) of a %s returned %v", host, role, err)
			}
		}
	}
}

func TestInvalidIdentityIsRejected(t *testing.T) {
	authority, _ := GenerateAuthority()
	otherAuthority, _ := GenerateAuthority()
	own, _ := authority.IssueCertificate("gs-01", fleet.RoleStation)
	foreign, _ := otherAuthority.IssueCertificate("gs-01", fleet.RoleStation)
	for name, pair := range map[string]KeyPair{
		"another authority": foreign, "wrong key": {own.Certificate, foreign.PrivateKey}, "no role": KeyPair(authority), "empty": {},
	} {
		if _, err := ParseIdentity(authority.Certificate, pair); err == nil {
			t.Errorf("%s: ParseIdentity succeeded", name)
		}
	}
}

func TestPublicKeyMatchesRFC7748(t *testing.T) {
	privateKey, _ := hex.DecodeString("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a")
	publicKey := DerivePublicKey(fleet.Key(privateKey))
	if actual := hex.EncodeToString(publicKey[:]); actual != "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a" {
		t.Errorf("public key is %s", actual)
	}
}
