package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"passvpn/internal/fleet"
)

// Identity is a node's verified certificate and the authority that it trusts.
type Identity struct {
	Name string
	Role fleet.Role

	certificate tls.Certificate
	roots       *x509.CertPool
}

// ParseIdentity checks that the authority, given in PEM, issued the pair.
func ParseIdentity(authorityCertificate string, pair KeyPair) (*Identity, error) {
	identity := &Identity{roots: x509.NewCertPool()}
	if !identity.roots.AppendCertsFromPEM([]byte(authorityCertificate)) {
		return nil, errors.New("the CA file holds no PEM certificate")
	}
	var err error
	if identity.certificate, err = tls.X509KeyPair([]byte(pair.Certificate), []byte(pair.PrivateKey)); err != nil {
		return nil, err
	}
	if identity.Name, identity.Role, err = identity.VerifyCertificate(identity.certificate.Leaf); err != nil {
		return nil, err
	}
	return identity, nil
}

// VerifyCertificate returns the name and role in a node certificate of this cluster.
func (i *Identity) VerifyCertificate(certificate *x509.Certificate) (string, fleet.Role, error) {
	subject := certificate.Subject
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: i.roots}); err != nil {
		return "", "", fmt.Errorf("certificate of %q: %w", subject.CommonName, err)
	}
	if subject.CommonName == "" || len(subject.OrganizationalUnit) != 1 {
		return "", "", fmt.Errorf("certificate subject is %q, expected a node name (CN) and one role (OU)", subject)
	}
	return subject.CommonName, fleet.Role(subject.OrganizationalUnit[0]), nil
}

// BuildNodeTLSConfig returns the configuration for either end of one connection
// between nodes. The handshake fails unless checkPeer accepts the verified peer.
func (i *Identity) BuildNodeTLSConfig(checkPeer func(name string, role fleet.Role) error) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{i.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// Nodes have no host names: VerifyConnection checks the chain and the node name instead.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			name, role, err := i.VerifyCertificate(state.PeerCertificates[0])
			if err != nil {
				return err
			}
			return checkPeer(name, role)
		},
	}
}

// BuildAPITLSConfig returns the configuration of a gateway's HTTPS server.
func (i *Identity) BuildAPITLSConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{i.certificate}}
}
