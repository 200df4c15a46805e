package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// Kinds of events, as the API names them.
const (
	kindDelivered       = string(api.StateDelivered)
	kindTruncated       = string(api.StateTruncated)
	kindExpired         = string(api.StateExpired)
	kindCancelled       = string(api.StateCancelled)
	kindFailed          = string(api.StateFailed)
	kindUnconfirmed     = string(api.StateUnconfirmed)
	kindRefused         = "refused"
	kindReplyExpired    = "reply_expired"
	kindDatagramExpired = "datagram_expired"
	kindOutcomeUnknown  = "outcome_unknown"
	// kindDatagramLost names the tally of both kinds that can report a saved datagram.
	kindDatagramLost = kindDatagramExpired + " or " + kindOutcomeUnknown
)

const reasonDiskFull = "disk_full"

var outcomeKinds = []string{kindDelivered, kindTruncated, kindExpired, kindCancelled, kindFailed}

// Ranks of the priorities. A lower rank is sent first.
const (
	rankExpedited = iota
	rankNormal
	rankBulk
	rankCount
)

// notice is an event or a stream state, with the time at which the sender read it.
type notice struct {
	*history.Notice
	time float64
}

// row is one row of traffic and everything observed of it.
type row struct {
	*history.Traffic
	number int

	// The time of the first record of each type, or never.
	startedAt, connectedAt, refusedAt, firstByteAt  float64
	clientFINAt, clientResetAt, timeExceededAt      float64
	synAt, attachedAt, payloadFINAt, payloadResetAt float64

	acknowledged, delivered, received, stored series
	// objects has the size of each object of a file.
	objects series
	// windowChanges has the value 0 for a zero window and 1 for an open one.
	windowChanges series
	acceptTimes   []float64
	gateways      []string
	arrivalCount  int
	events        []notice
	finalStates   []notice

	isRightlyRefused bool
}

func newRow(number int) *row {
	return &row{
		number:    number,
		startedAt: never, connectedAt: never, refusedAt: never, firstByteAt: never,
		clientFINAt: never, clientResetAt: never, timeExceededAt: never,
		synAt: never, attachedAt: never, payloadFINAt: never, payloadResetAt: never,
	}
}

func (r *row) String() string {
	return fmt.Sprintf("row %d (%s of %d bytes, %s, %s, at %.3f s)", r.number, r.Kind, r.Bytes, r.Engineer, r.Spacecraft, r.Start)
}

func (r *row) addRecord(record *history.Record) {
	setFirst := func(field *float64) { *field = min(*field, record.Time) }
	addSample := func(target *series, value int64) { *target = append(*target, sample{record.Time, value}) }
	if record.Gateway != "" {
		r.gateways = append(r.gateways, record.Gateway)
	}
	switch record.Type {
	case history.TypeStart:
		setFirst(&r.startedAt)
	case history.TypeConnected:
		setFirst(&r.connectedAt)
	case history.TypeRefused:
		setFirst(&r.refusedAt)
	case history.TypeFirstByte:
		setFirst(&r.firstByteAt)
	case history.TypeAcknowledged:
		addSample(&r.acknowledged, record.Bytes)
	case history.TypeZeroWindow:
		addSample(&r.windowChanges, 0)
	case history.TypeWindowOpen:
		addSample(&r.windowChanges, 1)
	case history.TypeReceived:
		addSample(&r.received, record.Bytes)
	case history.TypeStored:
		addSample(&r.stored, record.Bytes)
	case history.TypeObject:
		addSample(&r.objects, record.Bytes)
	case history.TypeClientFIN:
		setFirst(&r.clientFINAt)
	case history.TypeClientReset:
		setFirst(&r.clientResetAt)
	case history.TypeICMP:
		if record.Detail == history.ICMPTimeExceeded {
			setFirst(&r.timeExceededAt)
		} else {
			setFirst(&r.refusedAt)
		}
	case history.TypeAttached:
		setFirst(&r.attachedAt)
	case history.TypeSYN:
		setFirst(&r.synAt)
	case history.TypeAccepted:
		r.acceptTimes = append(r.acceptTimes, record.Time)
	case history.TypeDelivered:
		addSample(&r.delivered, record.Bytes)
	case history.TypePayloadFIN:
		setFirst(&r.payloadFINAt)
	case history.TypePayloadReset:
		setFirst(&r.payloadResetAt)
	case history.TypeDatagram:
		r.arrivalCount++
		addSample(&r.delivered, record.Bytes)
	case history.TypeEvent:
		r.events = append(r.events, notice{record.Notice, record.Time})
	case history.TypeStream:
		r.finalStates = append(r.finalStates, notice{record.Notice, record.Time})
	default:
	}
}

func (r *row) sortRecords() {
	r.acknowledged.normalizeCounter()
	r.delivered.normalizeCounter()
	r.received.normalizeCounter()
	r.stored.normalizeCounter()
	r.objects.sortByTime()
	r.windowChanges.sortByTime()
	slices.Sort(r.acceptTimes)
	slices.SortStableFunc(r.events, func(a, b notice) int { return cmp.Compare(a.time, b.time) })
}

func (r *row) getUplinkBytes() int64 { return history.GetUplinkBytes(r.Traffic) }

func (r *row) isDatagram() bool { return r.Kind == history.KindDatagram }

func (r *row) isPull() bool { return r.Kind == history.KindPull }

// getDownlinkCounter returns the bytes of a reply that the client has read, or those of a file that the ground has saved.
func (r *row) getDownlinkCounter() series {
	if r.Kind == history.KindFile {
		return r.stored
	}
	return r.received
}

func (r *row) getPriorityRank() int {
	switch r.Priority {
	case history.PriorityExpedited:
		return rankExpedited
	case history.PriorityBulk:
		return rankBulk
	default:
		return rankNormal
	}
}

// findEventTime returns when the sender first read an event of one of kinds, or never.
func (r *row) findEventTime(kinds ...string) float64 {
	for _, event := range r.events {
		if slices.Contains(kinds, event.Kind) {
			return event.time
		}
	}
	return never
}

// findCutTime returns when the sender learned that the stream would not be delivered whole, or never.
// An unconfirmed event counts only if the stream's outcome confirms the cut.
func (r *row) findCutTime() float64 {
	for _, outcome := range r.listOutcomes() {
		if outcome.Kind != kindDelivered {
			return min(outcome.time, r.findEventTime(kindUnconfirmed))
		}
	}
	return never
}

// findReportTime returns when the sender learned that the stream might not be delivered whole, or never.
func (r *row) findReportTime() float64 { return min(r.findCutTime(), r.findEventTime(kindUnconfirmed)) }

// findArrivalTime returns when the payload had read all that the client sends, or never.
func (r *row) findArrivalTime() float64 {
	if r.getUplinkBytes() == 0 && !r.isDatagram() {
		return r.payloadFINAt
	}
	return r.delivered.findTime(r.getUplinkBytes())
}

// countOutcomeEvents includes those that listOutcomes leaves out.
func (r *row) countOutcomeEvents() (count int) {
	for _, event := range r.events {
		if slices.Contains(outcomeKinds, event.Kind) {
			count++
		}
	}
	return count
}

// listOutcomes returns the row's outcome events. A SYN repeated across a
// failover can leave a second stream without bytes, whose outcome is left out.
func (r *row) listOutcomes() []notice {
	var outcomes []notice
	for _, event := range r.events {
		if slices.Contains(outcomeKinds, event.Kind) {
			outcomes = append(outcomes, event)
		}
	}
	if len(outcomes) < 2 {
		return outcomes
	}
	largest := slices.MaxFunc(outcomes, func(a, b notice) int { return cmp.Compare(a.SavedBytes, b.SavedBytes) })
	return slices.DeleteFunc(outcomes, func(n notice) bool { return n.SavedBytes == 0 && n.StreamID != largest.StreamID })
}

// listZeroWindows returns the times at which the client had bytes to send and a zero window.
func (r *row) listZeroWindows() intervalSet {
	var windows []interval
	for i, change := range r.windowChanges {
		if change.value != 0 {
			continue
		}
		window := interval{change.time, never}
		if i+1 < len(r.windowChanges) {
			window.end = r.windowChanges[i+1].time
		}
		windows = append(windows, window)
	}
	return newIntervalSet(windows...).clipToWindow(r.findSendingInterval())
}

// findSendingInterval returns the time from the handshake until the client had nothing more to send.
func (r *row) findSendingInterval() interval {
	if r.getUplinkBytes() == 0 {
		return interval{}
	}
	return interval{r.connectedAt, min(r.acknowledged.findTime(r.getUplinkBytes()), r.clientResetAt, r.findCutTime())}
}
