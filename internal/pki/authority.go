// Package pki creates and verifies a cluster's identities: its certificate
// authority, node certificates and Curve25519 keys.
//
// An identity certificate holds the node's name as its common name and its role as
// its organizational unit. Only the authority signs it, and a gateway's also serves
// its HTTPS API. A gateway or station also presents a lease certificate for the same
// key, which expires, and which any gateway can sign. All values are safe for concurrent use.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Identity certificates are valid at any time (RFC 5280, 4.1.2.5), because TLS
// libraries would check them against a wall clock. The expiry is in the lease certificate.
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// KeyPair is a certificate and its private key, both in PEM.
type KeyPair struct {
	Certificate string `json:"certificate"`
	PrivateKey  string `json:"private_key"`
}

func (p KeyPair) parseCertificate() (tls.Certificate, error) {
	return tls.X509KeyPair([]byte(p.Certificate), []byte(p.PrivateKey))
}

// Authority is a cluster's certificate authority.
type Authority KeyPair

// GenerateAuthority returns a new authority.
func GenerateAuthority() (Authority, error) {
	pair, err := signCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "passvpn cluster " + rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
	return Authority(pair), err
}

// IssueCertificate returns a node's identity certificate. A gateway's is also valid as a
// server certificate for name and for hosts, which are DNS names or IP addresses.
// Other roles get no host names, so they cannot pose as an API server.
func (a Authority) IssueCertificate(name string, role fleet.Role, hosts ...string) (KeyPair, error) {
	return a.ReissueCertificate(KeyPair{}, name, role, hosts...)
}

// ReissueCertificate is IssueCertificate for the key of previous, if this authority has issued that to the same node.
// The leases of that key then stay valid.
func (a Authority) ReissueCertificate(previous KeyPair, name string, role fleet.Role, hosts ...string) (KeyPair, error) {
	issuer, err := KeyPair(a).parseCertificate()
	if err != nil {
		return KeyPair{}, fmt.Errorf("parse certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	if role == fleet.RoleGateway {
		template.DNSNames = []string{name}
		for _, host := range hosts {
			if address := net.ParseIP(host); address != nil {
				template.IPAddresses = append(template.IPAddresses, address)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	if existing, err := previous.parseCertificate(); err == nil && existing.Leaf.CheckSignatureFrom(issuer.Leaf) == nil && existing.Leaf.Subject.String() == template.Subject.String() {
		if key, isECDSA := existing.PrivateKey.(*ecdsa.PrivateKey); isECDSA {
			return signKey(template, &issuer, key)
		}
	}
	return signCertificate(template, &issuer)
}

// signCertificate creates a P-256 key, which browsers accept. A nil issuer self-signs.
func signCertificate(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	return signKey(template, issuer, key)
}

func signKey(template *x509.Certificate, issuer *tls.Certificate, key *ecdsa.PrivateKey) (KeyPair, error) {
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = notBefore, notAfter
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return KeyPair{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		PrivateKey:  string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
	}, err
}
