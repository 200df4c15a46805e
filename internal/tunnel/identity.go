package tunnel

import (
	"sync"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// identity is a local static key. A server has two while its key is rotated.
type identity struct {
	keys noise.DHKey
	macs device.CookieChecker

	// staticSecrets has the secret of keys.Private with the key of each peer that has had a handshake. It outlasts the peers, which come and go at a takeover.
	mutex         sync.RWMutex
	staticSecrets map[fleet.Key]fleet.Key
}

func (i *identity) findStaticSecret(publicKey fleet.Key) (secret fleet.Key, isFound bool) {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	secret, isFound = i.staticSecrets[publicKey]
	return secret, isFound
}

func (i *identity) saveStaticSecret(publicKey, secret fleet.Key) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.staticSecrets[publicKey] = secret
}

func (s *wireGuard) addIdentity(privateKey fleet.Key) {
	added := &identity{keys: deriveKeypair(x25519.Key(privateKey)), staticSecrets: map[fleet.Key]fleet.Key{}}
	added.macs.Init(device.NoisePublicKey(added.keys.Public))
	s.identities = append(s.identities, added)
}

// findIdentity returns the identity that a handshake message is addressed to, or nil.
func (s *wireGuard) findIdentity(message []byte) *identity {
	for _, candidate := range s.identities {
		if candidate.macs.CheckMAC1(message) {
			return candidate
		}
	}
	return nil
}
