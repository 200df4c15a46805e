// Package link moves custody across the radio, in segments that are sealed end to end
// between a spacecraft and the gateway that leads its shard.
//
// Ground and Space are its two ends: state machines without I/O, into which messages and
// the monotonic time go. Stations are between them, as package relay. Data is named by stream
// and offset, and reports by their order, so repeats and reordering are harmless. Nothing
// here is stored, and every part can start again from what custody has committed.
// No type is safe for concurrent use.
package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	handshakeInterval = 30 * time.Millisecond
	// After this many quick repeats, an initiation or hint is sent ten times less often.
	quickHandshakeCount = 64
)

var noSessionHint = []byte{byte(session.KindNoSession)}

// Config is what both ends need.
type Config struct {
	Keys     session.Keys
	Store    Store
	Counters *Counters
	// OnWork is called, from a Store callback, when the endpoint should be advanced.
	OnWork func()
}

func (c *Config) readRandomNumber() (number uint64) {
	if err := binary.Read(c.Keys.Entropy, binary.BigEndian, &number); err != nil {
		panic(fmt.Sprintf("read a random number: %v", err))
	}
	return number
}

// Counters are totals over any number of endpoints.
type Counters struct {
	SentSegments, ReceivedSegments uint64
	// LostSegments were lost beyond the hop's repair: at LOS, with a station, or on a backhaul.
	LostSegments                                        uint64
	DuplicateFrames, UnauthenticFrames, MalformedFrames uint64
	// DeferredSegments must be sent again, because the receiver lacked memory or their permit had ended.
	DeferredSegments uint64
	// ReturnedDatagrams had left custody, but were in no segment, when the carrier or the session ended.
	ReturnedDatagrams       uint64
	Sessions, RefusedFences uint64
	// SpooledBytes were sent to stations' spools.
	SpooledBytes uint64
}

func (c *Counters) countError(err error) {
	switch {
	case err == nil:
	case errors.Is(err, session.ErrReplayed):
		c.DuplicateFrames++
	case errors.Is(err, chunk.ErrMalformed), errors.Is(err, hop.ErrMalformed), errors.Is(err, wire.ErrMalformed):
		c.MalformedFrames++
	default:
		c.UnauthenticFrames++
	}
}

// handshakeTimer paces the repeats of an initiation or a hint.
type handshakeTimer struct {
	count int
	dueAt time.Duration
}

func (t *handshakeTimer) recordRepeat(now time.Duration, rate airtime.Rate, frameBytes int) {
	interval := handshakeInterval
	if t.count++; t.count > quickHandshakeCount {
		interval *= 10
	}
	t.dueAt = now + max(interval, rate.ComputeTime(4*frameBytes))
}

// readStream returns custody's view of a stream, or nil if it has none.
func readStream(store Store, number uint64) *custody.LinkStream {
	if view, exists := store.GetStream(number); exists {
		return &view
	}
	return nil
}
