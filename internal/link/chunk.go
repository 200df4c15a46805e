package link

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file encodes a segment's plaintext. docs/link-protocol.md has the layout.

// A chunk is a kind, a length and a body. A receiver skips unknown kinds, and the rest of a body that is longer than it expects.
const (
	chunkReceipt = iota + 1
	chunkProbe
	chunkOrder
	chunkCloses
	chunkReport
	chunkDatagram
	chunkData
	// chunkCustomer names the customer of the datagrams that follow it in the segment.
	chunkCustomer
	chunkTally
	_ // Release 0.3 used this number.
	chunkEvent
	chunkEventConfirmation
	// chunkDeadlines describes the stream bytes that precede it in the segment.
	chunkDeadlines
	chunkClaims
	chunkVerdict
	chunkDataSalt
)

const (
	maxOffset       = 1 << 61
	maxMilliseconds = 2 * maxOffset / uint64(time.Millisecond)
	// maxSegmentReports bounds the memory and the commit that one segment causes.
	maxSegmentReports = 4096
)

var errMalformedChunk = errors.New("malformed chunk")

// streamData is bytes of one stream.
type streamData struct {
	number, offset uint64
	data           []byte
	// origin is zero unless the bytes were staged.
	origin origin
	// carrier is zero unless the bytes come from a holder.
	carrier custody.Carrier
	// deadlines ascends in both fields. It can omit what the stream's reports say.
	deadlines []custody.DeadlineMark
}

// probe asks for a receipt.
type probe struct {
	// floor is the lowest segment number whose fate the sender does not know.
	floor uint64
	// isUrgent asks for it at once. time is the ground's cluster time, or 0.
	isUrgent bool
	time     fleet.Time
	// isDiskFull is valid with hasDiskState, which only a spacecraft sets.
	hasDiskState, isDiskFull bool
}

// content is a decoded segment. Its bytes alias the plaintext.
type content struct {
	// receipt lists received segments, highest first.
	receipt []numberRange
	probe   *probe
	// order is higher in a segment whose reports were read from custody later.
	order             uint64
	reports           []custody.Report
	tallies           []custody.Tally
	datagrams         []custody.TakenDatagram
	data              []streamData
	events            []custody.LocalEvent
	eventConfirmation *custody.EventID
	claims            *held.Claims
	verdict           *held.Verdict
	// dataSalt, unless 0, is that of session.DeriveDataKey.
	dataSalt uint64
}

// segmentBuilder encodes one segment.
type segmentBuilder struct {
	plaintext []byte
	// lastOrder is shared by all segments of one sender.
	lastOrder *uint64
	hasOrder  bool
	latest    reportFields
	// closesStart is the index of the body of the last chunk of closes, or 0.
	closesStart int
}

// addChunk adds a chunk whose body is the concatenation of header and parts.
func (b *segmentBuilder) addChunk(kind uint64, header []byte, parts ...[]byte) {
	length := len(header)
	for _, part := range parts {
		length += len(part)
	}
	b.plaintext = append(wire.AppendVarints(b.plaintext, kind, uint64(length)), header...)
	for _, part := range parts {
		b.plaintext = append(b.plaintext, part...)
	}
}

func (b *segmentBuilder) addReceipt(ranges []numberRange) {
	body, position := wire.AppendVarints(nil, uint64(len(ranges)), ranges[0].end), ranges[0].end
	for _, received := range ranges {
		body, position = wire.AppendVarints(body, position-received.end, received.end-received.start), received.start
	}
	b.addChunk(chunkReceipt, body)
}

func (b *segmentBuilder) addProbe(sent probe) {
	body := wire.AppendVarints(nil, sent.floor, wire.PackFlags(&sent.isUrgent, &sent.hasDiskState, &sent.isDiskFull), uint64(sent.time)/uint64(time.Millisecond))
	b.addChunk(chunkProbe, body)
}

func (b *segmentBuilder) addTally(sent custody.Tally) {
	body := wire.AppendVarints(nil, uint64(sent.ContactTag), uint64(sent.Customer), sent.Bytes, wire.PackFlags(&sent.IsAutonomous))
	b.addChunk(chunkTally, wire.AppendVarints(body, uint64(sent.StationTag), min(uint64(sent.ContactStart)/uint64(time.Millisecond), maxMilliseconds)))
}

// addStream adds report, unless that is nil, and the concatenation of parts, which has length bytes.
func (b *segmentBuilder) addStream(number uint64, report *custody.Report, offset uint64, length int, parts [][]byte) {
	if report != nil && report.Saved == offset+uint64(length) {
		b.addReport(*report, parts...)
		return
	}
	if report != nil {
		b.addReport(*report)
	}
	if length > 0 {
		b.addData(number, offset, parts...)
	}
}

func (b *segmentBuilder) addData(number, offset uint64, parts ...[]byte) {
	b.addChunk(chunkData, wire.AppendVarints(make([]byte, 0, 2*binary.MaxVarintLen64), number, offset), parts...)
}

// chunkReader returns zeros after the first error.
type chunkReader struct{ wire.Reader }

func (r *chunkReader) readMilliseconds() time.Duration {
	return time.Duration(r.ReadVarint(maxMilliseconds)) * time.Millisecond
}

func (r *chunkReader) readReceipt() []numberRange {
	ranges := make([]numberRange, r.ReadVarint(maxReceiptRanges))
	position := r.ReadVarint(maxOffset)
	for index := range ranges {
		position -= r.ReadVarint(position)
		ranges[index] = numberRange{position - r.ReadVarint(position), position}
		position = ranges[index].start
	}
	return ranges
}

func (r *chunkReader) readProbe() *probe {
	received := &probe{floor: r.ReadVarint(maxOffset)}
	r.ReadFlags(&received.isUrgent, &received.hasDiskState, &received.isDiskFull)
	received.time = fleet.Time(r.readMilliseconds())
	return received
}

func (r *chunkReader) readTally() custody.Tally {
	received := custody.Tally{ContactTag: uint32(r.ReadVarint(math.MaxUint32)), Customer: fleet.CustomerID(r.ReadVarint(math.MaxUint32)), Bytes: r.ReadVarint(maxOffset)}
	r.ReadFlags(&received.IsAutonomous)
	received.StationTag, received.ContactStart = uint32(r.ReadVarint(math.MaxUint32)), fleet.Time(r.readMilliseconds())
	return received
}

func (r *chunkReader) readData() streamData {
	return streamData{number: r.ReadVarint(math.MaxUint64), offset: r.ReadVarint(maxOffset), data: r.ReadFixedBytes(r.CountUnreadBytes())}
}

func decodeSegment(plaintext []byte) (decoded content, err error) {
	var latest reportFields
	var customer fleet.CustomerID
	for chunks := wire.NewUnversionedReader(plaintext); chunks.CountUnreadBytes() > 0; {
		kind, body := wire.ReadUnsigned[uint64](&chunks), chunks.ReadBytes()
		reader := chunkReader{wire.NewUnversionedReader(body)}
		switch kind {
		case chunkReceipt:
			decoded.receipt = reader.readReceipt()
		case chunkProbe:
			decoded.probe = reader.readProbe()
		case chunkOrder:
			decoded.order = reader.ReadVarint(maxOffset)
		case chunkCloses:
			reader.readCloses(&latest, &decoded)
		case chunkReport:
			reader.readReport(&latest, &decoded)
		case chunkCustomer:
			customer = fleet.CustomerID(reader.ReadVarint(math.MaxUint32))
		case chunkDatagram:
			decoded.datagrams = append(decoded.datagrams, custody.TakenDatagram{Customer: customer, Packet: body})
		case chunkData:
			decoded.data = append(decoded.data, reader.readData())
		case chunkDeadlines:
			if reader.RejectIf(len(decoded.data) == 0); !reader.HasFailed() {
				last := &decoded.data[len(decoded.data)-1]
				last.deadlines = reader.readDeadlines(last.offset)
			}
		case chunkClaims:
			decoded.claims = held.ReadClaims(&reader.Reader)
		case chunkVerdict:
			decoded.verdict = held.ReadVerdict(&reader.Reader)
		case chunkDataSalt:
			decoded.dataSalt = reader.ReadVarint(math.MaxUint64)
		case chunkEvent:
			decoded.events = append(decoded.events, reader.readEvent())
			reader.RejectIf(len(decoded.events) > custody.MaxEventBatchLength)
		case chunkEventConfirmation:
			decoded.eventConfirmation = new(reader.readEventID())
		case chunkTally:
			decoded.tallies = append(decoded.tallies, reader.readTally())
			reader.RejectIf(len(decoded.tallies) > maxTallyCount)
		}
		if chunks.HasFailed() || reader.HasFailed() {
			return content{}, errMalformedChunk
		}
	}
	return decoded, nil
}
