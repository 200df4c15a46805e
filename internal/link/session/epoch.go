package session

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// framesPerEpoch messages share one AES-GCM key. At 128 KiB each, they stay far
// below the confidentiality limit of RFC 9001, section 6.6: 2^23 packets of 64 KiB.
const framesPerEpoch = 1 << 16

// epochKeys derives one direction's keys from the frame number, so a key change needs no message.
// Noise's Rekey is a chain, whose length a forged number would choose. Here any epoch costs one HMAC.
type epochKeys struct {
	// secret is a result of the handshake. It encrypts nothing itself.
	secret   [32]byte
	tagBytes int
	// cache is indexed by the epoch's parity, because frames are reordered across a boundary.
	cache [2]epochCipher
}

type epochCipher struct {
	aead cipher.AEAD
	// nonce is scratch space, which would otherwise be allocated for each message.
	nonce *[12]byte
	epoch uint64
}

func (c epochCipher) buildNonce(number uint64) []byte {
	binary.BigEndian.PutUint64(c.nonce[4:], number)
	return c.nonce[:]
}

// Encrypt leaves room for a full tag. Go 1.26's AES-GCM on amd64 stores the last partial block whole,
// which with a tag of 12 bytes overwrites up to 3 bytes after the result, even beyond its capacity.
func (c epochCipher) Encrypt(buffer []byte, number uint64, header, plaintext []byte) []byte {
	return c.aead.Seal(slices.Grow(buffer, len(plaintext)+aes.BlockSize), c.buildNonce(number), plaintext, header)
}

func (c epochCipher) Decrypt(buffer []byte, number uint64, header, ciphertext []byte) ([]byte, error) {
	if tail := (len(ciphertext) - c.aead.Overhead()) % aes.BlockSize; tail > 0 && tail+c.aead.Overhead() < aes.BlockSize {
		ciphertext = slices.Grow(ciphertext, aes.BlockSize) // It loads that block whole, too.
	}
	return c.aead.Open(buffer, c.buildNonce(number), ciphertext, header)
}

func deriveKey(secret [32]byte, context []byte) [32]byte {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(context)
	return [32]byte(mac.Sum(nil))
}

func (k *epochKeys) findCipher(number uint64) (cached epochCipher, isCached bool) {
	cached = k.cache[number/framesPerEpoch%2]
	return cached, cached.aead != nil && cached.epoch == number/framesPerEpoch
}

// getCipher returns the cipher of frame number. It leaves the cache unchanged, so a forged frame evicts nothing.
func (k *epochKeys) getCipher(number uint64) epochCipher {
	if cached, isCached := k.findCipher(number); isCached {
		return cached
	}
	epoch := number / framesPerEpoch
	key := deriveKey(k.secret, binary.BigEndian.AppendUint64(nil, epoch))
	block, _ := aes.NewCipher(key[:]) // The key and the tag have valid sizes.
	aead, _ := cipher.NewGCMWithTagSize(block, k.tagBytes)
	return epochCipher{aead, new([12]byte), epoch}
}

func (k *epochKeys) cacheCipher(used epochCipher) { k.cache[used.epoch%2] = used }
