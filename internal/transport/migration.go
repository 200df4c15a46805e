package transport

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

const (
	pathProbeInterval = 40 * time.Millisecond
	// maxPathProbeCount times pathProbeInterval exceeds the longest supported round trip.
	maxPathProbeCount = 128
)

// pathProbe is a packet that was sent only to address, so its acknowledgement shows that address reaches the peer.
type pathProbe struct {
	address rawio.Address
	number  uint64
	sentAt  time.Duration
}

// handleNewSource follows, at the listener, a newest packet whose source is not u.peerAddress. A NAT may have given the dialer
// a new address, but anybody can resend an authentic packet. It runs with u.mutex held.
func (u *udpSession) handleNewSource(source rawio.Address) {
	now := rawio.ReadTime()
	isValidated := slices.ContainsFunc(u.pathProbes, func(probe pathProbe) bool { return probe.address == source && u.session.IsInLastAck(probe.number) })
	switch count := len(u.pathProbes); {
	case isValidated || u.peerAddress == (rawio.Address{}): // The handshake validates the first address: without a reply, the dialer selects TCP.
		if u.socket.Connect(source) == nil {
			if u.peerAddress, u.pathProbes = source, nil; isValidated {
				u.session.ResendFlight()
			}
		}
	case count == 0 || now-u.pathProbes[count-1].sentAt >= pathProbeInterval:
		packet, number := u.session.AppendPathProbe(nil)
		u.pathProbes = append(u.pathProbes[max(0, count+1-maxPathProbeCount):], pathProbe{source, number, now})
		u.socket.WritePacketTo(packet, source)
	}
}
