package edge

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file recovers a misdirected device: one that sends to this gateway on a WireGuard session that it does not serve.

const (
	// A floating address moves all devices at once, so at most maxRecoveryCount handshakes start in a recoveryInterval.
	maxRecoveryCount = 128
	recoveryInterval = 50 * time.Millisecond
	// A device's messages may arrive for inFlightDuration after it has changed its gateway or session.
	inFlightDuration = 400 * time.Millisecond
	// A new initiation invalidates the previous one, so the delay between them grows up to maxRecoveryDelay for a distant client.
	maxRecoveryDelay = 4 * inFlightDuration
)

// misdirectedMessage is a device's latest message on an unknown session. receivedAt is a transmitGate time.
type misdirectedMessage struct {
	tunnel.MisdirectedMessage
	receivedAt int64
}

// misdirectedSet is bounded by the registry's devices. It is safe for concurrent use.
type misdirectedSet struct {
	mutex    sync.Mutex
	messages map[fleet.DeviceID]misdirectedMessage
}

func (s *misdirectedSet) takeMessages() (messages map[fleet.DeviceID]misdirectedMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages, s.messages = s.messages, nil
	return messages
}

// HandleMisdirectedMessage implements tunnel.SessionHandler.
func (g *gateway) HandleMisdirectedMessage(message tunnel.MisdirectedMessage) {
	g.misdirected.mutex.Lock()
	defer g.misdirected.mutex.Unlock()
	if g.misdirected.messages == nil {
		g.misdirected.messages = map[fleet.DeviceID]misdirectedMessage{}
	}
	if earlier, exists := g.misdirected.messages[message.Device]; !exists || earlier.Gateway != "" || message.Gateway == "" {
		g.misdirected.messages[message.Device] = misdirectedMessage{message, g.gate.getTime()}
	}
}

// verifyForwardedMessage answers unless this gateway has already received the message.
func (g *gateway) verifyForwardedMessage(notice shard.Notice) {
	if sender, _, isFresh := g.config.Server.Sessions.VerifyMessage(notice.Packet); isFresh {
		g.service.NotifyGateway(notice.Gateway, shard.Notice{Kind: shard.NoticeMisdirected, Device: sender, Endpoint: notice.Endpoint, IsFloating: notice.IsFloating})
	}
}

func (g *gateway) freeSession(device *ownedDevice) {
	g.freeTimes.Store(device.device, g.gate.getTime())
	g.config.Server.Disconnect(device.address)
}

// recoverMisdirectedDevices starts a handshake with each misdirected device. By itself, a stock client would wait for 15 s or more.
func (g *gateway) recoverMisdirectedDevices() {
	type attempt struct {
		startedAt time.Time
		delay     time.Duration
	}
	attempts := map[fleet.DeviceID]attempt{}
	for sleep.For(g.ctx, recoveryInterval) == nil {
		messages := g.misdirected.takeMessages()
		if messages == nil || !g.gate.isOpen() {
			continue
		}
		maps.DeleteFunc(attempts, func(_ fleet.DeviceID, last attempt) bool { return time.Since(last.startedAt) > 2*maxRecoveryDelay })
		startedCount, live := 0, g.service.ListLiveGateways()
		for id, message := range messages {
			if message.Gateway != g.config.Name && slices.Contains(live, message.Gateway) {
				g.service.NotifyGateway(message.Gateway, shard.Notice{
					Kind: shard.NoticeVerifyMessage, Gateway: g.config.Name, Endpoint: message.Source, IsFloating: message.IsFloating, Packet: message.Data,
				})
			} else if last := attempts[id]; startedCount < maxRecoveryCount && time.Since(last.startedAt) >= last.delay && g.recoverDevice(id, message) {
				attempts[id] = attempt{time.Now(), min(last.delay+inFlightDuration, maxRecoveryDelay)}
				startedCount++
			}
		}
	}
}

// recoverDevice starts no handshake if the device was heard after message, or if message may have been in flight at its freeSession.
func (g *gateway) recoverDevice(id fleet.DeviceID, message misdirectedMessage) (isStarted bool) {
	address := g.findDeviceAddress(id)
	if !address.IsValid() {
		return false
	}
	freedAt, isFreed := g.freeTimes.Load(id)
	switch device := g.getDevice(address); {
	case device != nil && device.ctx.Err() == nil:
		if device.lastReceive.Load() > message.receivedAt {
			return false
		}
		g.config.Server.RenewSession(device.address, message.Source)
	case isFreed && message.receivedAt-freedAt.(int64) < int64(inFlightDuration):
		return false
	default:
		g.workers.startTask(func() { g.tryHandshake(id, message.Source, message.IsFloating) })
	}
	return true
}
