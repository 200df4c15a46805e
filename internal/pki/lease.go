package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// DefaultLifetime is the validity period of a lease certificate.
	DefaultLifetime = 30 * 24 * time.Hour
	// minLifetime allows for X.509 times, which are whole seconds.
	minLifetime = 10 * time.Second
	// leaseCommonName is no valid node name, and a lease has no role, so it cannot serve as an identity.
	leaseCommonName = "passvpn lease"
)

// ParseLifetime converts the setting certificate_lifetime_s, in which 0 means DefaultLifetime.
func ParseLifetime(seconds uint32) (time.Duration, error) {
	lifetime := time.Duration(seconds) * time.Second
	if seconds == 0 {
		return DefaultLifetime, nil
	} else if lifetime < minLifetime {
		return 0, fmt.Errorf("certificate_lifetime_s is %d, expected at least %g", seconds, minLifetime.Seconds())
	}
	return lifetime, nil
}

// Chain is what a node presents, in DER: its identity certificate, its lease
// certificate if it has one, and the signer's identity certificate if a gateway signed the lease.
type Chain [][]byte

// Credential is the content of a Chain whose signatures are valid. The caller checks its expiry.
type Credential struct {
	Name string
	Role fleet.Role
	// IssuedAt and ExpiresAt are zero without a lease certificate.
	IssuedAt, ExpiresAt time.Time
	// Signer is the gateway that signed the lease certificate, or empty for the authority.
	Signer string

	certificate *x509.Certificate
}

// VerifyChain checks the signatures of a node's chain. It reads no validity period.
func (i *Identity) VerifyChain(chain Chain) (Credential, error) {
	certificates := make([]*x509.Certificate, len(chain))
	for index, encoded := range chain {
		var err error
		if certificates[index], err = x509.ParseCertificate(encoded); err != nil {
			return Credential{}, err
		}
	}
	return i.verifyCertificates(certificates)
}

func (i *Identity) verifyCertificates(certificates []*x509.Certificate) (Credential, error) {
	if len(certificates) < 1 || len(certificates) > 3 {
		return Credential{}, fmt.Errorf("the chain has %d certificates, expected 1 to 3", len(certificates))
	}
	credential, signer, err := i.verifyIdentityCertificate(certificates[0])
	if err != nil || len(certificates) == 1 {
		return credential, err
	}
	if len(certificates) == 3 {
		gateway, _, err := i.verifyIdentityCertificate(certificates[2])
		if err != nil {
			return Credential{}, err
		}
		if gateway.Role != fleet.RoleGateway {
			return Credential{}, fmt.Errorf("the lease of %q is signed by %s %q, expected a gateway", credential.Name, gateway.Role, gateway.Name)
		}
		signer, credential.Signer = gateway.certificate, gateway.Name
	}
	lease := certificates[1]
	if lease.Subject.CommonName != leaseCommonName || !bytes.Equal(lease.RawSubjectPublicKeyInfo, credential.certificate.RawSubjectPublicKeyInfo) {
		return Credential{}, fmt.Errorf("the second certificate of %q is not a lease for its key", credential.Name)
	}
	// CheckSignatureFrom would require a CA, and a gateway must not be able to create identities.
	if err := signer.CheckSignature(lease.SignatureAlgorithm, lease.RawTBSCertificate, lease.Signature); err != nil {
		return Credential{}, fmt.Errorf("lease of %q: %w", credential.Name, err)
	}
	credential.IssuedAt, credential.ExpiresAt = lease.NotBefore, lease.NotAfter
	return credential, nil
}

// AppendLease returns a pair from IssueCertificate with its first lease certificate.
func (a Authority) AppendLease(pair KeyPair, now time.Time, lifetime time.Duration) (KeyPair, error) {
	signer, signerErr := KeyPair(a).parseCertificate()
	subject, subjectErr := pair.parseCertificate()
	if err := errors.Join(signerErr, subjectErr); err != nil {
		return KeyPair{}, err
	}
	lease, err := signLease(&signer, subject.Leaf, now, lifetime)
	pair.Certificate += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lease}))
	return pair, err
}

// RenewLease returns a new chain for subject. It is valid only if this node is a gateway.
func (i *Identity) RenewLease(subject Credential, now time.Time, lifetime time.Duration) (Chain, error) {
	signer := &i.current.Load().certificate
	lease, err := signLease(signer, subject.certificate, now, lifetime)
	return Chain{subject.certificate.Raw, lease, signer.Leaf.Raw}, err
}

func signLease(signer *tls.Certificate, subject *x509.Certificate, now time.Time, lifetime time.Duration) ([]byte, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: leaseCommonName}, NotBefore: now, NotAfter: now.Add(lifetime)}
	return x509.CreateCertificate(rand.Reader, template, signer.Leaf, subject.PublicKey, signer.PrivateKey)
}

// InstallChain makes later handshakes present chain, which must hold a lease for this node's key. The node keeps
// its own identity certificate, which may have been issued again since that lease.
func (i *Identity) InstallChain(chain Chain) error {
	credential, err := i.VerifyChain(chain)
	if err != nil {
		return err
	}
	certificate := i.current.Load().certificate
	if !bytes.Equal(credential.certificate.RawSubjectPublicKeyInfo, certificate.Leaf.RawSubjectPublicKeyInfo) || credential.Name != i.Name || credential.Role != i.Role || credential.ExpiresAt.IsZero() {
		return fmt.Errorf("the chain holds no lease for the current key of %q", i.Name)
	}
	certificate.Certificate, credential.certificate = slices.Concat(Chain{certificate.Leaf.Raw}, chain[1:]), certificate.Leaf
	i.current.Store(&presentedChain{certificate, credential})
	return nil
}
