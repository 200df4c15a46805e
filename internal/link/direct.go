package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A direct segment has only bytes of one stream, and its hop message names that stream, so a station can send it to
// the gateway of the stream's client. It gets a receipt only once the leader has its bytes, or has committed their ACK.
// Each stream's direct segments keep their order, and are therefore a lane of their own in flight.go.
// See journal/direct-downlink.md.

// MinDirectBytes is the backlog on board from which a stream is sent in direct segments.
const MinDirectBytes = 256 << 10

// DirectSegment is a decoded direct segment. Data aliases Plaintext.
type DirectSegment struct {
	session.OpenedFrame
	Stream, Offset uint64
	Data           []byte
	// HasProbe says that the leader needs this segment and the stream's earlier ones now.
	HasProbe bool
}

// OpenDirectSegment decrypts sealed in place.
func OpenDirectSegment(opener session.Opener, sealed []byte) (DirectSegment, error) {
	plaintext, number, err := opener.Open(sealed)
	if err != nil {
		return DirectSegment{}, err
	}
	decoded, err := decodeSegment(plaintext)
	// A station can misdirect any segment, and a receipt for it would lose its other content.
	if err != nil || len(decoded.data) != 1 || len(decoded.receipt)+len(decoded.reports)+len(decoded.datagrams) > 0 {
		return DirectSegment{}, errMalformedChunk
	}
	data := decoded.data[0]
	return DirectSegment{session.OpenedFrame{Number: number, Plaintext: plaintext}, data.number, data.offset, data.data, decoded.probe != nil}, nil
}

// shareDownlink gives custody the key of a new session.
func (g *Ground) shareDownlink() {
	g.config.Store.ShareDownlink(g.channel.session.GetOpeningKey(g.config.Fence), func(now time.Duration, segment session.OpenedFrame) {
		err := g.channel.session.AcceptNumber(segment.Number)
		if g.config.Counters.countError(err); err == nil {
			g.receivePlaintext(now, segment.Number, segment.Plaintext)
			g.channel.scheduleReceipt()
			g.config.OnWork()
		}
	})
}

// isDirect reports whether the stream's next segment is a direct one. Openings and lost ranges go to the leader.
func (c *cursor) isDirect() bool {
	return c.view.Report.Spec == nil && len(c.lost) == 0 && c.next < c.getSendEnd() &&
		(c.next < c.directEnd || c.countRemainingBytes() >= MinDirectBytes)
}

// fillDirectSegment adds the next bytes of a cursor for which isDirect is true. The range is empty while they are loaded from disk.
func (o *outbox) fillDirectSegment(builder *segmentBuilder, c *cursor) (added byteRange, needsReport bool) {
	defer o.rankCursor(c)
	if c.countRemainingBytes() >= MinDirectBytes || c.view.Report.End != custody.EndNone {
		c.directEnd = c.view.SendEnd
	}
	parts, length := o.readBytes(c, c.next, int(min(min(c.getSendEnd(), c.directEnd)-c.next, uint64(o.segmentBytes))))
	if added = (byteRange{c.number, c.next, c.next + uint64(length)}); length == 0 {
		return added, false
	}
	builder.addData(c.number, c.next, parts...)
	builder.addDeadlines(added, o.store.ListDeadlines(c.number, added.start, added.end))
	o.ready.Charge(c.item.GetRank(), len(builder.plaintext))
	c.next, c.departed, c.hasDeparted = added.end, added.end, true
	if needsReport = added.end > c.reportedSaved; needsReport {
		c.reportedSaved, c.reportedEnd = c.view.Report.Saved, c.view.Report.End
	}
	return added, needsReport
}

func (s *Space) sendDirectBytes(now time.Duration, next *cursor) {
	c := s.channel
	builder := c.startSegment()
	added, needsReport := c.outbox.fillDirectSegment(builder, next)
	if added.start == added.end {
		return
	}
	if needsReport {
		c.reporter.markDue(c.reporter.streams[added.number])
	}
	if added.end == next.directEnd && next.view.Report.End == custody.EndNone {
		builder.addProbe(probe{}) // The next bytes may go to the leader, which can use them only with these.
	}
	s.sendDirectSegment(now, builder, &sentSegment{directStream: added.number, ranges: []byteRange{added}})
}

// sendDirectProbes gives each probe an empty data chunk, which names its stream to the gateway that opens it.
func (s *Space) sendDirectProbes(now time.Duration) {
	c := s.channel
	for _, lane := range c.flight.lanes {
		if now >= c.getDirectProbeDeadline(lane) {
			builder := c.startSegment()
			builder.addProbe(probe{floor: c.flight.getFloor(c.nextNumber)})
			builder.addData(lane.directStream, 0)
			s.sendDirectSegment(now, builder, &sentSegment{directStream: lane.directStream})
		}
	}
}

func (c *channel) getDirectProbeDeadline(lane *laneFlight) time.Duration {
	if lane.directStream == 0 || lane.contentCount == 0 || lane.path != c.getFlightPath() {
		return airtime.Never
	}
	return lane.segments[len(lane.segments)-1].sentAt + probeIntervalCount*computeReceiptInterval(c.path.rates.Send)
}

func (s *Space) sendDirectSegment(now time.Duration, builder *segmentBuilder, record *sentSegment) {
	label := wire.AppendVarints(nil, relay.KindDirect, record.directStream)
	s.output.Send(hop.LaneBulk, label, s.channel.sealSegment(now, hop.LaneBulk, builder, record))
}
