package session

import (
	"encoding/binary"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segment"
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

// DeriveBroadcastKey returns the key that authenticates a broadcast's frames, or zero without k. Stations get it, and it opens no segment.
func (k DataKey) DeriveBroadcastKey() (key fleet.Key) {
	if k.ID != 0 {
		key = deriveKey(k.Secret, []byte("broadcast"))
	}
	return key
}

// DataCipher seals or opens under a DataKey. It has no replay window, because a repeated range is harmless.
type DataCipher struct {
	secret fleet.Key
	// keys belong to the process with processSalt.
	keys        epochKeys
	processSalt uint64
}

// NewCipher returns a cipher of k.
func (k DataKey) NewCipher() *DataCipher {
	return &DataCipher{secret: k.Secret, keys: epochKeys{secret: k.Secret, tagBytes: tagBytes}}
}

func (c *DataCipher) getCipher(label *segment.Label) epochCipher {
	if label.ProcessSalt != c.processSalt {
		if c.processSalt, c.keys = label.ProcessSalt, (epochKeys{secret: c.secret, tagBytes: tagBytes}); c.processSalt != 0 {
			c.keys.secret = deriveKey(c.secret, wire.AppendVarints([]byte("process salt"), c.processSalt))
		}
	}
	cipher := c.keys.getCipher(label.Number)
	c.keys.cacheCipher(cipher)
	return cipher
}

// Seal encrypts, in place, what follows the labelBytes of label in buffer, and appends the tag. The caller must never repeat a Number with the same ProcessSalt.
func (c *DataCipher) Seal(label *segment.Label, buffer []byte, labelBytes int) []byte {
	return c.getCipher(label).Encrypt(buffer[:labelBytes], label.Number, buffer[:labelBytes], buffer[labelBytes:])
}

// Open is the inverse of Seal, and returns the plaintext.
func (c *DataCipher) Open(label *segment.Label, sealed []byte, labelBytes int) ([]byte, error) {
	plaintext, err := c.getCipher(label).Decrypt(sealed[labelBytes:labelBytes], label.Number, sealed[:labelBytes], sealed[labelBytes:])
	if err != nil {
		return nil, ErrUnauthentic
	}
	return plaintext, nil
}
