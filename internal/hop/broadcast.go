package hop

import (
	"bytes"
	"io"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

// A broadcast that is silent for broadcastTimeout is the first to be replaced.
const broadcastTimeout = time.Second

// NewBroadcast starts a spacecraft's transmission to stations that cannot answer. key authenticates its frames, but any station can read them.
func NewBroadcast(now time.Duration, rate airtime.Rate, counters *Counters, entropy io.Reader, version uint8, key fleet.Key) *Connection {
	c := newConnection(now, airtime.Rates{Send: rate}, counters)
	c.prefix = append([]byte{byte(session.KindBroadcast), version}, readSalt(entropy)...)[:broadcastHeaderBytes]
	c.sealer = session.NewBroadcastChannel(key, c.prefix)
	return c
}

// SetBroadcastKey replaces the key of NewBroadcast.
func (c *Connection) SetBroadcastKey(key fleet.Key) { c.sealer.SetBroadcastKey(key, c.prefix) }

// Listener receives one spacecraft's broadcasts. The zero value has none.
type Listener struct {
	// Connections may be nil. There are two, so that replayed frames of earlier broadcasts replace only each other.
	Connections [2]*Connection
	key         fleet.Key
}

// ReceiveFrame processes a frame of session.KindBroadcast. With a zero key, it accepts forged ones.
func (l *Listener) ReceiveFrame(now time.Duration, rate airtime.Rate, counters *Counters, key fleet.Key, frame []byte) error {
	if len(frame) < broadcastHeaderBytes || !session.SupportedVersions.ContainsVersion(frame[1]) {
		return session.ErrUnauthentic
	}
	hasNewKey := key != l.key
	l.key = key
	var addressed *Connection
	for _, c := range l.Connections {
		if c != nil && hasNewKey {
			c.opener.SetBroadcastKey(key, c.prefix)
		}
		if c != nil && bytes.HasPrefix(frame, c.prefix) {
			addressed = c
		}
	}
	if addressed != nil {
		return addressed.ReceiveFrame(now, frame[broadcastHeaderBytes:])
	}
	added := newConnection(now, airtime.Rates{}, counters)
	added.SetRates(airtime.Rates{Receive: rate})
	added.prefix = bytes.Clone(frame[:broadcastHeaderBytes])
	added.opener = session.NewBroadcastChannel(key, added.prefix)
	if err := added.ReceiveFrame(now, frame[broadcastHeaderBytes:]); err != nil {
		return err
	}
	if older, newer := l.Connections[0], l.Connections[1]; newer.countRecentFrames(now) >= older.countRecentFrames(now) {
		l.Connections[0] = newer
	}
	l.Connections[1] = added
	return nil
}

// countRecentFrames returns 0 for a nil or silent broadcast.
func (c *Connection) countRecentFrames(now time.Duration) uint64 {
	if c == nil || now-c.lastHeardAt >= broadcastTimeout {
		return 0
	}
	return c.receivedFrameCount
}
