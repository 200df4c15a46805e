package tunnel

import (
	"bytes"
	"crypto/ecdh"
	"crypto/subtle"
	"io"

	"github.com/flynn/noise"
)

// cachingCurve is noise.DH25519 for one handshake. The library's version derives the public key again for each
// shared secret, which doubles the cost of a takeover's thousands of handshakes.
type cachingCurve struct {
	static, ephemeral *ecdh.PrivateKey
	// lastSecret is the ephemeral key's secret with lastPublicKey.
	lastPublicKey, lastSecret []byte
}

func (*cachingCurve) DHLen() int     { return noise.DH25519.DHLen() }
func (*cachingCurve) DHName() string { return noise.DH25519.DHName() }

func (c *cachingCurve) GenerateKeypair(random io.Reader) (keys noise.DHKey, err error) {
	if c.ephemeral, err = ecdh.X25519().GenerateKey(random); err != nil {
		return keys, err
	}
	return toNoiseKeys(c.ephemeral), nil
}

// DH requires privateKey to be the static or the ephemeral key.
func (c *cachingCurve) DH(privateKey, publicKey []byte) ([]byte, error) {
	if subtle.ConstantTimeCompare(privateKey, c.static.Bytes()) == 1 {
		return computeSecret(c.static, publicKey)
	}
	return c.computeEphemeralSecret(publicKey)
}

func (c *cachingCurve) computeEphemeralSecret(publicKey []byte) ([]byte, error) {
	if !bytes.Equal(publicKey, c.lastPublicKey) {
		secret, err := computeSecret(c.ephemeral, publicKey)
		if err != nil {
			return nil, err
		}
		c.lastPublicKey, c.lastSecret = bytes.Clone(publicKey), secret
	}
	return c.lastSecret, nil
}

// computeSecret fails for a public key of low order.
func computeSecret(privateKey *ecdh.PrivateKey, publicKey []byte) ([]byte, error) {
	remote, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return privateKey.ECDH(remote)
}

func toNoiseKeys(key *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: key.Bytes(), Public: key.PublicKey().Bytes()}
}
