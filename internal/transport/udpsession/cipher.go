package udpsession

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// A packet is the session's ID, its number, and the sealed frames. The header is the nonce, which authenticates it.
const (
	idBytes     = 4
	headerBytes = idBytes + 8
	tagBytes    = 16
	// A key seals 2^epochBits packets, which is below the limit of RFC 9001, section 6.6, at any packet size.
	epochBits = 20
)

// ID selects the session of a packet, whatever its source address.
type ID uint32

// ParseID returns the ID of a packet, or 0 if it is too short.
func ParseID(packet []byte) ID {
	if len(packet) < idBytes {
		return 0
	}
	return ID(binary.BigEndian.Uint32(packet))
}

func deriveKey(secret, label []byte) []byte {
	hash := hmac.New(sha256.New, secret)
	hash.Write(label)
	return hash.Sum(nil)
}

// keySchedule derives one direction's key for each epoch. It caches those of neighbouring epochs.
type keySchedule struct {
	secret []byte
	epochs [3]uint64
	keys   [3]cipher.AEAD
}

func (k *keySchedule) getKey(number uint64) cipher.AEAD {
	epoch := number >> epochBits
	index := epoch % uint64(len(k.keys))
	if k.keys[index] == nil || k.epochs[index] != epoch {
		block, _ := aes.NewCipher(deriveKey(k.secret, binary.BigEndian.AppendUint64(nil, epoch))[:16]) // The key's size is valid.
		k.keys[index], _ = cipher.NewGCM(block)
		k.epochs[index] = epoch
	}
	return k.keys[index]
}

type packetCipher struct {
	id               ID
	sealing, opening keySchedule
	openedEpoch      uint64
}

func newPacketCipher(secret [32]byte, isDialer bool) packetCipher {
	sealing, opening := deriveKey(secret[:], []byte("dialer")), deriveKey(secret[:], []byte("listener"))
	if !isDialer {
		sealing, opening = opening, sealing
	}
	return packetCipher{id: ParseID(deriveKey(secret[:], []byte("id"))), sealing: keySchedule{secret: sealing}, opening: keySchedule{secret: opening}}
}

func (c *packetCipher) appendHeader(buffer []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, uint32(c.id)), number)
}

// sealPacket encrypts the packet that starts at buffer[start], and appends its tag.
func (c *packetCipher) sealPacket(buffer []byte, start int, number uint64) []byte {
	end := start + headerBytes
	return c.sealing.getKey(number).Seal(buffer[:end], buffer[start:end], buffer[end:], nil)
}

// openPacket decrypts in place.
func (c *packetCipher) openPacket(packet []byte) (number uint64, frames []byte, isAuthentic bool) {
	if len(packet) < headerBytes+tagBytes {
		return 0, nil, false
	}
	number = binary.BigEndian.Uint64(packet[idBytes:])
	epoch := number >> epochBits
	if epoch > c.openedEpoch+1 || epoch+1 < c.openedEpoch {
		return 0, nil, false
	}
	frames, err := c.opening.getKey(number).Open(packet[headerBytes:headerBytes], packet[:headerBytes], packet[headerBytes:], nil)
	if err != nil {
		return 0, nil, false
	}
	c.openedEpoch = max(c.openedEpoch, epoch)
	return number, frames, true
}
