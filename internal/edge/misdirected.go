package edge

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file recovers a misdirected device: one that sends to this gateway on a WireGuard session that it does not serve.
// By itself, a stock client would wait for 15 s or more.

// A floating address moves all devices at once, so at most maxRecoveryCount handshakes start in a Timing.RecoveryInterval.
const maxRecoveryCount = 128

// misdirectedDevices is bounded by the registry's devices.
type misdirectedDevices struct {
	// messages has each device's latest message on an unknown session. timer is armed while there is any.
	messages map[fleet.DeviceID]misdirectedMessage
	timer    loop.Timer
	attempts map[fleet.DeviceID]recoveryAttempt
	// freeTimes has the time at which each device last lost its session here.
	freeTimes map[fleet.DeviceID]time.Time
}

type misdirectedMessage struct {
	tunnel.MisdirectedMessage
	receivedAt time.Time
}

type recoveryAttempt struct {
	startedAt time.Time
	delay     time.Duration
}

func (g *Gateway) startRecoveringMisdirected() {
	g.misdirected = misdirectedDevices{
		messages: map[fleet.DeviceID]misdirectedMessage{}, attempts: map[fleet.DeviceID]recoveryAttempt{}, freeTimes: map[fleet.DeviceID]time.Time{},
		timer: g.Loop.NewTimer(g.recoverMisdirectedDevices),
	}
}

// handleMisdirectedMessage may be called from any goroutine.
func (g *Gateway) handleMisdirectedMessage(message tunnel.MisdirectedMessage) {
	g.Post(func() {
		m := &g.misdirected
		if earlier, exists := m.messages[message.Device]; !exists || earlier.Gateway != "" || message.Gateway == "" {
			m.messages[message.Device] = misdirectedMessage{message, g.getTime()}
			loop.ArmTimer(m.timer, g.timing.RecoveryInterval)
		}
	})
}

// verifyForwardedMessage answers unless this gateway has already received the message.
func (g *Gateway) verifyForwardedMessage(notice shard.Notice) {
	if sender, _, isFresh := g.tunnel.VerifyMessage(notice.Packet); isFresh {
		g.service.NotifyGateway(notice.Gateway, shard.Notice{Kind: shard.NoticeMisdirected, Device: sender, Endpoint: notice.Endpoint, IsFloating: notice.IsFloating})
	}
}

func (g *Gateway) recoverMisdirectedDevices() {
	m, now := &g.misdirected, g.getTime()
	defer clear(m.messages)
	if g.IsEnded || !g.gate.IsOpen() {
		return
	}
	maps.DeleteFunc(m.attempts, func(_ fleet.DeviceID, last recoveryAttempt) bool {
		return now.Sub(last.startedAt) > 2*g.timing.MaxRecoveryDelay
	})
	startedCount, live := 0, g.service.ListLiveGateways()
	for _, id := range slices.Sorted(maps.Keys(m.messages)) {
		message, last := m.messages[id], m.attempts[id]
		if message.Gateway != g.config.Name && slices.Contains(live, message.Gateway) {
			g.service.NotifyGateway(message.Gateway, shard.Notice{
				Kind: shard.NoticeVerifyMessage, Gateway: g.config.Name, Endpoint: message.Source, IsFloating: message.IsFloating, Packet: message.Data,
			})
		} else if startedCount < maxRecoveryCount/len(g.group.Workers) && now.Sub(last.startedAt) >= last.delay && g.recoverDevice(id, message) {
			m.attempts[id] = recoveryAttempt{now, min(last.delay+g.timing.InFlightDuration, g.timing.MaxRecoveryDelay)}
			startedCount++
		}
	}
}

// recoverDevice starts no handshake if the device was heard after message, or if message may have been in flight when its session was freed.
func (g *Gateway) recoverDevice(id fleet.DeviceID, message misdirectedMessage) (isStarted bool) {
	address := g.findDeviceAddress(id)
	switch device := g.getDevice(address); {
	case !address.IsValid():
		return false
	case device != nil:
		if age := g.getTrafficAge(device); age != 0 && g.getTime().Add(-age).After(message.receivedAt) {
			return false
		}
		g.tunnel.RenewSession(device.address, message.Source)
	case message.receivedAt.Sub(g.misdirected.freeTimes[id]) < g.timing.InFlightDuration:
		return false
	default:
		g.tryHandshake(id, message.Source, message.IsFloating)
	}
	return true
}
