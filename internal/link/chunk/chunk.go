// Package chunk encodes the plaintext of the link's segments. docs/internals/link-protocol.md has the layout.
package chunk

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bytepool"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A chunk is a kind, a length and a body. A receiver skips unknown kinds, and the rest of a body that is longer than it expects.
const (
	kindReceipt = iota + 1
	kindProbe
	kindOrder
	KindCloses
	KindReport
	KindDatagram
	KindData
	// kindCustomer names the customer of the datagrams that follow it in the segment.
	kindCustomer
	kindTally
	_ // Release 0.3 used this number.
	kindEvent
	kindEventConfirmation
	// kindDeadlines describes the stream bytes that precede it in the segment.
	kindDeadlines
	kindClaims
	kindVerdict
	kindDataSalt
	// kindDatagramDeadline gives the deadline of the datagrams that follow it in the segment.
	kindDatagramDeadline
)

const (
	MaxOffset       = 1 << 61
	maxMilliseconds = 2 * MaxOffset / uint64(time.Millisecond)
	// MaxSegmentReports bounds the memory and the commit that one segment causes.
	MaxSegmentReports = 4096
)

// ErrMalformed says that an authentic plaintext is invalid.
var ErrMalformed = errors.New("malformed chunk")

// StreamData is bytes of one stream.
type StreamData struct {
	Number, Offset uint64
	Data           []byte
	// Memory, unless nil, contains Data. Whoever keeps Data must become its user.
	Memory *bytepool.Shared
	// Origin is zero unless the bytes were staged.
	Origin Origin
	// Carrier is zero unless the bytes come from a holder.
	Carrier passlog.Carrier
	// Deadlines ascends in both fields. It can omit what the stream's reports say.
	Deadlines []custody.DeadlineMark
}

// Probe asks for a receipt.
type Probe struct {
	// Floor is the lowest segment number whose fate the sender does not know.
	Floor uint64
	// IsUrgent asks for it at once. Time is the ground's cluster time, or 0.
	IsUrgent bool
	Time     fleet.Time
	// IsDiskFull is valid with HasDiskState, which only a spacecraft sets.
	HasDiskState, IsDiskFull bool
}

// Content is a decoded segment. Its bytes alias the plaintext.
type Content struct {
	// Receipt lists received segments, highest first.
	Receipt []NumberRange
	Probe   *Probe
	// Order is higher in a segment whose reports were read from custody later.
	Order             uint64
	Reports           []custody.Report
	Tallies           []passlog.Tally
	Datagrams         []custody.TakenDatagram
	Data              []StreamData
	Events            []custody.LocalEvent
	EventConfirmation *custody.EventID
	Claims            *held.Claims
	Verdict           *held.Verdict
	// DataSalt, unless 0, is that of session.DeriveDataKey.
	DataSalt uint64
}

// Builder encodes one segment.
type Builder struct {
	Plaintext []byte
	// LastOrder is shared by all segments of one sender.
	LastOrder       *uint64
	HasOrder        bool
	latest          reportFields
	customer        fleet.CustomerID
	deadlineSeconds uint64
	// closesStart is the index of the body of the last chunk of closes, or 0.
	closesStart int
}

// AddChunk adds a chunk whose body is the concatenation of header and parts.
func (b *Builder) AddChunk(kind uint64, header []byte, parts ...[]byte) {
	length := len(header)
	for _, part := range parts {
		length += len(part)
	}
	b.Plaintext = append(wire.AppendVarints(b.Plaintext, kind, uint64(length)), header...)
	for _, part := range parts {
		b.Plaintext = append(b.Plaintext, part...)
	}
}

// AddReceipt requires at least one range.
func (b *Builder) AddReceipt(ranges []NumberRange) {
	body, position := wire.AppendVarints(nil, uint64(len(ranges)), ranges[0].End), ranges[0].End
	for _, received := range ranges {
		body, position = wire.AppendVarints(body, position-received.End, received.End-received.Start), received.Start
	}
	b.AddChunk(kindReceipt, body)
}

// AddProbe asks for a receipt.
func (b *Builder) AddProbe(sent Probe) {
	body := wire.AppendVarints(nil, sent.Floor, wire.PackFlags(&sent.IsUrgent, &sent.HasDiskState, &sent.IsDiskFull), uint64(sent.Time)/uint64(time.Millisecond))
	b.AddChunk(kindProbe, body)
}

// AddTally adds the count of one contact and customer.
func (b *Builder) AddTally(sent passlog.Tally) {
	body := wire.AppendVarints(nil, uint64(sent.ContactTag), uint64(sent.Customer), sent.Bytes, wire.PackFlags(&sent.IsAutonomous))
	b.AddChunk(kindTally, wire.AppendVarints(body, uint64(sent.StationTag), min(uint64(sent.ContactStart)/uint64(time.Millisecond), maxMilliseconds)))
}

// AddClaims adds a part of the spacecraft's table.
func (b *Builder) AddClaims(claims *held.Claims) { b.AddChunk(kindClaims, claims.Encode()) }

// AddVerdict adds at most maxCount of the lost ranges.
func (b *Builder) AddVerdict(verdict *held.Verdict, maxCount int) {
	b.AddChunk(kindVerdict, verdict.Encode(maxCount))
}

// AddDataSalt adds the salt of session.DeriveDataKey.
func (b *Builder) AddDataSalt(salt uint64) {
	b.AddChunk(kindDataSalt, wire.AppendVarints(nil, salt))
}

// AddDatagram adds an IP packet, after its customer and its deadline if those differ from the last one's.
// The deadline is rounded up to a second. That of a sender without a clock is omitted.
func (b *Builder) AddDatagram(customer fleet.CustomerID, deadline fleet.Time, packet []byte) {
	var deadlineSeconds uint64
	if !custody.IsRelativeDeadline(deadline) {
		deadlineSeconds = (uint64(deadline)-1)/uint64(time.Second) + 1
	}
	if deadlineSeconds != b.deadlineSeconds {
		b.deadlineSeconds = deadlineSeconds
		b.AddChunk(kindDatagramDeadline, wire.AppendVarints(nil, deadlineSeconds))
	}
	if customer != b.customer {
		b.customer = customer
		b.AddChunk(kindCustomer, wire.AppendVarints(nil, uint64(customer)))
	}
	b.AddChunk(KindDatagram, packet)
}

// AddStream adds report, unless that is nil, and the concatenation of parts, which has length bytes.
func (b *Builder) AddStream(number uint64, report *custody.Report, offset uint64, length int, parts [][]byte) {
	if report != nil && report.Saved == offset+uint64(length) {
		b.AddReport(*report, parts...)
		return
	}
	if report != nil {
		b.AddReport(*report)
	}
	if length > 0 {
		b.AddData(number, offset, parts...)
	}
}

func (b *Builder) AddData(number, offset uint64, parts ...[]byte) {
	b.AddChunk(KindData, wire.AppendVarints(make([]byte, 0, 2*binary.MaxVarintLen64), number, offset), parts...)
}

// chunkReader returns zeros after the first error.
type chunkReader struct{ wire.Reader }

func (r *chunkReader) readMilliseconds() time.Duration {
	return time.Duration(r.ReadVarint(maxMilliseconds)) * time.Millisecond
}

func (r *chunkReader) readReceipt() []NumberRange {
	ranges := make([]NumberRange, r.ReadVarint(MaxReceiptRanges))
	position := r.ReadVarint(MaxOffset)
	for index := range ranges {
		position -= r.ReadVarint(position)
		ranges[index] = NumberRange{position - r.ReadVarint(position), position}
		position = ranges[index].Start
	}
	return ranges
}

func (r *chunkReader) readProbe() *Probe {
	received := &Probe{Floor: r.ReadVarint(MaxOffset)}
	r.ReadFlags(&received.IsUrgent, &received.HasDiskState, &received.IsDiskFull)
	received.Time = fleet.Time(r.readMilliseconds())
	return received
}

func (r *chunkReader) readTally() passlog.Tally {
	received := passlog.Tally{ContactTag: uint32(r.ReadVarint(math.MaxUint32)), Customer: fleet.CustomerID(r.ReadVarint(math.MaxUint32)), Bytes: r.ReadVarint(MaxOffset)}
	r.ReadFlags(&received.IsAutonomous)
	received.StationTag, received.ContactStart = uint32(r.ReadVarint(math.MaxUint32)), fleet.Time(r.readMilliseconds())
	return received
}

func (r *chunkReader) readData() StreamData {
	return StreamData{Number: r.ReadVarint(math.MaxUint64), Offset: r.ReadVarint(MaxOffset), Data: r.ReadFixedBytes(r.CountUnreadBytes())}
}

// DecodeSegment parses a plaintext.
func DecodeSegment(plaintext []byte) (decoded Content, err error) {
	var latest reportFields
	var customer fleet.CustomerID
	var deadline fleet.Time
	for chunks := wire.NewUnversionedReader(plaintext); chunks.CountUnreadBytes() > 0; {
		kind, body := wire.ReadUnsigned[uint64](&chunks), chunks.ReadBytes()
		reader := chunkReader{wire.NewUnversionedReader(body)}
		switch kind {
		case kindReceipt:
			decoded.Receipt = reader.readReceipt()
		case kindProbe:
			decoded.Probe = reader.readProbe()
		case kindOrder:
			decoded.Order = reader.ReadVarint(MaxOffset)
		case KindCloses:
			reader.readCloses(&latest, &decoded)
		case KindReport:
			reader.readReport(&latest, &decoded)
		case kindCustomer:
			customer = fleet.CustomerID(reader.ReadVarint(math.MaxUint32))
		case kindDatagramDeadline:
			deadline = fleet.Time(reader.ReadVarint(maxMilliseconds/1000) * uint64(time.Second))
		case KindDatagram:
			decoded.Datagrams = append(decoded.Datagrams, custody.TakenDatagram{Datagram: custody.Datagram{Deadline: deadline}, Customer: customer, Packet: body})
		case KindData:
			decoded.Data = append(decoded.Data, reader.readData())
		case kindDeadlines:
			if reader.RejectIf(len(decoded.Data) == 0); !reader.HasFailed() {
				last := &decoded.Data[len(decoded.Data)-1]
				last.Deadlines = reader.readDeadlines(last.Offset)
			}
		case kindClaims:
			decoded.Claims = held.ReadClaims(&reader.Reader)
		case kindVerdict:
			decoded.Verdict = held.ReadVerdict(&reader.Reader)
		case kindDataSalt:
			decoded.DataSalt = reader.ReadVarint(math.MaxUint64)
		case kindEvent:
			decoded.Events = append(decoded.Events, reader.readEvent())
			reader.RejectIf(len(decoded.Events) > custody.MaxEventBatchLength)
		case kindEventConfirmation:
			decoded.EventConfirmation = new(reader.readEventID())
		case kindTally:
			decoded.Tallies = append(decoded.Tallies, reader.readTally())
			reader.RejectIf(len(decoded.Tallies) > MaxTallyCount)
		}
		if chunks.HasFailed() || reader.HasFailed() {
			return Content{}, ErrMalformed
		}
	}
	return decoded, nil
}

// MaxTallyCount limits the tallies on board and in a segment. The bytes of a dropped one count toward the ground's preferred route.
const MaxTallyCount = 64

// Origin is how a staged segment arrived.
type Origin struct {
	Permit       *session.Permit
	IsAutonomous bool
}
