package tunnel

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/replay"
)

var errInvalidMessage = errors.New("invalid WireGuard message")

// session seals and opens transport messages (WireGuard paper, section 5.4.6).
type session struct {
	localIndex, remoteIndex uint32
	identity                *identity
	isInitiator             bool
	createdAt               time.Time
	sender, receiver        cipher.AEAD
	nextCounter             uint64
	nonce                   [chacha20poly1305.NonceSize]byte
	// minCounter and receiveKey are those of the SharedSession.
	minCounter   *atomic.Uint64
	replayFilter replay.Filter
	receiveKey   [chacha20poly1305.KeySize]byte
}

func newSession(local *identity, localIndex, remoteIndex uint32, isInitiator bool, outbound, inbound *noise.CipherState) (*session, error) {
	sendKey, receiveKey := outbound.UnsafeKey(), inbound.UnsafeKey()
	sender, sendErr := chacha20poly1305.New(sendKey[:])
	receiver, receiveErr := chacha20poly1305.New(receiveKey[:])
	return &session{
		identity: local, localIndex: localIndex, remoteIndex: remoteIndex, isInitiator: isInitiator, createdAt: time.Now(), sender: sender, receiver: receiver,
		receiveKey: receiveKey, minCounter: new(atomic.Uint64),
	}, errors.Join(sendErr, receiveErr)
}

// isUsable needs no limit on messages, since no link reaches it within the limit on time.
func (s *session) isUsable(now time.Time) bool {
	return s != nil && now.Sub(s.createdAt) < device.RejectAfterTime
}

// appendMessage appends a transport message. An empty packet makes a keepalive.
func (s *session) appendMessage(buffer, packet []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(appendWords(buffer, device.MessageTransportType, s.remoteIndex), s.nextCounter)
	binary.LittleEndian.PutUint64(s.nonce[4:], s.nextCounter)
	s.nextCounter++
	if paddingBytes := min(-len(packet)&(device.PaddingMultiple-1), MTU-len(packet)); paddingBytes > 0 {
		padded := append(append(buffer, packet...), make([]byte, paddingBytes)...)
		buffer, packet = padded[:len(buffer)], padded[len(buffer):]
	}
	return s.sender.Seal(buffer, s.nonce[:], packet, nil)
}

// openMessage decrypts in place.
func (s *session) openMessage(message []byte) ([]byte, error) {
	counter, content := binary.LittleEndian.Uint64(message[device.MessageTransportOffsetCounter:]), message[device.MessageTransportOffsetContent:]
	binary.LittleEndian.PutUint64(s.nonce[4:], counter)
	packet, err := s.receiver.Open(content[:0], s.nonce[:], content, nil)
	if err != nil || !s.replayFilter.ValidateCounter(counter, device.RejectAfterMessages) {
		return nil, errInvalidMessage
	}
	s.minCounter.Store(max(s.minCounter.Load(), counter+1))
	return packet, nil
}

func appendWords(message []byte, words ...uint32) []byte {
	for _, word := range words {
		message = binary.LittleEndian.AppendUint32(message, word)
	}
	return message
}

// readWord returns a message's type for index 0, and its sender or receiver index after that.
func readWord(message []byte, index int) uint32 { return binary.LittleEndian.Uint32(message[4*index:]) }
