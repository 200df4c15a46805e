package tunnel

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"sync"

	"golang.org/x/crypto/blake2s"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/curve25519"
	"golang.zx2c4.com/wireguard/device"

	"passvpn/internal/fleet"
)

// tai64Epoch is the TAI64 label of the Unix epoch.
const tai64Epoch = 1<<62 + 10

var (
	errNoClusterTime      = errors.New("the cluster time is not known yet")
	errObsoleteInitiation = errors.New("a later handshake has replaced the initiation")
)

// getField returns a pointer to an unexported field. It panics if the name or the type is wrong.
func getField[T any](structPointer any, name string) *T {
	field := reflect.ValueOf(structPointer).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// restampInitiation replaces the timestamp of an initiation that has not been sent (WireGuard
// paper, section 5.4.2). A client ignores a timestamp below the last one of any gateway, so
// gateways must not use their wall clocks. The library has no clock parameter and the timestamp is
// part of the transcript, so this updates its private handshake state. See journal/edge-faults.md.
func restampInitiation(entry device.IndexTableEntry, message []byte, now fleet.Time) error {
	if now == 0 {
		return errNoClusterTime
	}
	handshake := *getField[*device.Handshake](&entry, "handshake")
	if handshake == nil {
		return errObsoleteInitiation
	}
	mutex := getField[sync.RWMutex](handshake, "mutex")
	mutex.Lock()
	defer mutex.Unlock()

	ephemeral, encryptedKey, encryptedTimestamp := message[8:40], message[40:88], message[88:116]
	remoteKey := getField[device.NoisePublicKey](handshake, "remoteStatic")
	secret, err := curve25519.X25519(getField[device.NoisePrivateKey](handshake, "localEphemeral")[:], remoteKey[:])
	if err != nil {
		return err
	}
	hash := device.InitialHash
	for _, part := range [][]byte{remoteKey[:], ephemeral, encryptedKey} {
		hash = blake2s.Sum256(slices.Concat(hash[:], part))
	}
	transcriptHash := getField[[blake2s.Size]byte](handshake, "hash")
	if *transcriptHash != blake2s.Sum256(slices.Concat(hash[:], encryptedTimestamp)) {
		return errObsoleteInitiation
	}
	var chainKey, cipherKey [blake2s.Size]byte
	device.KDF1(&chainKey, device.InitialChainKey[:], ephemeral)
	device.KDF2(&chainKey, &cipherKey, chainKey[:], secret)
	device.KDF2(&chainKey, &cipherKey, chainKey[:], getField[[device.NoisePublicKeySize]byte](handshake, "precomputedStaticStatic")[:])
	cipher, err := chacha20poly1305.New(cipherKey[:])
	if err != nil {
		return err
	}
	// This overwrites the library's ciphertext, so only one message is ever seen under this key and nonce.
	timestamp := binary.BigEndian.AppendUint64(nil, uint64(tai64Epoch+now.ToTime().Unix()))
	timestamp = binary.BigEndian.AppendUint32(timestamp, uint32(now.ToTime().Nanosecond()))
	cipher.Seal(encryptedTimestamp[:0], device.ZeroNonce[:], timestamp, hash[:])
	*transcriptHash = blake2s.Sum256(slices.Concat(hash[:], encryptedTimestamp))
	getField[device.CookieGenerator](*getField[*device.Peer](&entry, "peer"), "cookieGenerator").AddMacs(message)
	return nil
}
