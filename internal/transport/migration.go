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
	// Once new sources have replaced the peer's address for urgentCopyDelay, probes also carry ClassUrgent, so that a long validation lets no subscription expire.
	urgentCopyDelay = 500 * time.Millisecond
	// maxAmplification limits those bytes by the ones received, as in RFC 9000, section 8.
	maxAmplification   = 3
	maxPingPacketBytes = 31
)

// pathProbe is a packet that was sent only to address, so its acknowledgement shows that address reaches the peer.
type pathProbe struct {
	address rawio.Address
	number  uint64
	sentAt  time.Duration
}

// pathValidation is the state since the last change of the peer's address.
type pathValidation struct {
	probes []pathProbe
	// replacedAt is the time of the first packet from a new source since the last from the peer's address, or 0.
	replacedAt time.Duration
	// allowedBytes is what source may still be sent.
	source       rawio.Address
	allowedBytes int
}

// recordPacket returns the bytes of ClassUrgent that a probe to source may have.
func (v *pathValidation) recordPacket(now time.Duration, source rawio.Address, packetBytes int) (urgentBytes int) {
	if v.replacedAt == 0 || source != v.source {
		v.replacedAt, v.source, v.allowedBytes = now, source, 0
	}
	if v.allowedBytes += maxAmplification * packetBytes; now-v.replacedAt < urgentCopyDelay {
		return 0
	}
	return v.allowedBytes - maxPingPacketBytes
}

// handleNewSource follows, at the listener, a newest packet whose source is not u.peerAddress. A NAT may have given the dialer
// a new address, but anybody can resend an authentic packet. It runs with u.mutex held.
func (u *udpSession) handleNewSource(source rawio.Address, packetBytes int) {
	now, v := rawio.ReadTime(), &u.validation
	isValidated := slices.ContainsFunc(v.probes, func(probe pathProbe) bool { return probe.address == source && u.session.IsInLastAck(probe.number) })
	switch count, urgentBytes := len(v.probes), v.recordPacket(now, source, packetBytes); {
	case source.IsSame(u.peerAddress): // The session's socket has taken over from the listener's.
		u.peerAddress = source
	case isValidated || u.peerAddress == (rawio.Address{}): // The handshake validates the first address: without a reply, the dialer selects TCP.
		if u.socket.Connect(source) == nil {
			if u.peerAddress, *v = source, (pathValidation{}); isValidated {
				u.session.ResendFlight(now)
			}
		}
	case count == 0 || now-v.probes[count-1].sentAt >= pathProbeInterval:
		packet, number := u.session.AppendPathProbe(nil, urgentBytes)
		v.probes, v.allowedBytes = append(v.probes[max(0, count+1-maxPathProbeCount):], pathProbe{source, number, now}), v.allowedBytes-len(packet)
		u.socket.WritePacketTo(packet, source)
	}
}
