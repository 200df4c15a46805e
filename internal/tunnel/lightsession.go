package tunnel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/flynn/noise"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/replay"
	"golang.zx2c4.com/wireguard/tai64n"

	"passvpn/internal/fleet"
)

// This file has LightClient's messages: section 5.4 of the WireGuard paper.

// macBytes is the size of the two MACs that end a handshake message.
const macBytes = 32

var errInvalidMessage = errors.New("invalid WireGuard message")

type lightSession struct {
	localIndex, remoteIndex uint32
	isInitiator             bool
	createdAt               time.Time
	sender, receiver        noise.Cipher
	nextCounter             uint64
	replayFilter            replay.Filter
}

func (s *lightSession) isUsable() bool {
	return s != nil && time.Since(s.createdAt) < device.RejectAfterTime
}

func (s *lightSession) sealPacket(packet []byte) []byte {
	message := appendWords(make([]byte, 0, device.MessageTransportSize+len(packet)), device.MessageTransportType, s.remoteIndex)
	message = s.sender.Encrypt(binary.LittleEndian.AppendUint64(message, s.nextCounter), s.nextCounter, nil, packet)
	s.nextCounter++
	return message
}

// openMessage decrypts in place.
func (s *lightSession) openMessage(message []byte) ([]byte, error) {
	counter, content := binary.LittleEndian.Uint64(message[device.MessageTransportOffsetCounter:]), message[device.MessageTransportOffsetContent:]
	packet, err := s.receiver.Decrypt(content[:0], counter, nil, content)
	if err != nil || !s.replayFilter.ValidateCounter(counter, device.RejectAfterMessages) {
		return nil, errInvalidMessage
	}
	return packet, nil
}

func appendWords(message []byte, words ...uint32) []byte {
	for _, word := range words {
		message = binary.LittleEndian.AppendUint32(message, word)
	}
	return message
}

type handshaker struct {
	config          noise.Config
	serverKey       fleet.Key
	cookies         device.CookieGenerator
	initiation      *noise.HandshakeState
	initiationIndex uint32
	lastTimestamp   []byte
}

func newHandshaker(privateKey, serverKey fleet.Key) (*handshaker, error) {
	keys, err := noise.DH25519.GenerateKeypair(bytes.NewReader(privateKey[:]))
	if err != nil {
		return nil, fmt.Errorf("invalid WireGuard private key: %w", err)
	}
	h := &handshaker{serverKey: serverKey, config: noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashBLAKE2s),
		Pattern:     noise.HandshakeIK, Prologue: []byte(device.WGIdentifier), StaticKeypair: keys,
		PresharedKey: make([]byte, device.NoisePresharedKeySize), PresharedKeyPlacement: 2,
	}}
	h.cookies.Init(device.NoisePublicKey(serverKey))
	return h, nil
}

func (h *handshaker) appendMACs(message []byte) []byte {
	message = append(message, make([]byte, macBytes)...)
	h.cookies.AddMacs(message)
	return message
}

func (h *handshaker) createInitiation() (message []byte, err error) {
	config := h.config
	config.Initiator, config.PeerStatic = true, h.serverKey[:]
	if h.initiation, err = noise.NewHandshakeState(config); err != nil {
		return nil, err
	}
	h.initiationIndex = rand.Uint32()
	timestamp := tai64n.Now()
	message, _, _, err = h.initiation.WriteMessage(appendWords(nil, device.MessageInitiationType, h.initiationIndex), timestamp[:])
	if err != nil {
		return nil, err
	}
	return h.appendMACs(message), nil
}

func (h *handshaker) acceptResponse(message []byte) (*lightSession, error) {
	if h.initiation == nil || binary.LittleEndian.Uint32(message[8:]) != h.initiationIndex {
		return nil, errInvalidMessage
	}
	_, outbound, inbound, err := h.initiation.ReadMessage(nil, message[12:len(message)-macBytes])
	if err != nil {
		return nil, err
	}
	h.initiation = nil
	return &lightSession{
		localIndex: h.initiationIndex, remoteIndex: binary.LittleEndian.Uint32(message[4:]), isInitiator: true,
		createdAt: time.Now(), sender: outbound.Cipher(), receiver: inbound.Cipher(),
	}, nil
}

func (h *handshaker) acceptInitiation(message []byte) (session *lightSession, response []byte, err error) {
	state, err := noise.NewHandshakeState(h.config)
	if err != nil {
		return nil, nil, err
	}
	timestamp, _, _, err := state.ReadMessage(nil, message[8:len(message)-macBytes])
	if err != nil || !bytes.Equal(state.PeerStatic(), h.serverKey[:]) || bytes.Compare(timestamp, h.lastTimestamp) <= 0 {
		return nil, nil, errInvalidMessage
	}
	session = &lightSession{localIndex: rand.Uint32(), remoteIndex: binary.LittleEndian.Uint32(message[4:]), createdAt: time.Now()}
	response, inbound, outbound, err := state.WriteMessage(appendWords(nil, device.MessageResponseType, session.localIndex, session.remoteIndex), nil)
	if err != nil {
		return nil, nil, err
	}
	h.lastTimestamp, session.sender, session.receiver = timestamp, outbound.Cipher(), inbound.Cipher()
	return session, h.appendMACs(response), nil
}

func (h *handshaker) acceptCookie(message []byte) error {
	var reply device.MessageCookieReply
	if _, err := binary.Decode(message, binary.LittleEndian, &reply); err != nil || !h.cookies.ConsumeReply(&reply) {
		return errInvalidMessage
	}
	return nil
}
