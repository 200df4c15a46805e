package session

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Certificate is the link authority's statement that PublicKey is a key of the ground.
// The ground's first key has serial 0 and needs none. See journal/link-key-rotation.md.
type Certificate struct {
	PublicKey fleet.Key
	Serial    uint64
	// MinSerial revokes every key with a lower serial.
	MinSerial uint64
}

// buildSignedText does not depend on Version, because certificates are stored.
func buildSignedText(content []byte) []byte {
	return append([]byte("passvpn link certificate 1"), content...)
}

// Sign returns the encoded certificate. authorityKey is an Ed25519 seed.
func (c Certificate) Sign(authorityKey fleet.Key) []byte {
	content, _ := binary.Append(nil, binary.BigEndian, c) // A fixed-size value always encodes.
	return append(content, ed25519.Sign(ed25519.NewKeyFromSeed(authorityKey[:]), buildSignedText(content))...)
}

// DeriveAuthorityPublicKey returns the key that verifies the certificates of authorityKey.
func DeriveAuthorityPublicKey(authorityKey fleet.Key) fleet.Key {
	return fleet.Key(ed25519.NewKeyFromSeed(authorityKey[:]).Public().(ed25519.PublicKey))
}

// DecodeCertificate does not verify the signature.
func DecodeCertificate(encoded []byte) (certificate Certificate, err error) {
	if expected := binary.Size(certificate) + ed25519.SignatureSize; len(encoded) != expected {
		return certificate, fmt.Errorf("link certificate has %d bytes, expected %d", len(encoded), expected)
	}
	_, err = binary.Decode(encoded, binary.BigEndian, &certificate)
	return certificate, err
}

// GetCertifiedMinSerial returns, on the ground, the MinSerial of its certificate, or 0 if it has none.
func (k *Keys) GetCertifiedMinSerial() uint64 {
	certificate, _ := DecodeCertificate(k.Certificate)
	return certificate.MinSerial
}

// Authority is a spacecraft's knowledge of the link authority. Losing it revokes less, never more.
type Authority struct {
	PublicKey fleet.Key
	// SaveRevocation is given each certificate that revokes further keys, for LoadRevocation after a restart.
	// It is also given the first current one of each boot, so that it can replace a lost copy.
	SaveRevocation func(encoded []byte)

	minSerial, savedSerial uint64
}

// LoadRevocation applies a saved certificate. A damaged one fails its signature, and changes nothing.
func (a *Authority) LoadRevocation(encoded []byte) error {
	certificate, err := a.verifyCertificate(encoded)
	if err == nil {
		a.minSerial = max(a.minSerial, certificate.MinSerial)
	}
	return err
}

// verifyCertificate and isRevoked accept a nil authority, which has certified and revoked nothing.
func (a *Authority) verifyCertificate(encoded []byte) (Certificate, error) {
	certificate, err := DecodeCertificate(encoded)
	length := len(encoded) - ed25519.SignatureSize
	if a == nil || err != nil || !ed25519.Verify(a.PublicKey[:], buildSignedText(encoded[:length]), encoded[length:]) {
		return Certificate{}, ErrUnauthentic
	}
	return certificate, nil
}

func (a *Authority) isRevoked(serial uint64) bool { return a != nil && serial < a.minSerial }

// authorizeGround returns the ground key for an initiation that ends with encoded, which may be empty, and applies its revocation.
func (k *Keys) authorizeGround(encoded []byte) (certificate Certificate, err error) {
	if len(encoded) == 0 {
		certificate.PublicKey = k.PeerPublic
	} else if certificate, err = k.Authority.verifyCertificate(encoded); err != nil {
		return certificate, err
	} else if certificate.MinSerial >= k.Authority.minSerial && certificate.MinSerial > k.Authority.savedSerial {
		k.Authority.minSerial, k.Authority.savedSerial = certificate.MinSerial, certificate.MinSerial
		k.Authority.SaveRevocation(bytes.Clone(encoded))
	}
	if k.Authority.isRevoked(certificate.Serial) {
		return certificate, ErrUnauthentic
	}
	return certificate, nil
}
