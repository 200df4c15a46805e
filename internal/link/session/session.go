// Package session encrypts and authenticates the frames between a gateway and a
// spacecraft: a Noise KK handshake, then AES-GCM with a replay window.
//
// The ground always initiates. Keys live only in memory, so after a restart no
// nonce repeats and no old frame is accepted. The package has no I/O, and is not
// safe for concurrent use.
package session

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/flynn/noise"
	"golang.zx2c4.com/wireguard/replay"
)

// Kind is the type of a frame.
type Kind uint8

// The frame kinds. In a data frame, the other seven bits of the first byte are the session's index.
const (
	KindInitiation Kind = 1
	KindResponse   Kind = 2
	// KindNoSession is the spacecraft's unauthenticated hint that it cannot open the ground's frames.
	KindNoSession Kind = 3
	KindData      Kind = 0x80
)

const (
	headerBytes = 5
	tagBytes    = 16
	// OverheadBytes is what sealing adds to a plaintext.
	OverheadBytes = headerBytes + tagBytes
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

// Session is one side of an established session.
type Session struct {
	firstByte       byte
	sealer, opener  noise.Cipher
	nextNumber      uint64
	highestReceived uint64
	window          replay.Filter
}

// Seal appends a frame with plaintext to buffer, and returns the frame's number.
func (s *Session) Seal(buffer, plaintext []byte) ([]byte, uint64) {
	number := s.nextNumber
	s.nextNumber++
	buffer = binary.BigEndian.AppendUint32(append(buffer, s.firstByte), uint32(number))
	return s.sealer.Encrypt(buffer, number, buffer[len(buffer)-headerBytes:], plaintext), number
}

// IsAddressed reports whether a data frame names this session, which may be nil.
func (s *Session) IsAddressed(frame []byte) bool {
	return s != nil && len(frame) >= OverheadBytes && frame[0] == s.firstByte
}

// Open decrypts a frame in place, and returns its plaintext and number.
func (s *Session) Open(frame []byte) ([]byte, uint64, error) {
	if !s.IsAddressed(frame) {
		return nil, 0, ErrUnauthentic
	}
	// The header has the low 32 bits of the number; the rest is that of the nearest candidate.
	number := s.highestReceived + uint64(int32(binary.BigEndian.Uint32(frame[1:])-uint32(s.highestReceived)))
	plaintext, err := s.opener.Decrypt(frame[headerBytes:headerBytes], number, frame[:headerBytes], frame[headerBytes:])
	if err != nil {
		return nil, 0, ErrUnauthentic
	}
	if !s.window.ValidateCounter(number, math.MaxUint64) {
		return nil, 0, ErrReplayed
	}
	s.highestReceived = max(s.highestReceived, number)
	return plaintext, number, nil
}
