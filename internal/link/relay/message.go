package relay

import (
	"cmp"
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file encodes the messages of a hop. docs/internals/link-protocol.md has the layout.

// The kinds of message. A receiver ignores the kinds, and the trailing fields, that it does not know.
const (
	// KindSession is a segment of the session, in either direction.
	KindSession = iota
	// KindPermit numbers a permit, before its first segment in each lane.
	KindPermit
	KindState
	KindFeedback
	// KindData is a data segment of package segment, from the spacecraft.
	KindData
	// KindUnrecordedData is KindData that the station forwards itself, even if it has a recorder.
	KindUnrecordedData
	// KindStaged plus a permit's number is a segment of that permit.
	KindStaged = 16
)

// ParseMessage returns a message's kind and body.
func ParseMessage(message []byte) (kind uint64, body []byte, err error) {
	reader := wire.NewUnversionedReader(message)
	kind = reader.ReadVarint(math.MaxUint32)
	body, err = reader.GetRemainder()
	return kind, body, err
}

// State is what a spacecraft needs to choose between stations.
type State struct {
	// HasGateway says that the station reaches the spacecraft's leader.
	HasGateway bool
	// IsEnding says that the planned LOS is near, and IsDraining that the operator is moving traffic off the station.
	IsEnding, IsDraining bool
	HasBacklog           bool
	// IsUplinkOnly says that the station has no downlink.
	IsUplinkOnly bool
	// HasListener says that the station has no gateway, and that another one has a receive-only contact.
	HasListener bool
	// IsBehind says that the site's backhaul has a backlog of data segments.
	IsBehind bool
	// IsShortOfSpace says that the recorder may fill, so it should get no bytes that must wait for another site.
	IsShortOfSpace bool
	// IsDownlinkChanging says that a planned fall of the downlink rate, or loss of the uplink, is near.
	IsDownlinkChanging bool
	UplinkRate         airtime.Rate
	// RecorderTag is the segment.ComputeHolderTag of the recorder that takes the station's data segments now, or 0.
	RecorderTag uint32
	// ExpeditedTag is that of a recorder that is full, and takes only expedited segments, or 0.
	ExpeditedTag uint32
	// NextListener is the current or next time in which another station has a receive-only contact, or zero.
	NextListener segmentcache.Window
}

func (s *State) listFlags() []*bool {
	return []*bool{&s.HasGateway, &s.IsEnding, &s.IsDraining, &s.HasBacklog, &s.IsUplinkOnly, &s.HasListener, &s.IsBehind, &s.IsShortOfSpace, &s.IsDownlinkChanging}
}

const millisecond = fleet.Time(time.Millisecond)

func (s State) encode() []byte {
	message := wire.AppendVarints(nil, KindState, wire.PackFlags(s.listFlags()...), uint64(s.UplinkRate), uint64(s.RecorderTag))
	if s.NextListener.End != 0 || s.ExpeditedTag != 0 {
		message = wire.AppendVarints(message, uint64(s.NextListener.Start/millisecond), uint64(s.NextListener.End/millisecond))
	}
	if s.ExpeditedTag != 0 {
		message = wire.AppendVarints(message, uint64(s.ExpeditedTag))
	}
	return message
}

// DecodeState parses the body of a KindState message.
func DecodeState(body []byte) (state State, err error) {
	reader := wire.NewUnversionedReader(body)
	reader.ReadFlags(state.listFlags()...)
	state.UplinkRate, state.RecorderTag = wire.ReadUnsigned[airtime.Rate](&reader), wire.ReadUnsigned[uint32](&reader)
	if reader.CountUnreadBytes() > 0 {
		for _, field := range [...]*fleet.Time{&state.NextListener.Start, &state.NextListener.End} {
			*field = fleet.Time(reader.ReadVarint(math.MaxInt64/uint64(millisecond))) * millisecond
		}
	}
	if reader.CountUnreadBytes() > 0 {
		state.ExpeditedTag = wire.ReadUnsigned[uint32](&reader)
	}
	_, err = reader.GetRemainder()
	return state, err
}

// Feedback goes from the spacecraft to a station.
type Feedback struct {
	// IsSelected names the station as the one that transmits.
	IsSelected bool
	// IsTakingOver says that it replaces a station that is still heard, and will finish its queued segments.
	IsTakingOver bool
	// SendsCommands has a station that is not named transmit its small and expedited streams, because the named one gets no new ones.
	SendsCommands bool
	// HasDropped asks for every unconfirmed segment again.
	HasDropped bool
	// HasExpedited says that expedited data segments wait for the bulk lane, or are in it.
	HasExpedited bool
	Progress     []segmentcache.Progress
}

// Encode returns the message.
func (f Feedback) Encode() []byte {
	message := wire.AppendVarints(nil, KindFeedback, wire.PackFlags(&f.IsSelected, &f.HasDropped, &f.IsTakingOver, &f.SendsCommands, &f.HasExpedited), uint64(len(f.Progress)))
	for _, progress := range f.Progress {
		// Finished becomes 0, which is shorter, and a refusal 1.
		message = wire.AppendVarints(message, progress.Stream, progress.Position%segmentcache.Finished<<1|wire.PackFlags(new(progress.IsPaused || progress.IsRefused)))
	}
	return message
}

func decodeFeedback(body []byte) (feedback Feedback, err error) {
	reader := wire.NewUnversionedReader(body)
	reader.ReadFlags(&feedback.IsSelected, &feedback.HasDropped, &feedback.IsTakingOver, &feedback.SendsCommands, &feedback.HasExpedited)
	for range reader.ReadCount() {
		stream, value := wire.ReadUnsigned[uint64](&reader), reader.ReadVarint(segmentcache.Finished)
		progress := segmentcache.Progress{Stream: stream, IsRefused: value == 1}
		if !progress.IsRefused {
			progress.Position, progress.IsPaused = cmp.Or(value>>1, segmentcache.Finished), value&1 != 0
		}
		feedback.Progress = append(feedback.Progress, progress)
	}
	_, err = reader.GetRemainder()
	return feedback, err
}
