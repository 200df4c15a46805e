// Package session holds the link's cryptography. A Noise KK handshake makes the session between a
// gateway and a spacecraft. A permit, which needs no round trip, makes the channel of one
// contact's staged segments and the key of its hop. A DataKey seals the downlink's data segments.
// All use AES-GCM under a key that changes with the message number.
//
// The ground always initiates. A spacecraft keeps its keys only in memory, so after a restart no
// nonce repeats and no old frame is accepted. The package has no I/O, and is not
// safe for concurrent use.
package session

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/flynn/noise"
	"golang.zx2c4.com/wireguard/replay"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Kind is the type of a frame.
type Kind uint8

// The frame kinds. Every first byte from KindData on is a data frame.
const (
	KindInitiation Kind = 1
	KindResponse   Kind = 2
	// KindNoSession is the spacecraft's unauthenticated hint that it cannot open the ground's frames.
	KindNoSession Kind = 3
	// KindHello, KindWelcome and KindBroadcast belong to package hop.
	KindHello     Kind = 4
	KindWelcome   Kind = 5
	KindBroadcast Kind = 6
	// KindConfirmation is the ground's answer to a response with Answer.IsTrial.
	KindConfirmation Kind = 7
	KindData         Kind = 0x40
)

const (
	// A long header has the session's index and 32 bits of the frame number. A short one has a flag and 15 bits.
	longHeaderBytes  = 5
	shortHeaderBytes = 2
	shortHeaderFlag  = 0x80
	// This many frames after an acknowledged one are within half of the short numbers' range.
	shortHeaderFrames = 1<<14 - 1
	tagBytes          = 16
	// A hop's tag protects only availability, because its content is sealed end to end.
	hopTagBytes = 12
	// MaxOverheadBytes is the most that sealing adds to a plaintext.
	MaxOverheadBytes = longHeaderBytes + tagBytes
	// MaxHopOverheadBytes is the same for a hop.
	MaxHopOverheadBytes = longHeaderBytes + hopTagBytes
)

// The reasons for which a frame is dropped.
var (
	ErrUnauthentic = errors.New("frame is malformed or not authentic")
	ErrReplayed    = errors.New("frame was received before")
)

// GetKind returns a frame's kind, or 0 if the frame is empty.
func GetKind(frame []byte) Kind {
	if len(frame) == 0 {
		return 0
	}
	return min(Kind(frame[0]), KindData)
}

func buildLongFirstByte(index uint8) byte { return byte(KindData) | index%byte(KindData) }

// Session is one side of an established session.
type Session struct {
	// firstByte starts each long header.
	firstByte      byte
	sealer, opener epochKeys
	nextNumber     uint64
	// Frames below shortHeaderEnd have a short header.
	shortHeaderEnd  uint64
	highestReceived uint64
	// window is nil if a message may be opened again.
	window *replay.Filter
	// isCleartext says that the tag covers a frame that is not encrypted, and isUnverified that Open ignores the tag.
	isCleartext, isUnverified bool
	// deferred is as in DeferSeals, and opened has the results of OpenAhead that Open has yet to return.
	deferred *DeferredSeals
	opened   []openedFrame
}

func newSession(index uint8, sending, receiving *noise.CipherState) *Session {
	return &Session{
		firstByte: buildLongFirstByte(index), window: &replay.Filter{},
		sealer: epochKeys{secret: sending.UnsafeKey(), tagBytes: tagBytes}, opener: epochKeys{secret: receiving.UnsafeKey(), tagBytes: tagBytes},
	}
}

// newChannel returns a session of one direction, without a replay window: one end only seals, and the other only opens.
func newChannel(secret [32]byte, tagBytes int) *Session {
	keys := epochKeys{secret: secret, tagBytes: tagBytes}
	return &Session{firstByte: buildLongFirstByte(0), sealer: keys, opener: keys}
}

// NewHopChannel returns one direction of a hop. salt must include 128 fresh random bits of the end that seals.
func NewHopChannel(hopKey fleet.Key, salt []byte) *Session {
	channel := newChannel(deriveKey(hopKey, salt), hopTagBytes)
	channel.window = &replay.Filter{}
	return channel
}

// NewBroadcastChannel is NewHopChannel without encryption, so that a station that lacks the key can read the frames. A zero key verifies nothing.
func NewBroadcastChannel(key fleet.Key, salt []byte) *Session {
	channel := NewHopChannel(key, salt)
	channel.SetBroadcastKey(key, salt)
	return channel
}

// SetBroadcastKey changes the key of a broadcast channel. Its frame numbers continue.
func (s *Session) SetBroadcastKey(key fleet.Key, salt []byte) {
	keys := epochKeys{secret: deriveKey(key, salt), tagBytes: hopTagBytes}
	s.sealer, s.opener, s.isCleartext, s.isUnverified = keys, keys, true, key == fleet.Key{}
}

// MarkAcknowledged records that the peer has opened frame end - 1. It therefore
// uses this session, and can expand the short numbers of the frames that follow.
func (s *Session) MarkAcknowledged(end uint64) {
	s.shortHeaderEnd = max(s.shortHeaderEnd, min(end, s.nextNumber)+shortHeaderFrames)
}

// GetOverheadBytes returns what the next call of Seal adds to its plaintext.
func (s *Session) GetOverheadBytes() int {
	if s.nextNumber < s.shortHeaderEnd {
		return shortHeaderBytes + s.sealer.tagBytes
	}
	return longHeaderBytes + s.sealer.tagBytes
}

// Seal appends a frame with plaintext to buffer, and returns the frame's number.
func (s *Session) Seal(buffer, plaintext []byte) ([]byte, uint64) {
	return s.sealFrame(buffer, plaintext, s.nextNumber < s.shortHeaderEnd)
}

// SealLong is Seal with a long header, for a peer that has seen none of the recent frames.
func (s *Session) SealLong(buffer, plaintext []byte) ([]byte, uint64) {
	return s.sealFrame(buffer, plaintext, false)
}

func (s *Session) sealFrame(buffer, plaintext []byte, hasShortHeader bool) ([]byte, uint64) {
	number, start := s.nextNumber, len(buffer)
	s.nextNumber++
	if hasShortHeader {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(number)|shortHeaderFlag<<8)
	} else {
		buffer = binary.BigEndian.AppendUint32(append(buffer, s.firstByte), uint32(number))
	}
	cipher := s.sealer.getCipher(number)
	if s.sealer.cacheCipher(cipher); s.isCleartext {
		buffer, plaintext = append(buffer, plaintext...), nil
	} else if s.deferred != nil {
		return s.deferred.addFrame(buffer, start, cipher, number, plaintext), number
	}
	return cipher.Encrypt(buffer, number, buffer[start:], plaintext), number
}

// IsAddressed reports whether a data frame names this session, which may be nil. A short header names any.
func (s *Session) IsAddressed(frame []byte) bool {
	return s != nil && len(frame) > s.opener.tagBytes && (frame[0] == s.firstByte || frame[0] >= shortHeaderFlag)
}

// Open decrypts a frame in place, and returns its plaintext and number.
func (s *Session) Open(frame []byte) ([]byte, uint64, error) {
	if !s.IsAddressed(frame) {
		return nil, 0, ErrUnauthentic
	}
	var opened openedFrame
	if len(s.opened) > 0 && &s.opened[0].frame[0] == &frame[0] {
		opened, s.opened = s.opened[0], s.opened[1:]
	} else {
		opened.number, opened.headerBytes = s.expandNumber(frame)
		opened.cipher = s.opener.getCipher(opened.number)
		opened.plaintext, opened.err = s.decryptFrame(opened.cipher, opened.number, frame, opened.headerBytes)
	}
	if opened.err != nil {
		return nil, 0, ErrUnauthentic
	}
	s.opener.cacheCipher(opened.cipher)
	if s.window != nil && !s.window.ValidateCounter(opened.number, math.MaxUint64) {
		return nil, 0, ErrReplayed
	}
	s.highestReceived = max(s.highestReceived, opened.number)
	return opened.plaintext, opened.number, nil
}

// expandNumber returns the candidate nearest to highestReceived, because a header has only the low 32 or 15 bits of the number.
func (s *Session) expandNumber(frame []byte) (number uint64, headerBytes int) {
	headerBytes, distance := longHeaderBytes, int32(binary.BigEndian.Uint32(frame[1:])-uint32(s.highestReceived))
	if frame[0] >= shortHeaderFlag {
		headerBytes, distance = shortHeaderBytes, int32(int16((binary.BigEndian.Uint16(frame)-uint16(s.highestReceived))<<1)>>1)
	}
	number = s.highestReceived + uint64(distance)
	if s.window == nil && frame[0] >= shortHeaderFlag { // A permit's segments arrive in any order, so their short header has the whole number.
		number %= shortHeaderFlag << 8
	}
	return number, headerBytes
}

// decryptFrame changes nothing in s.
func (s *Session) decryptFrame(cipher epochCipher, number uint64, frame []byte, headerBytes int) ([]byte, error) {
	if !s.isCleartext {
		return cipher.Decrypt(frame[headerBytes:headerBytes], number, frame[:headerBytes], frame[headerBytes:])
	}
	tagStart := len(frame) - s.opener.tagBytes
	if tagStart < headerBytes {
		return nil, ErrUnauthentic
	}
	if s.isUnverified {
		return frame[headerBytes:tagStart], nil
	}
	_, err := cipher.Decrypt(nil, number, frame[:tagStart], frame[tagStart:])
	return frame[headerBytes:tagStart], err
}
