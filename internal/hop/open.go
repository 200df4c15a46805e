package hop

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file opens connections. A station transmits from its first frame on, without a round trip.

const (
	saltBytes = 16
	// A broadcast frame starts with its kind, the version and a random ID.
	broadcastHeaderBytes = 6

	// A station repeats its hello at this interval until the spacecraft answers. With its silence, the interval grows up to maxHelloBackoff times.
	helloInterval   = 20 * time.Millisecond
	maxHelloBackoff = 10
	// On a narrow uplink it repeats them after narrowHelloInterval, or narrowHelloSpacing times their airtime.
	narrowHelloInterval = 400 * time.Millisecond
	narrowHelloSpacing  = 4
	// On such a link the spacecraft repeats its welcome after this many bytes, until the station acknowledges a frame.
	welcomeSpacingBytes = 4 * fleet.MaxFrameBytes
	// Hellos are the only keepalive of a one-way hop, which the spacecraft forgets after 10 s plus the airtime of three frames.
	maxOneWayHelloInterval = 3 * time.Second
	// Once answered, a station is heard at least every keepaliveInterval, or keepaliveSpacingBytes of airtime.
	keepaliveInterval     = 100 * time.Millisecond
	keepaliveSpacingBytes = 1500
	// It sends hellos again when it has heard nothing for this long, in case the spacecraft has forgotten it.
	helloSilence = 600 * time.Millisecond
)

func readSalt(entropy io.Reader) []byte {
	salt := make([]byte, saltBytes)
	if _, err := io.ReadFull(entropy, salt); err != nil {
		panic(fmt.Sprintf("read %d random bytes: %v", saltBytes, err))
	}
	return salt
}

// Dialer is a station's end of a hop.
type Dialer struct {
	*Connection
	key fleet.Key
	// hello and welcome are the headers of those frames. welcome is nil until the spacecraft has answered.
	hello, welcome          []byte
	nextHelloAt, lastPollAt time.Duration
}

// ErrRestarted says that the spacecraft has forgotten the connection, so the station must dial again.
var ErrRestarted = errors.New("the spacecraft answered with a new salt")

// Dial starts a connection under a sealed permit and its hop key.
func Dial(now time.Duration, rates airtime.Rates, counters *Counters, entropy io.Reader, version uint8, permit []byte, key fleet.Key) *Dialer {
	d := &Dialer{Connection: newConnection(now, rates, counters), key: key}
	d.hello = wire.AppendBytes(append([]byte{byte(session.KindHello), version}, readSalt(entropy)...), permit)
	d.sealer = session.NewHopChannel(key, d.hello)
	return d
}

// IsAnswered reports whether the spacecraft has been heard on this connection, and has not fallen silent since.
func (d *Dialer) IsAnswered(now time.Duration) bool { return d.welcome != nil && !d.IsPeerSilent(now) }

func (d *Dialer) getHelloDeadline() time.Duration {
	if d.welcome == nil {
		return d.nextHelloAt
	}
	return max(d.nextHelloAt, d.lastHeardAt+helloSilence+d.rates.ComputeFrameQueueing())
}

func (d *Dialer) computeHelloInterval() time.Duration {
	interval, silence := max(helloInterval, d.rates.Send.ComputeTime(2*fleet.MaxFrameBytes)), d.transmittedAt-d.lastHeardAt
	if d.isNarrow() {
		interval, silence = min(interval, max(narrowHelloInterval, d.rates.Send.ComputeTime(narrowHelloSpacing*len(d.hello)))), silence-maxFadeTime
	}
	maxInterval := maxHelloBackoff * interval
	if d.IsOneWay() {
		maxInterval = max(min(maxInterval, maxOneWayHelloInterval), interval)
	}
	return min(max(silence/3, interval), maxInterval)
}

func (d *Dialer) getKeepaliveDeadline() time.Duration {
	if d.oneWay != nil {
		return airtime.Never
	}
	lastSentAt := d.lastPollAt
	for lane := range LaneCount {
		lastSentAt = max(lastSentAt, d.senders[lane].lastSentAt)
	}
	return lastSentAt + max(keepaliveInterval, d.rates.Send.ComputeTime(keepaliveSpacingBytes))
}

// GetDeadline is as for a Connection.
func (d *Dialer) GetDeadline() time.Duration {
	return min(d.Connection.GetDeadline(), d.getHelloDeadline(), d.getKeepaliveDeadline())
}

// AppendFrame is as for a Connection.
func (d *Dialer) AppendFrame(now time.Duration, buffer []byte) []byte {
	switch d.transmittedAt = max(d.transmittedAt, now); {
	case d.welcome == nil && d.transmittedAt >= d.nextHelloAt || now >= d.getHelloDeadline():
		d.nextHelloAt = d.transmittedAt + d.computeHelloInterval()
		buffer, _ = d.sealFrame(buffer, d.hello, d.encodeFirstBlock())
	case now >= d.getKeepaliveDeadline() && d.selectLane(now) == LaneCount:
		d.lastPollAt = now
		buffer, _ = d.sealFrame(buffer, nil, append(appendHead(nil, kindPoll, LaneControl), 0))
	case d.welcome == nil && d.isNarrow(): // A frame ends when the next hello is due, because it is useless if the last one was lost.
		frameBytes := d.frameBytes
		d.LimitFrames(min(frameBytes, d.rates.Send.CountBytes(d.nextHelloAt-d.transmittedAt)))
		buffer, d.frameBytes = d.Connection.AppendFrame(now, buffer), frameBytes
	default:
		buffer = d.Connection.AppendFrame(now, buffer)
	}
	return buffer
}

// encodeFirstBlock returns the content of a repeated hello on a narrow uplink. The spacecraft sends nothing
// until it has the control lane's first block, whose copies were lost if the hello before them was.
func (d *Dialer) encodeFirstBlock() []byte {
	first := d.senders[LaneControl].getBlock(0)
	if first == nil || len(first.data) > minBlockBytes || !d.isNarrow() {
		return nil
	}
	return append(appendHead(nil, kindBlock, LaneControl), first.data...)
}

// ReceiveWelcome processes a frame of session.KindWelcome, which may answer another station.
func (d *Dialer) ReceiveWelcome(now time.Duration, frame []byte) error {
	header := frame[:min(len(frame), 1+saltBytes)]
	if bytes.Equal(header, d.welcome) {
		return d.ReceiveFrame(now, frame[len(header):])
	}
	opener := session.NewHopChannel(d.key, slices.Concat(d.hello, header))
	if _, _, err := opener.Open(frame[len(header):]); err != nil {
		return err
	}
	if d.welcome != nil {
		return ErrRestarted
	}
	d.opener, d.welcome, d.lastHeardAt = opener, bytes.Clone(header), now
	return nil
}

// Hello is a station's request for a connection.
type Hello struct {
	Version uint8
	Permit  []byte

	header, sealed []byte
}

// ParseHello parses a frame of session.KindHello. The result aliases it.
func ParseHello(frame []byte) (Hello, error) {
	reader := wire.NewUnversionedReader(frame)
	hello := Hello{Version: reader.ReadFixedBytes(2 + saltBytes)[1], Permit: reader.ReadBytes()}
	sealed, err := reader.GetRemainder()
	if err != nil {
		return hello, session.ErrUnauthentic
	}
	hello.header, hello.sealed = frame[:len(frame)-len(sealed)], sealed
	return hello, nil
}

// Acceptor is a spacecraft's end of a hop.
type Acceptor struct {
	*Connection
	hello, welcome []byte
	isWelcomeDue   bool
	// welcomedAckAt and welcomedAt are lastAckAt and transmittedAt at the last welcome.
	welcomedAckAt, welcomedAt time.Duration
	// The station sent hellos, and acknowledged nothing, from firstHelloAt to lastHelloAt.
	firstHelloAt, lastHelloAt time.Duration
}

// Accept answers a hello, if it was sealed with key.
func Accept(now time.Duration, rates airtime.Rates, counters *Counters, entropy io.Reader, hello Hello, key fleet.Key) (*Acceptor, error) {
	// The frame proves that there is an uplink, even if it overtook the modem's report of lock.
	rates.Receive = max(rates.Receive, 1)
	a := &Acceptor{Connection: newConnection(now, rates, counters), hello: bytes.Clone(hello.header)}
	a.welcome = append([]byte{byte(session.KindWelcome)}, readSalt(entropy)...)
	a.opener, a.sealer = session.NewHopChannel(key, a.hello), session.NewHopChannel(key, slices.Concat(a.hello, a.welcome))
	return a, a.ReceiveHello(now, hello)
}

// MatchesHello reports whether hello repeats the one that opened the connection.
func (a *Acceptor) MatchesHello(hello Hello) bool { return bytes.Equal(a.hello, hello.header) }

// ReceiveHello processes a matching hello.
func (a *Acceptor) ReceiveHello(now time.Duration, hello Hello) error {
	if err := a.ReceiveFrame(now, hello.sealed); err != nil {
		return err
	}
	if a.isWelcomeDue, a.lastHelloAt = true, now; a.firstHelloAt < a.acknowledgedAt {
		a.firstHelloAt = now
	}
	return nil
}

// IsConfirmed reports whether the station has acknowledged a frame.
func (a *Acceptor) IsConfirmed() bool { return a.acknowledgedFrameEnd > 0 }

// IsPeerUnresponsive reports whether the station has repeated its hello for longer than a welcome takes, and acknowledged nothing since.
func (a *Acceptor) IsPeerUnresponsive() bool {
	return a.firstHelloAt >= a.acknowledgedAt && a.lastHelloAt-a.firstHelloAt > silenceTimeout+a.rates.ComputeFrameQueueing()
}

// AppendFrame is as for a Connection.
func (a *Acceptor) AppendFrame(now time.Duration, buffer []byte) []byte {
	// Until the station acknowledges a frame, it may lack the welcome, without which it can read nothing.
	// A far slower uplink would take seconds to ask again.
	isUnconfirmed := !a.IsConfirmed() && computeSpanBlocks(a.rates.Send, a.rates.Receive) > 0 &&
		(a.welcomedAckAt != a.lastAckAt && now >= a.getAckDeadline() || !a.isIdle() && a.transmittedAt >= a.welcomedAt+a.rates.Send.ComputeTime(welcomeSpacingBytes))
	if !a.isWelcomeDue && !isUnconfirmed {
		return a.Connection.AppendFrame(now, buffer)
	}
	a.transmittedAt = max(a.transmittedAt, now)
	buffer, _ = a.sealFrame(buffer, a.welcome, nil)
	a.isWelcomeDue, a.welcomedAckAt, a.welcomedAt = false, a.lastAckAt, a.transmittedAt
	return buffer
}
