package tunnel

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/flynn/noise"
	"golang.org/x/time/rate"
	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has the handshake messages: sections 5.4.2 to 5.4.4 of the WireGuard paper.

const (
	// macBytes is the size of the two MACs that end a handshake message.
	macBytes = 32
	// tai64Epoch is the TAI64 label of the Unix epoch.
	tai64Epoch = 1<<62 + 10

	handshakeBurstCount = 8
)

// newHandshakeLimiter has the rate of wireguard-go, with a burst for a client that tries several gateways.
func newHandshakeLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(device.HandshakeInitationRate), handshakeBurstCount)
}

// initiation is a handshake that awaits its response.
type initiation struct {
	*noise.HandshakeState
	curve    *cachingCurve
	identity *identity
	index    uint32
}

func (p *peer) findInitiation(index uint32) *initiation {
	for _, candidate := range p.sentInitiations {
		if candidate.index == index {
			return candidate
		}
	}
	return nil
}

func buildNoiseConfig(curve *cachingCurve) noise.Config {
	return noise.Config{
		CipherSuite: noise.NewCipherSuite(curve, noise.CipherChaChaPoly, noise.HashBLAKE2s),
		Pattern:     noise.HandshakeIK, Prologue: []byte(device.WGIdentifier), StaticKeypair: curve.local.keys,
		PresharedKey: make([]byte, device.NoisePresharedKeySize), PresharedKeyPlacement: 2,
	}
}

func (p *peer) appendMACs(message []byte) []byte {
	message = append(message, make([]byte, macBytes)...)
	p.cookies.AddMacs(message)
	return message
}

func (p *peer) createInitiation(local *identity, timestamp time.Time) (message []byte, err error) {
	curve := &cachingCurve{local: local}
	config := buildNoiseConfig(curve)
	config.Initiator, config.PeerStatic = true, p.key[:]
	state, err := noise.NewHandshakeState(config)
	if err != nil {
		return nil, err
	}
	index := p.allocateIndex()
	p.sentInitiations = append(p.sentInitiations, &initiation{state, curve, local, index})
	if message, _, _, err = state.WriteMessage(appendWords(nil, device.MessageInitiationType, index), encodeTimestamp(timestamp)); err != nil {
		return nil, err
	}
	curve.saveStaticSecret(p.key)
	return p.appendMACs(message), nil
}

func (p *peer) acceptResponse(message []byte, source udpPath) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sent := p.findInitiation(readWord(message, 2))
	if sent == nil {
		return errInvalidMessage
	}
	content := message[12 : len(message)-macBytes]
	if _, err := sent.curve.computeEphemeralSecret(content[:device.NoisePublicKeySize]); err != nil {
		return err // a low-order point, after which ReadMessage would not roll its state back
	}
	_, outbound, inbound, err := sent.ReadMessage(nil, content)
	if err != nil {
		return err
	}
	established, err := newSession(sent.identity, sent.index, readWord(message, 1), true, outbound, inbound)
	if err == nil {
		p.sentInitiations, p.receivedAt = nil, time.Now()
		p.setEndpoint(source)
		if p.next != nil {
			// The handshakes crossed. The peer's session becomes the previous one, or neither side would rekey.
			p.current, p.next = p.next, nil
		}
		p.local.policy.observeSession(p, established)
		p.activateSession(established)
	}
	return err
}

func (s *wireGuard) acceptInitiation(message []byte, source udpPath) error {
	local := s.findIdentity(message)
	if local == nil {
		return errInvalidMessage
	}
	curve := &cachingCurve{local: local}
	state, err := noise.NewHandshakeState(buildNoiseConfig(curve))
	if err != nil {
		return err
	}
	timestamp, _, _, err := state.ReadMessage(nil, message[8:len(message)-macBytes])
	if err != nil {
		return err
	}
	initiator := s.policy.loadPeer(fleet.Key(state.PeerStatic()))
	if initiator == nil {
		return errInvalidMessage
	}
	curve.saveStaticSecret(initiator.key)
	return initiator.sendResponse(local, state, timestamp, readWord(message, 1), source)
}

func (p *peer) sendResponse(local *identity, state *noise.HandshakeState, timestamp []byte, remoteIndex uint32, source udpPath) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRemoved || bytes.Compare(timestamp, p.lastTimestamp) <= 0 || !p.initiations.Allow() || !p.local.policy.acceptTimestamp(p, timestamp) {
		return errInvalidMessage
	}
	localIndex := p.allocateIndex()
	response, inbound, outbound, err := state.WriteMessage(appendWords(nil, device.MessageResponseType, localIndex, remoteIndex), nil)
	if err != nil {
		return err
	}
	if p.next, err = newSession(local, localIndex, remoteIndex, false, outbound, inbound); err != nil {
		return err
	}
	// All gateways share one key, so this may be a copy of an initiation to another one. It must not redirect a working session.
	if p.lastTimestamp = timestamp; !p.current.isUsable(time.Now()) {
		p.setEndpoint(source)
	}
	p.local.policy.observeSession(p, p.next)
	p.scheduleErasure()
	p.local.sendMessages(source, p.appendMACs(response))
	return nil
}

func (p *peer) acceptCookie(message []byte) error {
	var reply device.MessageCookieReply
	if _, err := binary.Decode(message, binary.LittleEndian, &reply); err != nil || !p.cookies.ConsumeReply(&reply) {
		return errInvalidMessage
	}
	return nil
}
