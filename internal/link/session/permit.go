package session

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/flynn/noise"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file makes the keys of one contact without a round trip, so that a leader
// that has never heard the spacecraft can stage segments.

// Permit lets one station carry segments to one boot of a spacecraft until End.
// It is sealed in a one-way Noise Kpsk0 message, whose pre-shared key is Boot.Secret, so only that boot can open it.
type Permit struct {
	Fence   fleet.Fence
	End     fleet.Time
	Contact fleet.ContactID
	// Start, the contact's planned AOS, and StationTag tell apart the bookings of one contact ID.
	Start      fleet.Time
	StationTag uint32
	// Sealed is what the station transmits.
	Sealed []byte
	// Channel seals the segments. It has no replay window, because offsets and report orders make a repeat harmless.
	Channel *Session
	// HopKey is given to the station. It opens no segment.
	HopKey fleet.Key

	serial uint64
}

func (k *Keys) startPermit(isInitiator bool, peerPublic, bootSecret fleet.Key, header []byte) (*noise.HandshakeState, error) {
	config := k.buildNoiseConfig(noise.HandshakeK, isInitiator, peerPublic, header)
	config.PresharedKey = bootSecret[:]
	return noise.NewHandshakeState(config)
}

// SealPermit fills in the keys and Sealed. version is the one that the boot's last handshake chose.
func (k *Keys) SealPermit(permit Permit, version uint8, bootSecret fleet.Key) (*Permit, error) {
	header := wire.AppendBytes(wire.AppendBytes([]byte{version}, string(permit.Contact)), k.Certificate)
	state, err := k.startPermit(true, k.PeerPublic, bootSecret, header)
	if err != nil {
		return nil, err
	}
	content := wire.AppendVarints(nil, permit.Fence.Epoch, permit.Fence.Term, uint64(permit.Start), uint64(permit.End), uint64(permit.StationTag))
	sealed, channel, hop, err := writeMessage(state, header, &struct{}{}, content)
	if err != nil {
		return nil, err
	}
	permit.Sealed, permit.Channel, permit.HopKey = sealed, newChannel(channel.UnsafeKey(), tagBytes), hop.UnsafeKey()
	permit.Channel.shortHeaderEnd = shortHeaderFlag << 8
	return &permit, nil
}

// OpenPermit is the inverse of SealPermit, on board.
func (k *Keys) OpenPermit(sealed []byte, bootSecret fleet.Key) (*Permit, error) {
	reader := wire.NewUnversionedReader(sealed)
	version, contact, certificate := reader.ReadFixedBytes(1)[0], reader.ReadBytes(), reader.ReadBytes()
	message, err := reader.GetRemainder()
	if err != nil || !k.GetVersions().ContainsVersion(version) {
		return nil, ErrUnauthentic
	}
	ground, err := k.authorizeGround(certificate)
	if err != nil {
		return nil, err
	}
	state, err := k.startPermit(false, ground.PublicKey, bootSecret, sealed[:len(sealed)-len(message)])
	if err != nil {
		return nil, err
	}
	content, channel, hop, err := readMessage(state, message, &struct{}{})
	if err != nil {
		return nil, err
	}
	reader = wire.NewUnversionedReader(content)
	readField := func() uint64 { return reader.ReadVarint(math.MaxUint64) }
	permit := &Permit{
		Fence: fleet.Fence{Epoch: readField(), Term: readField()}, Start: fleet.Time(readField()), End: fleet.Time(readField()), StationTag: uint32(readField()),
		Contact: fleet.ContactID(contact), Sealed: bytes.Clone(sealed),
		Channel: newChannel(channel.UnsafeKey(), tagBytes), HopKey: hop.UnsafeKey(), serial: ground.Serial,
	}
	if reader.HasFailed() {
		return nil, ErrUnauthentic
	}
	return permit, nil
}

// IsRevoked reports, on board, whether the key that sealed permit has since been revoked.
func (k *Keys) IsRevoked(permit *Permit) bool { return k.Authority.isRevoked(permit.serial) }

// DeriveKeyTag returns a number by which a station tells boots and ground keys apart, and which reveals nothing of the secret.
func (k *Keys) DeriveKeyTag(bootSecret fleet.Key) uint64 {
	tag := deriveKey(bootSecret, append([]byte("tag"), k.Public[:]...))
	return binary.BigEndian.Uint64(tag[:])
}

// GetMinSerial returns, on board, the lowest serial of a ground key that is not revoked.
func (k *Keys) GetMinSerial() uint64 {
	if k.Authority == nil {
		return 0
	}
	return k.Authority.minSerial
}
