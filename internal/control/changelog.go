package control

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"reflect"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// These bound what every station stores, and rewrites after each change.
const (
	// maxChangeLogBytes holds about 4,000 changes.
	maxChangeLogBytes = 2 << 20
	// maxSessionLogBytes applies once there is a session, and holds about 5,900 of them. See journal/oidc.md.
	maxSessionLogBytes = 4 << 20
)

// loggedChange is the plaintext of a fleet.SealedChange.
type loggedChange struct {
	Version uint64
	// PreviousDigest is the SHA-256 of the preceding ciphertext, so that no change can be omitted or reordered.
	PreviousDigest [sha256.Size]byte
	Time           fleet.Time
	// Change is as it was proposed: on the same records, it allocates the same IDs and addresses.
	// It is nil in an entry that only shows that the cluster has run.
	Change *RegistryChange `cbor:",omitempty"`
	// SignIn or RetiredDevices replaces Change in the ciphertext of a session's start or end, to omit its empty tables.
	SignIn         *SignIn          `cbor:",omitempty"`
	RetiredDevices []fleet.DeviceID `cbor:",omitempty"`
	// OmittedMembers is the result of listOmittedMembers for Change.
	OmittedMembers []groupMembers `cbor:",omitempty"`
	// LastIDs holds the counters after the change.
	LastIDs IDCounters
}

func buildRetirement(ids []fleet.DeviceID) *RegistryChange {
	var change RegistryChange
	for _, id := range ids {
		change.Remove.Devices = append(change.Remove.Devices, fleet.Device{ID: id})
	}
	return &change
}

func (c *loggedChange) compactSession() {
	if c.Change == nil {
		return
	}
	var ids []fleet.DeviceID
	for _, device := range c.Change.Remove.Devices {
		ids = append(ids, device.ID)
	}
	if c.Change.SignIn != nil {
		c.Change, c.SignIn = nil, c.Change.SignIn
	} else if reflect.DeepEqual(c.Change, buildRetirement(ids)) {
		c.Change, c.RetiredDevices = nil, ids
	}
}

// expandSession reverses compactSession.
func (c *loggedChange) expandSession() {
	if c.SignIn != nil {
		c.Change = &RegistryChange{SignIn: c.SignIn}
	} else if len(c.RetiredDevices) > 0 {
		c.Change = buildRetirement(c.RetiredDevices)
	}
}

// selectLoggedPart returns nil if change has nothing to replay. A restore chooses its own gateways and placement.
func selectLoggedPart(change RegistryChange) *RegistryChange {
	for _, records := range []*fleet.Records{&change.Add, &change.Update, &change.Remove} {
		records.Gateways, records.Groups = nil, nil
	}
	if change.ExpectedVersion = 0; reflect.DeepEqual(change, RegistryChange{Author: change.Author}) {
		return nil
	}
	return &change
}

func computeMAC(key fleet.Key, purpose string, content []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte("passvpn change log " + purpose))
	mac.Write(content)
	return mac.Sum(nil)
}

func newLogCipher(key fleet.Key) cipher.AEAD {
	block, _ := aes.NewCipher(computeMAC(key, "key", nil)) // Neither call fails with a 32-byte key.
	aead, _ := cipher.NewGCM(block)
	return aead
}

// sealChange derives the nonce from the plaintext, so that all replicas store the same bytes.
func sealChange(key fleet.Key, entry loggedChange) fleet.SealedChange {
	entry.compactSession()
	aead, plaintext := newLogCipher(key), wire.Encode(entry)
	nonce := computeMAC(key, "nonce", plaintext)[:aead.NonceSize()]
	return fleet.SealedChange{Version: entry.Version, Ciphertext: aead.Seal(slices.Clone(nonce), nonce, plaintext, nil)}
}

func openChange(key fleet.Key, sealed fleet.SealedChange) (entry loggedChange, isAuthentic bool) {
	aead := newLogCipher(key)
	if key == (fleet.Key{}) || len(sealed.Ciphertext) < aead.NonceSize() {
		return entry, false
	}
	plaintext, err := aead.Open(nil, sealed.Ciphertext[:aead.NonceSize()], sealed.Ciphertext[aead.NonceSize():], nil)
	if err == nil {
		_, err = wire.DecodeStored(plaintext, &entry)
		entry.expandSession()
	}
	return entry, err == nil && entry.Version == sealed.Version
}

// logChange and appendToLog modify the current registry, which the same command must have created.
func (s *State) logChange(change *RegistryChange, now fleet.Time, omittedMembers ...groupMembers) {
	if registry := s.view.Registry; registry.Recovery.LogKey != (fleet.Key{}) {
		s.appendToLog(sealChange(registry.Recovery.LogKey, loggedChange{
			Version: registry.Version, PreviousDigest: sha256.Sum256(registry.GetLastChange().Ciphertext), Time: now, Change: change, LastIDs: s.lastIDs,
			OmittedMembers: omittedMembers,
		}))
	}
}

func (s *State) appendToLog(sealed fleet.SealedChange) {
	log := s.view.Registry.ChangeLog
	firstIndex, maxBytes := len(log), getMaxLogBytes(s.view.Registry)
	for byteCount := len(sealed.Ciphertext); firstIndex > 0 && byteCount < maxBytes; firstIndex-- {
		byteCount += len(log[firstIndex-1].Ciphertext)
	}
	s.view.Registry.ChangeLog = append(slices.Clip(log[firstIndex:]), sealed)
}

func getMaxLogBytes(registry *fleet.Registry) int {
	if slices.ContainsFunc(registry.Devices, func(device fleet.Device) bool { return device.HasSession() }) {
		return maxSessionLogBytes
	}
	return maxChangeLogBytes
}

// FindReplayStart returns the time of the oldest change that a restore can replay, or 0 if the change log is not full.
func FindReplayStart(registry *fleet.Registry) fleet.Time {
	if countLogBytes(registry.ChangeLog) < getMaxLogBytes(registry) {
		return 0
	}
	oldest, _ := openChange(registry.Recovery.LogKey, registry.ChangeLog[0]) // Only an authentic change is in the log.
	return oldest.Time
}

func countLogBytes(log []fleet.SealedChange) (byteCount int) {
	for _, sealed := range log {
		byteCount += len(sealed.Ciphertext)
	}
	return byteCount
}
