package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/reporter"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

const (
	timeSyncInterval = 10 * time.Second
	// Receipts and progress are sent this often, or this many bytes of airtime apart, which keeps them near 1 % of the link.
	receiptInterval      = 250 * time.Millisecond
	receiptSpacingBytes  = 6000
	progressSpacingBytes = 1000
	// On the uplink they are up to this many bytes and this long apart, while less than maxUnreportedBytes of downlink arrives meanwhile.
	uplinkReceiptSpacingBytes = 24_000
	maxUplinkReceiptInterval  = 20 * time.Second
	maxUnreportedBytes        = 8 << 20
	// A receipt with more ranges does not go with other content before it is due.
	maxEarlyReceiptRanges = 16
	// A lane whose last segments are unsettled gets a probe after this many receipt intervals.
	probeIntervalCount = 2
	// Reports take at most half of the link, in segments of up to this much airtime.
	reportSegmentTime = 20 * time.Millisecond
	// On the uplink, reports that follow others within this much airtime share a segment.
	reportSpacingBytes = 3000
	// A verdict takes up to this much airtime.
	verdictTime = 100 * time.Millisecond
	// maxSegmentBytes leaves room for a segment's last report and headers in a hop message.
	maxSegmentBytes = hop.MaxMessageBytes / 2
)

// path is the way that a session's segments currently take. The zero value is a gap.
type path struct {
	// id rises with each change of station or hop.
	id    uint64
	rates airtime.Rates
	// isReliable says that both the hop and the backhaul are known to work, and neither LOS nor a planned fall of the rate is near.
	isReliable bool
}

// channel is one session. It carries reports, datagrams, the time, and the downlink's commands.
type channel struct {
	config    *Config
	session   *session.Session
	fence     fleet.Fence
	lastOrder *uint64
	// readTime, dataSalt and verdict are set on the ground. setTime, outbox and tallies are set on board.
	readTime func() fleet.Time
	// dataSalt goes with the time until a receipt has followed it.
	dataSalt uint64
	verdict  *held.Verdict
	setTime  func(now time.Duration, received fleet.Time, maxAge time.Duration)
	outbox   *outbox
	tallies  *inbound.TallySet

	path path
	// isConfirmed says that a segment has arrived over the current path.
	isConfirmed bool
	reporter    *reporter.Reporter
	datagrams   datagramQueue
	events      eventExchange
	disk        diskReport
	flight      flight
	nextNumber  uint64
	received    chunk.RangeSet
	// receiptAt is Never while no receipt is owed.
	receiptAt, lastReceiptAt, nextReceiptAt, nextProgressAt, nextReportsAt, nextSyncAt time.Duration
	ages                                                                               segmentAges
	plaintext                                                                          []byte
}

// segmentAges holds times on board before which the ground cannot have built a segment.
type segmentAges struct {
	// sessionAt applies to every segment, and receiptedAt to those from firstNumber on.
	sessionAt, receiptedAt time.Duration
	firstNumber            uint64
}

func newChannel(config *Config, established *session.Session, fence fleet.Fence, lastOrder *uint64) *channel {
	if established != nil {
		config.Counters.Sessions++
	}
	eventStore, _ := config.Store.(EventStore)
	diskStore, _ := config.Store.(DiskStore)
	return &channel{
		config: config, session: established, fence: fence, lastOrder: lastOrder, receiptAt: airtime.Never,
		reporter: reporter.New(), datagrams: datagramQueue{config: config, isStale: true},
		events: eventExchange{store: eventStore}, disk: diskReport{store: diskStore},
	}
}

func (c *channel) setPath(next path) {
	if next.id != c.path.id {
		c.isConfirmed, c.nextSyncAt = false, 0
		c.flight.abandonSegments(func(lane *laneFlight, _ *sentSegment) bool {
			return lane.lane == hop.LaneControl && lane.path != oneWayPath
		}, c.resendSegment)
	}
	if next.rates.Send > c.path.rates.Send { // A deadline that was set on a slow carrier can be minutes away.
		c.nextSyncAt, c.nextProgressAt, c.nextReportsAt = 0, 0, 0
	}
	c.path = next
	c.datagrams.setOpen(next.rates.IsTwoWay())
}

// oneWayPath is the id under which the segments of all one-way paths are in flight.
const oneWayPath = 1

func (c *channel) getFlightPath() uint64 {
	if c.path.rates.IsTwoWay() {
		return oneWayPath + c.path.id
	}
	return oneWayPath
}

func (c *channel) resendSegment(lost *sentSegment) {
	if lost.hasTime {
		c.nextSyncAt = 0 // A new boot may still lack the time.
	}
	for _, report := range lost.reports {
		c.reporter.MarkLost(report)
	}
	for _, lostRange := range lost.ranges {
		c.outbox.markLost(lostRange)
	}
}

func (c *channel) startSegment() *chunk.Builder {
	return &chunk.Builder{Plaintext: c.plaintext[:0], LastOrder: c.lastOrder}
}

// sealSegment tracks the segment unless record is nil.
func (c *channel) sealSegment(now time.Duration, lane hop.Lane, builder *chunk.Builder, record *sentSegment) []byte {
	if c.tallies != nil && builder.HasOrder {
		c.tallies.FillSegment(builder, c.nextNumber)
	}
	segment, number := c.session.Seal(make([]byte, 0, len(builder.Plaintext)+session.MaxOverheadBytes), builder.Plaintext)
	c.config.Counters.SentSegments++
	if c.plaintext, c.nextNumber = builder.Plaintext, number+1; record != nil {
		record.number, record.sentAt = number, now
		c.flight.addSegment(c.getFlightPath(), lane, *record)
	}
	return segment
}

func computeReceiptInterval(rate airtime.Rate) time.Duration {
	return max(receiptInterval, rate.ComputeTime(receiptSpacingBytes))
}

// computeProgressInterval returns how often receipts and progress are sent.
func (c *channel) computeProgressInterval() time.Duration {
	rates := c.path.rates
	if c.outbox != nil {
		return computeReceiptInterval(rates.Send)
	}
	return max(computeReceiptInterval(rates.Send), min(rates.Send.ComputeTime(uplinkReceiptSpacingBytes), maxUplinkReceiptInterval, rates.Receive.ComputeTime(maxUnreportedBytes)))
}

// getProbeDeadline returns when a lane needs a segment whose arrival reveals the loss of the earlier ones.
func (c *channel) getProbeDeadline(lane hop.Lane) time.Duration {
	isNeeded, lastSentAt := lane == hop.LaneControl && !c.isConfirmed, time.Duration(0)
	for _, sent := range c.flight.lanes {
		if isCurrent := sent.path == c.getFlightPath(); isCurrent && sent.lane == lane || !isCurrent && lane == hop.LaneControl {
			isNeeded, lastSentAt = isNeeded || sent.contentCount > 0, max(lastSentAt, sent.segments[len(sent.segments)-1].sentAt)
		}
	}
	if !isNeeded || !c.path.rates.IsTwoWay() {
		return airtime.Never
	}
	return lastSentAt + max(probeIntervalCount*computeReceiptInterval(c.path.rates.Send), c.path.rates.ComputeFrameQueueing())
}

func (c *channel) getControlDeadline() time.Duration {
	deadline := min(c.receiptAt, c.nextSyncAt, c.getProbeDeadline(hop.LaneControl), c.events.getDeadline(c.path))
	if c.reporter.HasDueReports() {
		deadline = min(deadline, c.nextReportsAt)
	}
	if c.reporter.HasProgress() {
		deadline = min(deadline, c.nextProgressAt)
	}
	return deadline
}

// getDeadline returns when sealControl or sealProbe will have a segment although nothing else has happened.
func (c *channel) getDeadline() time.Duration {
	if c.path.rates.Send == 0 {
		return airtime.Never
	}
	return min(c.getControlDeadline(), c.getProbeDeadline(hop.LaneCommand), c.getProbeDeadline(hop.LaneBulk))
}

// sealControl returns the segment of reports, receipt and time that is due, or nil.
func (c *channel) sealControl(now time.Duration) []byte {
	rate := c.path.rates.Send
	if rate == 0 || now < c.getControlDeadline() {
		return nil
	}
	builder, record := c.startSegment(), &sentSegment{}
	needsProbe := now >= min(c.nextSyncAt, c.getProbeDeadline(hop.LaneControl))
	if needsProbe || c.outbox != nil && c.reporter.HasDueReports() {
		builder.AddProbe(c.buildProbe(now, record))
	}
	if record.hasTime && c.dataSalt != 0 {
		builder.AddDataSalt(c.dataSalt)
	}
	if now >= c.nextProgressAt {
		c.nextProgressAt = now + max(c.computeProgressInterval(), rate.ComputeTime(progressSpacingBytes*min(c.reporter.MarkProgressDue(), 128)))
	}
	if now >= c.nextReportsAt {
		record.reports = c.reporter.FillSegment(builder, min(max(rate.CountBytes(reportSegmentTime), fleet.MaxFrameBytes/2), maxSegmentBytes))
		spacingBytes := 2 * (len(builder.Plaintext) + session.MaxOverheadBytes)
		if c.outbox == nil && len(record.reports) > 0 && !c.reporter.HasDueReports() {
			spacingBytes = max(spacingBytes, min(reportSpacingBytes, rate.CountBytes(receiptInterval)))
		}
		c.nextReportsAt = now + rate.ComputeTime(spacingBytes)
	}
	c.events.fillSegment(now, c.path, builder)
	if now >= c.receiptAt || len(c.received) <= maxEarlyReceiptRanges {
		if c.receiptAt != airtime.Never && len(c.received) > 0 {
			builder.AddReceipt(c.received)
		}
		if c.verdict != nil {
			builder.AddVerdict(c.verdict, max(rate.CountBytes(verdictTime), fleet.MaxFrameBytes/2)/held.MaxClaimBytes)
			c.verdict = nil
		}
		c.receiptAt, c.lastReceiptAt, c.nextReceiptAt = airtime.Never, now, now+c.computeProgressInterval()
	}
	if len(builder.Plaintext) == 0 {
		return nil
	}
	if !needsProbe && !record.hasContent() {
		record = nil
	}
	return c.sealSegment(now, hop.LaneControl, builder, record)
}

// buildProbe gives the ground's time when that is due. A segment that a station held back can only give a time that is too early.
func (c *channel) buildProbe(now time.Duration, record *sentSegment) chunk.Probe {
	next := chunk.Probe{Floor: c.flight.getFloor(c.nextNumber), IsUrgent: !c.isConfirmed}
	if c.outbox != nil {
		c.disk.fillProbe(&next)
	}
	if now >= c.nextSyncAt {
		if c.nextSyncAt = now + max(timeSyncInterval, c.computeProgressInterval()); c.readTime != nil {
			next.Time, record.hasTime = c.readTime(), true
		}
	}
	return next
}

// sealProbe returns the probe that a data lane needs, or nil.
func (c *channel) sealProbe(now time.Duration, lane hop.Lane) []byte {
	if now < c.getProbeDeadline(lane) {
		return nil
	}
	builder := c.startSegment()
	builder.AddProbe(chunk.Probe{Floor: c.flight.getFloor(c.nextNumber)})
	return c.sealSegment(now, lane, builder, &sentSegment{})
}

// receiveSegment processes an opened segment.
func (c *channel) receiveSegment(now time.Duration, number uint64, received *chunk.Content, receiver *inbound.Inbox) {
	c.config.Counters.ReceivedSegments++
	if len(received.Receipt) > 0 {
		c.receiveReceipt(number, received.Receipt)
	}
	for _, datagram := range received.Datagrams {
		c.config.Store.DeliverDatagram(datagram.Customer, datagram.Deadline, slices.Clone(datagram.Packet))
	}
	c.events.receiveContent(received, c.config.OnWork)
	c.reporter.ReceiveReports(received.Reports)
	if receiver.ReceiveContent(c.fence, received) {
		c.received = c.received.AddNumber(number)
	} else {
		c.config.Counters.DeferredSegments++
	}
	if received.Probe != nil || len(received.Reports)+len(received.Data) > 0 {
		c.scheduleReceipt()
		// A stream still waits for lost bytes, and only a receipt has them sent again.
		if !receiver.Reordered.IsEmpty() && now >= c.lastReceiptAt+computeReceiptInterval(c.path.rates.Send) {
			c.receiptAt = now
		}
	}
	if received.Probe != nil {
		c.receiveProbe(now, number, received.Probe)
	}
}

// setVerdict has a verdict sent at once if it names a loss, and otherwise with the next receipt.
func (c *channel) setVerdict(verdict *held.Verdict) {
	if c.verdict = verdict; len(verdict.Lost) > 0 {
		c.receiptAt = 0
	}
	c.scheduleReceipt()
}

func (c *channel) scheduleReceipt() { c.receiptAt = min(c.receiptAt, c.nextReceiptAt) }

func (c *channel) receiveReceipt(number uint64, receipt chunk.RangeSet) {
	if c.session.MarkAcknowledged(receipt[0].End); c.tallies != nil {
		c.tallies.ApplyReceipt(receipt)
	}
	latest, latestPath := c.flight.settleSegments(receipt, func(lost *sentSegment) {
		c.config.Counters.LostSegments++
		c.resendSegment(lost)
		c.reportDatagrams(lost, false)
	})
	if latest.hasTime {
		c.dataSalt = 0
	}
	if c.isConfirmed = c.isConfirmed || latestPath == c.getFlightPath(); latest.sentAt > c.ages.receiptedAt {
		c.ages.receiptedAt, c.ages.firstNumber = latest.sentAt, number
	}
}

func (c *channel) receiveProbe(now time.Duration, number uint64, received *chunk.Probe) {
	c.received = slices.DeleteFunc(c.received, func(settled chunk.NumberRange) bool { return settled.End <= received.Floor })
	c.disk.receiveProbe(number, received)
	if received.IsUrgent {
		c.receiptAt = 0
		if c.readTime != nil {
			c.nextSyncAt = 0 // With the receipt, the age of this time is at most one round trip.
		}
	}
	if received.Time == 0 || c.setTime == nil {
		return
	}
	builtAfter := c.ages.sessionAt
	if number >= c.ages.firstNumber {
		builtAfter = c.ages.receiptedAt
	}
	c.setTime(now, received.Time, now-builtAfter)
}
