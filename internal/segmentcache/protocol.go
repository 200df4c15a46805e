package segmentcache

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A position counts a stream's opening, its bytes and its end, as TCP's sequence numbers do.
// It is 0 before the opening, and 1 + n after n bytes.

// Finished is the position of a stream of which the spacecraft needs nothing more.
const Finished = 1 << 62

// Piece is the positions from Start up to End of one stream.
type Piece struct {
	Stream, Start, End uint64
	// SavedBytes is the stream's length so far.
	SavedBytes uint64
	// After is the stream that must connect before this one, or 0.
	After uint64 `cbor:",omitempty"`
	// OpeningTag, if Start is 0, is a hash of the stream's priority and of what it waits for on board.
	OpeningTag uint32 `cbor:",omitempty"`
	// HasReport says that the segment also has the stream's report.
	HasReport bool `cbor:",omitempty"`
	// Report is a segment with only that report, if it describes later pieces too. They need it even if this one is skipped.
	Report []byte `cbor:",omitempty"`
}

// Entry is a sealed segment, and what a station needs to schedule it.
type Entry struct {
	// CustomerTag only tells the spacecraft's customers apart.
	CustomerTag fleet.CustomerID
	Priority    fleet.Priority
	// Sequence orders streams by age.
	Sequence uint64
	// IsRefill gives the segment the turn of a small stream, because the payload's server waits for its bytes.
	IsRefill bool `cbor:",omitempty"`
	// IsLive forbids transmitting the segment while the station has no gateway.
	IsLive  bool `cbor:",omitempty"`
	Pieces  []Piece
	Segment []byte
	// Parts, unless empty, together have the content of Segment.
	Parts []Part `cbor:",omitempty"`
}

// Part is a segment with some of the content of a larger one.
type Part struct {
	// A spacecraft that has all of Ends does not need it.
	Ends    []Progress
	Segment []byte
	Parts   []Part `cbor:",omitempty"`
}

// A further write of at most maxKeystrokeBytes to a stream makes the link interactive for InteractiveTime.
const (
	maxKeystrokeBytes = 128
	InteractiveTime   = 5 * time.Second
)

// IsKeystroke reports whether the entry starts with a small write to an open stream.
func (e *Entry) IsKeystroke() bool {
	piece := &e.Pieces[0]
	return e.Priority > fleet.PriorityBulk && piece.Start > 1 && piece.End-piece.Start <= maxKeystrokeBytes && piece.End == 1+piece.SavedBytes
}

// Progress says that the spacecraft has a stream up to Position.
type Progress struct {
	Stream, Position uint64
	IsPaused         bool `cbor:",omitempty"`
	// IsRefused, which has no Position, says that the opening is too old to be trusted, and must be sealed again.
	IsRefused bool `cbor:",omitempty"`
}

// Order says that Stream cannot connect before After does.
type Order struct{ Stream, After uint64 }

// Grant lets a station open a hop to the spacecraft, and transmit the entries that follow.
type Grant struct {
	// A grant for another boot or end makes all earlier entries useless. So does another link key, which revokes theirs.
	KeyTag  uint64
	End     fleet.Time
	Version uint8
	Permit  []byte
	HopKey  fleet.Key
	// IsOverlapping says that another station is expected to be transmitting at AOS, so this one listens first.
	IsOverlapping bool `cbor:",omitempty"`
	// RepeatBytes limits the commands in flight that are repeated before new bytes, and separately the openings and expedited bytes.
	RepeatBytes int `cbor:",omitempty"`
}

// IsEmpty reports whether the grant permits nothing, and so only has the station discard its spool and close its hop.
func (g *Grant) IsEmpty() bool { return len(g.Permit) == 0 }

// Window is the cluster time from Start to End.
type Window struct{ Start, End fleet.Time }

// Update goes from a leader to a station. The updates of one Fence and Epoch are numbered from 0, and the first has the Grant.
type Update struct {
	// Spacecraft accompanies an empty Grant, because the station's plan may no longer have the contact.
	Spacecraft    fleet.SpacecraftID `cbor:",omitempty"`
	Contact       fleet.ContactID
	Fence         fleet.Fence
	Epoch, Number uint64
	Grant         *Grant `cbor:",omitempty"`
	// IsPreview says that the update only repeats some Entries of the one with this Number, and may overtake earlier ones.
	// A lost packet delays all later updates by a round trip, and a command must not wait for that.
	IsPreview bool `cbor:",omitempty"`
	// Listeners has the receive-only contacts that overlap this one.
	Listeners []Window `cbor:",omitempty"`
	// StandbyWindows has the times, in order, at which the plan assigns the uplink to another station. This one then transmits no Entries.
	StandbyWindows []Window `cbor:",omitempty"`
	// The station applies these in order.
	Revocations []uint64   `cbor:",omitempty"`
	Confirmed   []Progress `cbor:",omitempty"`
	// Orders has the changes since the streams were opened.
	Orders []Order `cbor:",omitempty"`
	// Awaited has the streams for whose opening a later stream waits on board.
	Awaited []uint64 `cbor:",omitempty"`
	// InFlight is the leader's table, at the start of an epoch, or what another station has changed in it.
	InFlight *InFlight `cbor:",omitempty"`
	Entries  []Entry   `cbor:",omitempty"`
	// Segments belong to the session. They are transmitted at once, or never.
	Segments [][]byte `cbor:",omitempty"`
}

// StreamStatus describes one stream in a spool.
type StreamStatus struct {
	// The spool was given the stream up to End, and has nothing below Departed left to transmit.
	Stream, End, Departed uint64
	// OpeningTag is that of the opening in the spool, or 0.
	OpeningTag uint32 `cbor:",omitempty"`
	// IsLost says that the spool dropped some of it. It stays set until the stream is revoked.
	IsLost bool `cbor:",omitempty"`
}

// HopStatus describes a station's hop.
type HopStatus struct {
	// IsAnswered says that the spacecraft is heard, and IsSilent that it should have been by now.
	IsAnswered, IsSilent bool `cbor:",omitempty"`
	// IsSelected says that the spacecraft has named this station to transmit.
	IsSelected bool `cbor:",omitempty"`
}

// StatusInterval is how often a station reports progress alone.
const StatusInterval = 100 * time.Millisecond

// Status goes from a station to the leader. The statuses of one Fence and Epoch are numbered from 0.
// One without an Epoch says only that the station holds a spool that no leader updates.
type Status struct {
	Contact                    fleet.ContactID
	Fence                      fleet.Fence
	Epoch, Number, UpdateCount uint64
	// IsEnded answers an empty Grant for a contact of Spacecraft that the station does not have.
	// InFlight then has all that it is known to have delivered without a report.
	IsEnded    bool               `cbor:",omitempty"`
	Spacecraft fleet.SpacecraftID `cbor:",omitempty"`
	// UnsettledCount is the number of last updates whose revoked segments the hop may still deliver.
	UnsettledCount uint64 `cbor:",omitempty"`
	// IsOutOfSync says that an update is missing, so the leader must start a new epoch.
	IsOutOfSync bool `cbor:",omitempty"`
	Hop         HopStatus
	// IsStarved says that Update.Segments have occupied the hop since the previous status.
	IsStarved bool `cbor:",omitempty"`
	// InFlight has the changes in what this station's one-way hops have transmitted.
	InFlight *InFlight `cbor:",omitempty"`
	// QueuedBytes have departed, or are their parity, and wait in a one-way hop.
	QueuedBytes int `cbor:",omitempty"`
	// LimitBytes is how much the spool may hold.
	LimitBytes int
	// Streams has those that changed. The first statuses of an epoch have all, up to the first without HasMore.
	Streams []StreamStatus `cbor:",omitempty"`
	HasMore bool           `cbor:",omitempty"`
}
