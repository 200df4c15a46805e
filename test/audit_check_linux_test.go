package test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

func (f *auditFixture) checkRecord() {
	events := f.listAllEvents()
	f.record.mutex.Lock()
	defer f.record.mutex.Unlock()
	f.record.attachEvents(events)
	f.record.markUnknownAges()
	f.record.markLateTrickles()
	f.record.markStateLosses()
	f.record.markEmptyConnections()
	encoded, err := json.Marshal(&f.record)
	requireSuccess(f.t, err)
	writeFile(f.t, f.directory, "record.json", encoded)

	// Events have cluster time, which does not follow a step of the wall clock.
	now, startTime := time.Now(), f.record.Flows[0].StartTime
	if step := now.Round(0).Sub(startTime.Round(0)) - now.Sub(startTime); step.Abs() > time.Second/2 {
		f.t.Logf("the machine's wall clock stepped by %s, so a violation that depends on the time of an event may be false", step)
	}

	flowsByViolation, countByResult := map[string][]*auditFlow{}, map[string]int{}
	for _, flow := range f.record.Flows {
		countByResult[flow.describeResult()]++
		for _, violation := range flow.listViolations() {
			flowsByViolation[violation] = append(flowsByViolation[violation], flow)
		}
	}
	flowsByViolation["order: accepted after a stream that was opened later"] = listOvertakenFlows(f.record.Flows)
	f.t.Logf("%d flows, %d events, faults: %q", len(f.record.Flows), len(events), f.record.Faults)
	for _, path := range f.record.Paths {
		if path.Loss == 1 {
			f.t.Logf("%.1f-%.1f s: no path between %s and %s", path.Start, path.End, path.A, path.B)
		}
	}
	for _, result := range slices.Sorted(maps.Keys(countByResult)) {
		f.t.Logf("%6d %s", countByResult[result], result)
	}
	for violation, flows := range flowsByViolation {
		if len(flows) > 0 {
			example, _ := json.Marshal(flows[0])
			f.t.Errorf("%s: %d flows, such as %s", violation, len(flows), example)
		}
	}
	for _, result := range []string{"api uplink delivered", "tcp uplink delivered", "tcp downlink delivered", "datagram uplink received", "datagram downlink received"} {
		if countByResult[result] == 0 {
			f.t.Errorf("no flow has the result %q", result)
		}
	}
	f.t.Logf("%d MB took the direct downlink", f.record.directBytes.Load()/1e6)
	if *auditDuration >= time.Minute && f.record.directBytes.Load() == 0 {
		f.t.Error("no byte took the direct downlink")
	}
	if len(f.record.UnknownHeaders) > 0 {
		f.t.Errorf("P1: receivers got the headers %x, which no sender wrote", f.record.UnknownHeaders)
	}
	f.checkRadioRecords()
}

func (f *auditFixture) listAllEvents() (events []api.Event) {
	for ctx, filter := createContext(f.t), (client.EventFilter{IncludesAll: true}); ; {
		page, err := f.operator.ListEvents(ctx, filter)
		requireSuccess(f.t, err)
		if len(page.Events) == 0 && !page.IsPartial {
			return events
		}
		events, filter.Cursor = append(events, page.Events...), page.Cursor
	}
}

// attachEvents identifies an API stream by its ID, and a connection by its addresses.
func (r *auditRecord) attachEvents(events []api.Event) {
	flowByID, flowByAddresses := map[string]*auditFlow{}, map[[2]netip.AddrPort]*auditFlow{}
	for _, flow := range r.Flows {
		if flow.StreamID != "" {
			flowByID[flow.StreamID] = flow
		} else if flow.Kind == auditKindTCP {
			flowByAddresses[flow.getAddresses()] = flow
		}
	}
	for _, event := range events {
		device, payload := event.DeviceAddress, netip.AddrPortFrom(event.PayloadAddress, event.Port)
		flow := cmp.Or(flowByID[event.StreamID], flowByAddresses[[2]netip.AddrPort{device, payload}], flowByAddresses[[2]netip.AddrPort{payload, device}])
		if flow != nil && !event.IsDatagram {
			flow.Events = append(flow.Events, event)
		} else {
			r.OtherEvents = append(r.OtherEvents, event)
		}
	}
}

// getAddresses returns the sender and the receiver of a TCP flow.
func (f *auditFlow) getAddresses() [2]netip.AddrPort {
	return [2]netip.AddrPort{netip.AddrPortFrom(f.Source.Address, f.SourcePort), netip.AddrPortFrom(f.Destination.Address, f.Port)}
}

// markEmptyConnections covers only TCP flows, because no interface shows the source port of an API stream.
func (r *auditRecord) markEmptyConnections() {
	for _, flow := range r.Flows {
		flow.HasEmptyConnection = flow.Kind == auditKindTCP && slices.Contains(r.EmptyConnections, flow.getAddresses())
	}
}

// markStateLosses finds the flows that had not ended before a loss of state, and began before the ground had met the boot that followed it.
// The delivery of a stream that started after the loss proves that meeting.
func (r *auditRecord) markStateLosses() {
	const clockTolerance = time.Second
	for _, loss := range r.StateLosses {
		var metTime time.Time
		flows := slices.DeleteFunc(slices.Clone(r.Flows), func(flow *auditFlow) bool { return flow.getSpacecraft() != loss.Spacecraft })
		for _, flow := range flows {
			for _, event := range flow.listEvents("delivered") {
				if !flow.isFromPayload() && flow.StartTime.After(loss.EndTime) && (metTime.IsZero() || event.Time.Before(metTime)) {
					metTime = event.Time
				}
			}
		}
		for _, flow := range flows {
			outcomes := flow.listOutcomes()
			hadEnded := flow.IsEnded && flow.EndTime.Before(loss.StartTime) && len(outcomes) > 0 && outcomes[0].Time.Add(clockTolerance).Before(loss.StartTime)
			if !hadEnded && (metTime.IsZero() || flow.StartTime.Before(metTime.Add(clockTolerance))) {
				flow.MayHaveLostState = true
			}
		}
	}
}

// markUnknownAges finds the payloads' flows whose spacecraft restarted before and after their save, with no evidence of a pass in between.
func (r *auditRecord) markUnknownAges() {
	for spacecraft, restarts := range r.Restarts {
		var startTime time.Time
		for _, restart := range restarts {
			endTime := restart.StartTime
			hadClock := r.hasPassBetween(spacecraft, startTime, endTime)
			for _, flow := range r.Flows {
				flow.HasUnknownAge = flow.HasUnknownAge || !hadClock && flow.Source.Spacecraft == spacecraft && flow.SavedTime.After(startTime) && flow.StartTime.Before(endTime)
			}
			startTime = endTime
		}
	}
}

// hasPassBetween reports whether a flow of spacecraft both started and arrived between startTime and endTime.
func (r *auditRecord) hasPassBetween(spacecraft string, startTime, endTime time.Time) bool {
	isBetween := func(instant time.Time) bool { return instant.After(startTime) && instant.Before(endTime) }
	return slices.ContainsFunc(r.Flows, func(flow *auditFlow) bool {
		return flow.getSpacecraft() == spacecraft && len(flow.Receptions) > 0 && isBetween(flow.StartTime) && isBetween(flow.Receptions[0].FirstByteTime)
	})
}

// auditSchedulingTolerance bounds the delay between the delivery of a byte and its read.
const auditSchedulingTolerance = 3 * time.Second

// markLateTrickles finds the incomplete uploads whose late bytes arrived one in 20 s, from a spacecraft that could not know them to be late.
// It must keep the server from timing out.
func (r *auditRecord) markLateTrickles() {
	const trickleInterval = 20 * time.Second
	for _, flow := range r.Flows {
		if flow.Lifetime == 0 || flow.isFromPayload() || len(flow.Receptions) != 1 {
			continue
		}
		received, deadline, restarts := flow.Receptions[0], flow.getDeliveryDeadline(), r.Restarts[flow.getSpacecraft()]
		isTrickle := len(received.SingleByteTimes) > 0 && received.LastBlockTime.Before(deadline) && received.ByteCount < flow.RequestBytes
		previousTime := received.LastBlockTime
		for _, byteTime := range received.SingleByteTimes {
			if count := countRestartsBefore(restarts, byteTime); isTrickle && !byteTime.Before(deadline) {
				isTrickle = count > 0 && r.computeEarliestOnboardTime(flow, restarts[:count], byteTime).Before(deadline) &&
					(previousTime.Before(restarts[count-1].StartTime) || byteTime.Sub(previousTime) > trickleInterval-auditSchedulingTolerance)
			}
			previousTime = byteTime
		}
		flow.IsTrickledLate = isTrickle && !received.LastByteTime.Before(deadline)
	}
}

func countRestartsBefore(restarts []auditRestart, instant time.Time) int {
	count, _ := slices.BinarySearchFunc(restarts, instant, func(restart auditRestart, target time.Time) int { return restart.StartTime.Compare(target) })
	return count
}

// computeEarliestOnboardTime returns byteTime less what P5 does not count: the time between the spacecraft's last clock and the last of restarts.
func (r *auditRecord) computeEarliestOnboardTime(flow *auditFlow, restarts []auditRestart, byteTime time.Time) time.Time {
	const startupTolerance = 5 * time.Second // StartTime precedes the start of the process.
	spacecraft, lastRestart := flow.getSpacecraft(), restarts[len(restarts)-1]
	if r.hasPassBetween(spacecraft, lastRestart.StartTime, byteTime.Add(-auditSchedulingTolerance)) {
		return byteTime
	}
	// Only a process with a clock delivers a block of flow, and a process keeps its clock until it stops.
	clockTime := flow.Receptions[0].LastBlockTime
	blockProcessIndex := countRestartsBefore(restarts, clockTime.Add(-auditSchedulingTolerance))
	var startTime time.Time
	for index, restart := range restarts {
		if restart.DiskTime.After(clockTime) && (index == blockProcessIndex || r.hasPassBetween(spacecraft, startTime, restart.DiskTime)) {
			clockTime = restart.DiskTime
		}
		startTime = restart.StartTime
	}
	if clockTime.Before(flow.SavedTime) { // The deadline is that of the last byte, but no byte on board had more than Lifetime left.
		clockTime = flow.SavedTime
	}
	return clockTime.Add(max(byteTime.Sub(lastRestart.StartTime)-startupTolerance, 0))
}

func (f *auditFlow) getDeliveryDeadline() time.Time {
	// Merging extends a lifetime by 2 s. The rest is for the receiver's scheduling.
	const deadlineTolerance = 5 * time.Second
	return f.SavedTime.Add(f.Lifetime + deadlineTolerance)
}

func (f *auditFlow) listEvents(kinds ...string) []api.Event {
	return slices.DeleteFunc(slices.Clone(f.Events), func(event api.Event) bool { return !slices.Contains(kinds, event.Kind) })
}

// listOutcomes omits the empty stream of a SYN that was refused or whose connection was opened again.
func (f *auditFlow) listOutcomes() []api.Event {
	return slices.DeleteFunc(f.listEvents("delivered", "truncated", "expired", "cancelled", "failed"), func(event api.Event) bool {
		return f.Kind == auditKindTCP && event.Kind == "cancelled" && event.SavedBytes == 0
	})
}

func (f *auditFlow) describeResult() string {
	direction, result := "uplink", "without outcome"
	if f.isFromPayload() {
		direction = "downlink"
	}
	switch outcomes := f.listOutcomes(); {
	case f.isForbidden():
		result = "to another customer"
	case len(outcomes) > 0 && outcomes[0].Kind == "failed":
		result = fmt.Sprintf("failed on %s: %s", f.getSpacecraft(), outcomes[0].Reason)
	case len(outcomes) > 0 && len(f.listEvents("unconfirmed")) > 0:
		result = "unconfirmed, then " + outcomes[0].Kind
	case len(outcomes) > 0:
		result = outcomes[0].Kind
	case f.IsRefused:
		result = "refused"
	case len(f.Receptions) > 0:
		result = "received"
	}
	return fmt.Sprintf("%s %s %s", f.Kind, direction, result)
}

func (f *auditFlow) listViolations() (violations []string) {
	require := func(isKept bool, violation string) {
		if !isKept {
			violations = append(violations, violation)
		}
	}
	received := &auditReception{}
	require(len(f.Receptions) <= 1, "P1, P4: delivered twice")
	for _, received = range f.Receptions {
		require(!received.IsCorrupt, "P1: wrong bytes")
		require(received.Receiver == f.Destination.Address && received.Sender == f.Source.Address, "isolation: wrong receiver or sender")
		require(!received.HasFIN || received.ByteCount == f.RequestBytes && !f.IsAborted, "P1: FIN after an incomplete request")
		require(received.HasFIN || received.Error != "", "P5: the receiver got neither FIN nor RST")
		require(!f.IsRefused, "P3: refused and delivered")
	}
	if f.Reply != nil {
		require(!f.Reply.IsCorrupt, "P1: wrong bytes in the reply")
		require(!f.Reply.HasFIN || f.Reply.ByteCount == f.ReplyBytes, "P1: FIN after an incomplete reply")
	}
	require(len(f.UnexpectedErrors) == 0, "API: an error that no fault explains")
	require(!f.HasEmptyConnection || !f.IsRefused && !f.isForbidden(), "P3: refused and connected")
	require(f.IsEnded, "P5: the sender is still waiting")
	require(!f.isForbidden() || len(f.Receptions) == 0, "isolation: delivered to another customer")
	if f.Kind != auditKindDatagram && !f.IsRefused && !f.isForbidden() {
		f.checkOutcome(received, require)
	}
	return violations
}

func (f *auditFlow) checkOutcome(received *auditReception, require func(isKept bool, violation string)) {
	canFail, canBeCancelled := f.MayHaveLostState, f.CancelDelay > 0 || f.Label == auditCancelledLabel
	canLoseDisk := canFail && f.getSpacecraft() == auditDiskLossSpacecraft
	// The switch below checks the cause of each of these outcomes. `unconfirmed` precedes a cut that came too late.
	isCut := (f.Lifetime > 0 || canBeCancelled) && len(f.listEvents("expired", "cancelled", "unconfirmed")) > 0
	isReplyCut := f.CancelDelay > 0 || f.Lifetime > 0 && len(f.listEvents("reply_expired")) > 0
	if !canFail && !isCut {
		require(f.SendError == "", "P3: neither saved nor refused")
		require(received.ByteCount >= f.SavedBytes, "P1: saved bytes are missing")
		require(f.IsAborted || received.HasFIN, "P1: the request is incomplete")
		require(f.IsAborted || isReplyCut || f.ReplyBytes == 0 || f.Reply != nil && f.Reply.HasFIN, "P1: the reply is incomplete")
	}
	if f.Lifetime > 0 && !f.SavedTime.IsZero() && !f.HasUnknownAge {
		require(received.FirstByteTime.Before(f.getDeliveryDeadline()), "P5: delivered after its deadline")
		require(received.LastByteTime.Before(f.getDeliveryDeadline()) || f.IsTrickledLate, "P5: the last byte was delivered after its deadline")
	}
	if result := f.Cancellation; result != nil && result.State == api.StateCancelled {
		require(uint64(received.ByteCount) <= result.DeliveredBytes+result.InDoubtBytes, "P5: delivered after a confirmed cancellation")
	}
	outcomes := f.listOutcomes()
	require(len(outcomes) <= 1, "outcome: more than one")
	require(len(outcomes) > 0 || f.SavedBytes == 0 || f.isFromPayload() && canLoseDisk, "outcome: none")
	for _, outcome := range outcomes {
		// A receiver cannot attribute an incomplete header.
		require(outcome.DeliveredBytes <= uint64(max(received.ByteCount, auditHeaderBytes-1)), "outcome: delivered_bytes did not arrive")
		require(uint64(received.ByteCount) <= outcome.DeliveredBytes+outcome.InDoubtBytes, "outcome: bytes arrived beyond in_doubt_bytes")
		require(outcome.SavedBytes >= uint64(f.SavedBytes) || f.isFromPayload() && (canFail || outcome.Kind != "delivered" && outcome.Kind != "truncated"), "outcome: saved_bytes is below the acknowledged count")
		switch outcome.Kind {
		case "delivered":
			require(received.ByteCount == f.RequestBytes && !f.IsAborted, "outcome: delivered, but incomplete")
		case "truncated":
			require(f.IsAborted || canFail, "outcome: truncated without an abort")
		case "expired":
			require(f.Lifetime > 0 && outcome.Time.After(f.StartTime.Add(f.Lifetime-time.Second)), "outcome: expired before its deadline")
		case "cancelled":
			require(canBeCancelled, "outcome: cancelled without a request")
		case "failed":
			require(canFail || f.isFromPayload() && f.IsAborted, "outcome: failed with an intact disk")
		}
	}
}

// listOvertakenFlows compares the streams of one engineer and priority to one listener. An aborted stream of over 16 KiB can become bulk.
// A stream stops no later one from the request for its cancellation on, even if that comes too late.
func listOvertakenFlows(flows []*auditFlow) (overtaken []*auditFlow) {
	accepted := slices.DeleteFunc(slices.Clone(flows), func(flow *auditFlow) bool {
		return flow.isFromPayload() || flow.IsAborted && flow.RequestBytes > 16<<10 || flow.SavedTime.IsZero() || len(flow.Receptions) == 0
	})
	slices.SortFunc(accepted, func(first, second *auditFlow) int {
		return first.Receptions[0].AcceptIndex - second.Receptions[0].AcceptIndex
	})
	// A class has each flow that started after all that were accepted before it, so start times and accept times both ascend.
	flowsByClass := map[string][]*auditFlow{}
	for _, flow := range accepted {
		class := fmt.Sprint(flow.Destination.Address, flow.Port, flow.Priority)
		earlier := flowsByClass[class]
		firstIndex := sort.Search(len(earlier), func(index int) bool { return earlier[index].StartTime.After(flow.SavedTime) })
		wasCancelled := !flow.CancelTime.IsZero() && len(flow.listEvents("cancelled", "unconfirmed")) > 0 // A request can fail, or miss the stream.
		if firstIndex < len(earlier) && (!wasCancelled || earlier[firstIndex].Receptions[0].AcceptTime.Before(flow.CancelTime)) {
			overtaken = append(overtaken, flow)
		} else if len(earlier) == 0 || flow.StartTime.After(earlier[len(earlier)-1].StartTime) {
			flowsByClass[class] = append(earlier, flow)
		}
	}
	return overtaken
}

func (f *auditFixture) checkRadioRecords() {
	for _, path := range f.ListRadioRecordFiles() {
		for line := range bytes.Lines(readFile(f.t, path)) {
			var record struct {
				Type     string        `json:"type"`
				Lateness time.Duration `json:"lateness_ns"`
			}
			// A radio that is killed can leave an incomplete line.
			if json.Unmarshal(line, &record) == nil && record.Type == "late_frame" && record.Lateness > 2*time.Second {
				f.t.Errorf("P2: a station transmitted after LOS: %s", line)
			}
		}
	}
}
