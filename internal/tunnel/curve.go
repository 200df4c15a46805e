package tunnel

import (
	"crypto/subtle"
	"errors"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

var errLowOrderKey = errors.New("the X25519 public key has a low order")

// cachingCurve is noise.DH25519 for one handshake of local. The library's version derives the public key again
// for each shared secret, and multiplies more slowly. See journal/edge-overload.md.
type cachingCurve struct {
	ephemeral x25519.Key
	// lastSecret is the ephemeral key's secret with lastPublicKey, unless it is nil.
	lastPublicKey x25519.Key
	lastSecret    []byte

	// local has the static key. newStaticSecret is its latest secret that local lacked, with newStaticKey.
	local                         *identity
	newStaticKey, newStaticSecret fleet.Key
}

func (*cachingCurve) DHLen() int     { return x25519.Size }
func (*cachingCurve) DHName() string { return noise.DH25519.DHName() }

func (c *cachingCurve) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	if _, err := io.ReadFull(random, c.ephemeral[:]); err != nil {
		return noise.DHKey{}, err
	}
	return deriveKeypair(c.ephemeral), nil
}

func (c *cachingCurve) DH(privateKey, publicKey []byte) ([]byte, error) {
	if subtle.ConstantTimeCompare(privateKey, c.ephemeral[:]) == 1 {
		return c.computeEphemeralSecret(publicKey)
	}
	if secret, isFound := c.local.findStaticSecret(fleet.Key(publicKey)); isFound {
		return secret[:], nil
	}
	secret, err := computeSecret(privateKey, publicKey)
	if err == nil {
		c.newStaticKey, c.newStaticSecret = fleet.Key(publicKey), fleet.Key(secret)
	}
	return secret, err
}

// saveStaticSecret follows an initiation to or from the peer with peerKey. Only a known peer's key may be saved, since any sender can choose others.
func (c *cachingCurve) saveStaticSecret(peerKey fleet.Key) {
	if c.newStaticKey == peerKey && peerKey != (fleet.Key{}) {
		c.local.saveStaticSecret(peerKey, c.newStaticSecret)
	}
}

func (c *cachingCurve) computeEphemeralSecret(publicKey []byte) (secret []byte, err error) {
	if c.lastSecret == nil || x25519.Key(publicKey) != c.lastPublicKey {
		c.lastPublicKey = x25519.Key(publicKey)
		c.lastSecret, err = computeSecret(c.ephemeral[:], publicKey)
	}
	return c.lastSecret, err
}

func computeSecret(privateKey, publicKey []byte) ([]byte, error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, (*x25519.Key)(privateKey), (*x25519.Key)(publicKey)) {
		return nil, errLowOrderKey
	}
	return secret[:], nil
}

func deriveKeypair(privateKey x25519.Key) noise.DHKey {
	var publicKey x25519.Key
	x25519.KeyGen(&publicKey, &privateKey)
	return noise.DHKey{Private: privateKey[:], Public: publicKey[:]}
}
