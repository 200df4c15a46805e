package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/flynn/noise"
)

// framesPerEpoch frames share one AES-GCM key: half of the confidentiality limit of RFC 9001, section 6.6.
const framesPerEpoch = 1 << 22

// epochKeys derives one direction's keys from the frame number, so a key change needs no message.
// Noise's Rekey is a chain, whose length a forged number would choose. Here any epoch costs one HMAC.
type epochKeys struct {
	// secret is a result of the handshake. It encrypts nothing itself.
	secret [32]byte
	// cache is indexed by the epoch's parity, because frames are reordered across a boundary.
	cache [2]epochCipher
}

type epochCipher struct {
	noise.Cipher
	epoch uint64
}

// getCipher returns the cipher of frame number. It leaves the cache unchanged, so a forged frame evicts nothing.
func (k *epochKeys) getCipher(number uint64) epochCipher {
	epoch := number / framesPerEpoch
	if cached := k.cache[epoch%2]; cached.Cipher != nil && cached.epoch == epoch {
		return cached
	}
	mac := hmac.New(sha256.New, k.secret[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, epoch))
	return epochCipher{cipherSuite.Cipher([32]byte(mac.Sum(nil))), epoch}
}

func (k *epochKeys) cacheCipher(cipher epochCipher) { k.cache[cipher.epoch%2] = cipher }
