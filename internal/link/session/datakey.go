package session

import (
	"encoding/binary"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// DataKey seals the downlink's data segments. It outlives sessions and leaders. The zero value is no key.
type DataKey struct {
	// ID is not secret.
	ID     uint32
	Secret fleet.Key
}

// DeriveDataKey binds a key to one process of a spacecraft, and to the ground's recovery epoch.
// Unrelated recoveries can have the same epoch, so the ground chooses a random salt, which it forgets in each. A salt of 0 gives no key.
func DeriveDataKey(bootSecret, spacecraftPublic fleet.Key, epoch, salt uint64) DataKey {
	if salt == 0 {
		return DataKey{}
	}
	secret := deriveKey(bootSecret, wire.AppendVarints(append([]byte("data"), spacecraftPublic[:]...), epoch, salt))
	digest := deriveKey(secret, []byte("ID"))
	return DataKey{max(binary.BigEndian.Uint32(digest[:]), 1), secret}
}

// DataCipher seals or opens under a DataKey. It has no replay window, because a repeated range is harmless.
type DataCipher struct{ keys epochKeys }

// NewCipher returns a cipher of k.
func (k DataKey) NewCipher() *DataCipher {
	return &DataCipher{epochKeys{secret: k.Secret, tagBytes: tagBytes}}
}

// Seal encrypts, in place, what follows the labelBytes of a segment's label, and appends the tag. The caller must never repeat number.
func (c *DataCipher) Seal(segment []byte, labelBytes int, number uint64) []byte {
	cipher := c.keys.getCipher(number)
	c.keys.cacheCipher(cipher)
	return cipher.Encrypt(segment[:labelBytes], number, segment[:labelBytes], segment[labelBytes:])
}

// Open is the inverse of Seal, and returns the plaintext.
func (c *DataCipher) Open(sealed []byte, labelBytes int, number uint64) ([]byte, error) {
	cipher := c.keys.getCipher(number)
	plaintext, err := cipher.Decrypt(sealed[labelBytes:labelBytes], number, sealed[:labelBytes], sealed[labelBytes:])
	if err != nil {
		return nil, ErrUnauthentic
	}
	c.keys.cacheCipher(cipher)
	return plaintext, nil
}
