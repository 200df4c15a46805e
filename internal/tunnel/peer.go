package tunnel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	maxPendingPackets = 256
	// The initiator of a session renews it at this age even if it only receives.
	receiverRekeyTime = device.RejectAfterTime - device.KeepaliveTimeout - device.RekeyTimeout
	// confirmationTimeout exceeds the round trip in which a peer uses the session that it has initiated.
	confirmationTimeout = 2 * time.Second
	keyErasureTime      = 3 * device.RejectAfterTime
)

// sealBuffer holds the messages of one write.
type sealBuffer struct {
	messages [maxSegmentCount][]byte
	storage  [maxSegmentCount * maxMessageBytes]byte
}

var sealBuffers = sync.Pool{New: func() any { return new(sealBuffer) }}

// peer holds the sessions and timers (WireGuard paper, section 6) for one remote key.
type peer struct {
	key     fleet.Key
	id      fleet.DeviceID
	cookies device.CookieGenerator
	// initiations limits the authentic initiations, and responses the unverified responses under load.
	initiations, responses *rate.Limiter
	// tick belongs to local.ticks.
	tick queuedTick

	// A transport message uses the fields from answers.mutex through tickDeadline, which prefetchPeers loads.
	answers answerTimer
	local   *wireGuard
	// address is the only source that the peer may use. If it is zero, any is allowed.
	address netip.Addr

	// mutex guards the following fields. It is taken before those of local.
	mutex    sync.Mutex
	endpoint udpPath
	// next is a session that the peer initiated and has not yet used.
	previous, current, next *session
	// isUsingPrevious is set while a device's latest message used previous. It may lack current, as after crossed handshakes.
	isUsingPrevious, isRemoved bool
	receivedAt                 time.Time
	// These times, initiatedAt and keyedAt are zero while nothing is outstanding.
	unansweredSince, unacknowledgedSince time.Time
	tickDeadline                         time.Time

	initiatedAt, keyedAt time.Time
	retryUntil           time.Time
	indexes              []uint32
	// sentInitiations has one initiation for each local identity, because the peer may know either.
	sentInitiations []*initiation
	lastTimestamp   []byte
	pending         [][]byte
}

func (s *wireGuard) newPeer(key fleet.Key, address netip.Addr) *peer {
	p := &peer{local: s, key: key, address: address}
	p.initiations, p.responses = newHandshakeLimiter(), newHandshakeLimiter()
	p.cookies.Init(device.NoisePublicKey(key))
	return p
}

func (p *peer) findSession(localIndex uint32) *session {
	for _, candidate := range [...]*session{p.current, p.next, p.previous} {
		if candidate != nil && candidate.localIndex == localIndex {
			return candidate
		}
	}
	return nil
}

func (p *peer) freeUnusedIndexes() {
	p.local.mutex.Lock()
	defer p.local.mutex.Unlock()
	p.indexes = slices.DeleteFunc(p.indexes, func(index uint32) bool {
		isUnused := p.findSession(index) == nil && p.findInitiation(index) == nil
		if isUnused {
			p.local.peersByIndex.Delete(index)
		}
		return isUnused
	})
}

func (p *peer) allocateIndex() uint32 {
	p.freeUnusedIndexes()
	p.local.mutex.Lock()
	defer p.local.mutex.Unlock()
	index := rand.Uint32()
	for p.local.peersByIndex.Get(index) != nil || !p.mayUseIndex(index) {
		index = rand.Uint32()
	}
	p.local.peersByIndex.Set(index, p)
	p.indexes = append(p.indexes, index)
	return index
}

func (p *peer) eraseSessions() {
	p.previous, p.current, p.next, p.sentInitiations = nil, nil, nil, nil
	p.freeUnusedIndexes()
}

func (p *peer) remove() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRemoved = true
	p.eraseSessions()
	p.dropPending()
	p.local.ticks.cancelTick(p)
}

func (p *peer) dropPending() {
	p.local.dropCount.Add(uint64(len(p.pending)))
	p.pending = nil
}

func (p *peer) setEndpoint(endpoint udpPath) {
	if endpoint != p.endpoint {
		p.endpoint = endpoint
		p.local.getPathChangeCount(p.address).Add(1)
	}
}

func (p *peer) getEndpoint() netip.AddrPort {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.endpoint.remote
}

func (p *peer) hasActiveSession(maxSilence time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.receivedAt) < maxSilence && p.current.isUsable(time.Now())
}

func (p *peer) isInitiating() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sentInitiations != nil
}

func (p *peer) hasSessionSince(start time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil && p.receivedAt.After(start)
}

// refreshSession sends a keepalive if the peer was heard within maxSilence. Otherwise it
// starts a new session at endpoint, without the usual limit on the rate of handshakes.
// The initiation is repeated for retryDuration, or while packets wait.
func (p *peer) refreshSession(endpoint udpPath, maxSilence, retryDuration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(p.receivedAt) < maxSilence && p.current.isUsable(now) {
		p.sendEncrypted(now, nil)
	} else if endpoint.remote.IsValid() && !p.awaitsConfirmation(min(maxSilence, confirmationTimeout)) {
		p.setEndpoint(endpoint)
		p.previous, p.current, p.initiatedAt = nil, nil, time.Time{}
		p.retryUntil = now.Add(retryDuration)
		p.sendInitiation(netip.AddrPort{})
	}
}

// awaitsConfirmation reports whether the peer has initiated within timeout, and not yet used that session. An initiation from here would make it discard its handshake.
func (p *peer) awaitsConfirmation(timeout time.Duration) bool {
	return p.next != nil && time.Since(p.next.createdAt) < timeout
}

func (p *peer) renewSession(alternative netip.AddrPort) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.initiatedAt = time.Time{}
	p.sendInitiation(alternative)
}

func (p *peer) writePackets(packets [][]byte) {
	p.answers.recordSentPackets(packets)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if !p.current.isUsable(now) {
		p.pending = append(p.pending, ClonePackets(packets)...)
		excessCount := max(len(p.pending)-maxPendingPackets, 0)
		p.pending = slices.Delete(p.pending, 0, excessCount)
		p.local.dropCount.Add(uint64(excessCount))
		p.requestSession()
		return
	}
	p.sendEncrypted(now, packets)
	if p.current.isInitiator && now.Sub(p.current.createdAt) > device.RekeyAfterTime {
		p.requestSession()
	}
}

// sendEncrypted sends packets in the session that the peer is known to have. Without packets, it sends a keepalive that confirms the current one.
func (p *peer) sendEncrypted(now time.Time, packets [][]byte) {
	if !p.local.policy.mayTransmit(p, len(packets) == 0) {
		p.local.dropCount.Add(uint64(max(len(packets), 1)))
		return
	}
	selected := p.current
	if p.unacknowledgedSince = (time.Time{}); len(packets) == 0 {
		packets = [][]byte{nil}
	} else if p.startTimer(&p.unansweredSince, now, answerTimeout); p.isUsingPrevious && p.previous.isUsable(now) {
		selected = p.previous
	}
	sealed := sealBuffers.Get().(*sealBuffer)
	defer sealBuffers.Put(sealed)
	for chunk := range slices.Chunk(packets, maxSegmentCount) {
		buffer := sealed.storage[:0]
		for index, packet := range chunk {
			message := selected.appendMessage(buffer, packet)
			sealed.messages[index], buffer = message, message[len(message):]
		}
		p.local.sendOnSocket(p.local.selectSocket(p.address), p.endpoint, sealed.messages[:len(chunk)])
	}
}

func (p *peer) requestSession() {
	p.retryUntil = time.Now().Add(device.RekeyAttemptTime)
	if p.initiatedAt.IsZero() {
		p.sendInitiation(netip.AddrPort{})
	}
}

// sendInitiation sends to the endpoint, and to alternative if that is valid.
func (p *peer) sendInitiation(alternative netip.AddrPort) {
	timestamp := p.local.policy.readHandshakeTime()
	if p.isRemoved || timestamp.IsZero() || !p.local.policy.mayTransmit(p, true) {
		p.local.dropCount.Add(1)
		return
	}
	p.startTimer(&p.initiatedAt, time.Now(), device.RekeyTimeout)
	p.sentInitiations = nil
	for _, local := range p.local.identities {
		message, err := p.createInitiation(local, timestamp)
		if err != nil {
			p.local.dropCount.Add(1)
			continue
		}
		p.local.writeInitiation(p.endpoint, message)
		if alternative.IsValid() && alternative != p.endpoint.remote {
			p.local.writeInitiation(udpPath{alternative, p.endpoint.local}, message)
		}
	}
}

func (s *wireGuard) writeInitiation(destination udpPath, message []byte) {
	s.sendMessages(destination, message)
	if s.floatingAddress.IsValid() && s.floatingAddress != destination.local {
		// A NAT may pass only this copy. The kernel refuses it unless this machine holds the address.
		_ = writeDatagrams(s.socket, [][]byte{message}, udpPath{destination.remote, s.floatingAddress})
	}
}

// openTransport returns the padded packet in message, which is empty for a keepalive.
func (p *peer) openTransport(now time.Time, message []byte, source udpPath) ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	addressed := p.findSession(readWord(message, 1))
	if !addressed.isUsable(now) {
		return nil, errUnknownSession
	}
	packet, err := addressed.openMessage(message)
	if err != nil {
		return nil, err
	}
	p.setEndpoint(source)
	if p.receivedAt, p.unansweredSince = now, (time.Time{}); addressed == p.next {
		p.next = nil
		p.activateSession(addressed)
	}
	p.isUsingPrevious = addressed == p.previous && p.address.IsValid()
	p.answers.recordAnswer()
	if len(packet) > 0 {
		p.startTimer(&p.unacknowledgedSince, now, keepaliveTimeout)
	}
	if addressed == p.current && addressed.isInitiator && now.Sub(addressed.createdAt) > receiverRekeyTime {
		p.requestSession()
	}
	return packet, nil
}

func (p *peer) activateSession(established *session) {
	p.previous, p.current, p.isUsingPrevious = p.current, established, false
	p.initiatedAt, p.unansweredSince = time.Time{}, time.Time{}
	if established.identity != p.local.identities[0] {
		p.local.previousKeyCount.Add(1)
	}
	if p.pending != nil && p.local.policy.takePendingPackets(p.pending) {
		p.pending = nil
	}
	if established.isInitiator || p.pending != nil {
		p.sendEncrypted(time.Now(), p.pending)
		p.pending = nil
	}
	p.scheduleErasure()
}
