package tunnel

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/ipv4"
	"golang.zx2c4.com/wireguard/device"
)

func getSessions(r *handshakeRelay) *SessionTable {
	return r.serverSide.local.policy.(*Server).SessionTable
}

func TestNoGatewayAnswersARepeatedInitiation(t *testing.T) {
	t.Parallel()
	first, racing, later := startHandshakeRelay(t), startHandshakeRelay(t), startHandshakeRelay(t)
	older, message := buildInitiation(first.clientSide), buildInitiation(first.clientSide)
	isAnswered := func(r *handshakeRelay, message []byte) bool {
		return r.serverSide.local.acceptInitiation(message, r.path) == nil
	}
	if !isAnswered(first, message) || isAnswered(first, message) {
		t.Fatal("the first gateway did not answer the initiation exactly once")
	}
	shared := getSessions(first).TakeNewSessions()[0]
	if getSessions(racing).ImportSession(shared); isAnswered(racing, older) || !isAnswered(racing, message) {
		t.Error("a second gateway answered an older initiation, or ignored the copy with which a client tries two gateways")
	}
	getSessions(later).ImportSession(shared)
	time.Sleep(copyTimeout)
	if isAnswered(later, message) || !isAnswered(later, buildInitiation(first.clientSide)) {
		t.Error("a third gateway answered a recorded initiation, or ignored a new one")
	}
}

func TestCorrectedClockLocksADeviceOutForAMinuteAtMost(t *testing.T) {
	table, now := newSessionTable(), time.Now()
	table.acceptTimestamp(1, encodeTimestamp(now.AddDate(50, 0, 0)), now)
	if now = now.Add(maxClockLead + time.Second); !table.acceptTimestamp(1, encodeTimestamp(now), now) {
		t.Error("a correct timestamp is rejected after one from the future")
	}
}

// timingSocket counts the messages that are written at each time.
type timingSocket struct {
	DatagramSocket
	times chan time.Time
}

func (s timingSocket) WriteBatch(messages []ipv4.Message, _ int) (int, error) {
	s.times <- time.Now()
	return len(messages), nil
}

func TestRepeatedInitiationsOfATakeoverAreSpread(t *testing.T) {
	const peerCount = 20
	synctest.Test(t, func(t *testing.T) {
		socket, start := timingSocket{times: make(chan time.Time, 2*peerCount)}, time.Now()
		local := requireValue(newWireGuard(clientKey, socket, loopback, &Server{}))
		defer local.closePort()
		for range peerCount {
			local.newPeer(derivePublicKey(clientKey), netip.Addr{}).refreshSession(udpPath{remote: loopback}, 0, time.Minute)
			<-socket.times
		}
		delays := map[time.Duration]bool{}
		for range peerCount {
			delay := (<-socket.times).Sub(start)
			if delays[delay] = true; delay < device.RekeyTimeout || delay > device.RekeyTimeout+maxTickJitter {
				t.Errorf("an initiation was repeated after %s", delay)
			}
		}
		if len(delays) < peerCount/2 {
			t.Errorf("%d initiations were repeated at %d times", peerCount, len(delays))
		}
	})
}
