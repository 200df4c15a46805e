package deterministic

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// clockTolerance bounds the error of cluster time under asymmetric message delays.
const clockTolerance = time.Second

// observedOutcome is a stream's outcome when the monitor first saw it.
type observedOutcome struct {
	state   custody.State
	endedAt fleet.Time
	seenAt  time.Duration
}

// observedLeader is the state of a shard's leader, or nil without one, and when the monitor first saw it.
type observedLeader struct {
	machine *statemachine.Machine
	seenAt  time.Duration
}

func selectAll(*custody.Stream) bool { return true }

// findLeadingMachine returns the state of a shard's leader, or nil unless exactly one gateway claims to lead.
func (s *simulation) findLeadingMachine(shard fleet.GroupID) (found *statemachine.Machine) {
	for _, gateway := range s.gateways {
		if gateway.process == nil {
			continue
		}
		if machine := gateway.process.shards.GetLeadingMachine(shard); machine != nil {
			if found != nil {
				return nil
			}
			found = machine
		}
	}
	return found
}

func (s *simulation) listLeadingMachines() (machines []*statemachine.Machine) {
	for _, placement := range s.seed.Records.Groups {
		machine := s.findLeadingMachine(placement.Group)
		if machine != s.leaders[placement.Group].machine {
			s.leaders[placement.Group] = observedLeader{machine, s.scheduler.Now()}
		}
		if machine != nil {
			machines = append(machines, machine)
		}
	}
	return machines
}

// checkLeaders checks the queue limits, and that outcomes are not early, late or revised.
func (s *simulation) checkLeaders() {
	s.endCounterLosses()
	for _, machine := range s.listLeadingMachines() {
		for _, id := range machine.ListSpacecraft() {
			deadline := machine.FindNextDeadline(machine.GetQueue(id))
			if deadline != 0 && s.isUndisturbedNow() && s.getClusterTime().Sub(deadline) > maxExpiryLag {
				s.reportViolation(PropertyOutcomes, "the queue of spacecraft %d still holds traffic with deadline %s", id, deadline)
			}
			streams := machine.GetQueue(id).ListStreamsWithHistory(selectAll)
			for _, stream := range streams {
				s.observeOutcome(stream)
			}
			s.checkQueueLimit(&s.seed.Records.Spacecraft[id-1], streams)
		}
	}
}

// checkQueueLimit allows an excess only for credit that an earlier leader granted. That credit is itself
// within the limit, and belongs to streams that started before the last change of leader.
func (s *simulation) checkQueueLimit(record *fleet.Spacecraft, streams []*custody.Stream) {
	var heldBytes, earlierBytes uint64
	for _, stream := range streams {
		heldBytes += stream.Out.CountHeldBytes()
		if s.findTransfer(stream.Spec).startedAt <= s.leaders[record.Shard].seenAt {
			earlierBytes += stream.Out.CountHeldBytes()
		}
	}
	if limitBytes := record.QueueLimitBytes; limitBytes != 0 && heldBytes > limitBytes+min(limitBytes*uint64(min(s.faultCount, 1)), earlierBytes) {
		s.reportViolation(PropertyRefusal, "the queue of spacecraft %d holds %d bytes, with a limit of %d", record.ID, heldBytes, limitBytes)
	}
}

func (s *simulation) observeOutcome(stream *custody.Stream) {
	if owner := s.findTransfer(stream.Spec); owner.id.Number == 0 || stream.Out.Saved+stream.In.Saved > 0 {
		owner.id = stream.ID // A TCP client does not learn it.
	}
	if !stream.State.IsOutcome() {
		return
	}
	current := observedOutcome{stream.State, stream.EndedAt, s.scheduler.Now()}
	if first, wasObserved := s.observed[stream.ID]; wasObserved {
		if first.state != current.state || first.endedAt != current.endedAt {
			s.reportViolation(PropertyOutcomes, "stream %s had outcome %v, and now has %v", stream.ID, first, current)
		}
		return
	}
	s.observed[stream.ID] = current
	owner := s.findTransfer(stream.Spec)
	if deadline := owner.startedAt + owner.request.Lifetime; stream.State == custody.StateExpired && s.scheduler.Now() < deadline-clockTolerance {
		s.reportViolation(PropertyOutcomes, "%s expired before its deadline at %s: %+v", owner, deadline, *stream)
	}
}

// checkHistory compares the events with what the sockets saw, once all traffic has settled.
func (s *simulation) checkHistory() {
	outcomes, refusals := map[fleet.StreamID]custody.Event{}, map[refusal]bool{}
	var datagramEvents []custody.Event
	for _, placement := range s.seed.Records.Groups[1:] {
		events, _ := s.readEvents(placement.Group) // findDivergentReplica has succeeded.
		for _, event := range events {
			s.result.Counts["event "+string(event.Kind)]++
			if event.IsDatagram {
				datagramEvents = append(datagramEvents, event)
			}
			if event.Kind == custody.EventRefused {
				refusals[refusal{event.PayloadAddress, event.Reason}] = true
			}
			if event.Kind == custody.EventReplyExpired && !event.Stream.IsFromSpace() {
				s.checkExpiredReply(event)
			}
			if !custody.State(event.Kind).IsOutcome() {
				continue
			}
			if first, isRepeat := outcomes[event.Stream]; isRepeat {
				s.reportViolation(PropertyOutcomes, "stream %s has two outcome events: %s and %s", event.Stream, first.Kind, event.Kind)
			}
			outcomes[event.Stream] = event
		}
	}
	s.checkDatagramEvents(datagramEvents)
	s.checkOrder(outcomes)
	for _, expected := range s.workload.refusals {
		if !refusals[expected] {
			s.reportViolation(PropertyRefusal, "the %s refusal of traffic for %s has no event", expected.reason, expected.payload)
		}
	}
	for _, finished := range s.workload.transfers {
		finished.endedAt = s.observed[finished.id].seenAt
		s.checkConnections(finished)
		event, hasOutcome := outcomes[finished.id]
		switch {
		case hasOutcome:
			s.checkOutcome(finished, event)
		case finished.isFromSpace && finished.opener.abortStop != custody.StopNone && finished.opener.ackedBytes == 0 && finished.acceptor == nil:
			// The abort preceded the confirmation of the handshake, so the stream never left the spacecraft.
		case !finished.isRefused && !s.mayHaveLostCommits(finished) && (!finished.isFromSpace || !finished.mayHaveLostState()):
			s.reportViolation(PropertyOutcomes, "%s has no outcome event, with %d bytes acknowledged", finished, finished.opener.ackedBytes)
		}
	}
}

// checkConnections covers connections without bytes, which checkOutcome cannot see.
func (s *simulation) checkConnections(finished *transfer) {
	if finished.isRefused && finished.acceptor != nil {
		s.reportViolation(PropertyRefusal, "%s was refused, but its receiver got a connection", finished)
	}
	if finished.hasSecondConnection && !finished.isFromSpace && len(finished.listOutages()) == 0 {
		s.reportViolation(PropertyDelivery, "%s reached the payload on a second connection without a restart of the spacecraft", finished)
	}
}

// listOutages returns the outages of the spacecraft that had not ended when the transfer started.
func (t *transfer) listOutages() []outage {
	return slices.DeleteFunc(slices.Clone(t.spacecraft.outages), func(down outage) bool { return down.end < t.startedAt-clockTolerance })
}

func (s *simulation) checkExpiredReply(event custody.Event) {
	owner := s.workload.transfersByFlow[flow{event.DeviceAddress, event.PayloadAddress}]
	if received := owner.opener.receivedBytes; owner.id == event.Stream && (received < event.DeliveredBytes || received > event.DeliveredBytes+event.InDoubtBytes) {
		s.reportViolation(PropertyOutcomes, "%s: %d reply bytes arrived, but the event has %d delivered and %d in doubt", owner, received, event.DeliveredBytes, event.InDoubtBytes)
	}
}

// isUndisturbed reports whether nothing permits the transfer to end incomplete.
func (t *transfer) isUndisturbed() bool { return t.hasNoCutOfItsOwn() && !t.mayHaveLostState() }

func (t *transfer) hasNoCutOfItsOwn() bool {
	return !t.isRefused && !t.isRefusing && !t.isCancelled && t.request.Lifetime == fleet.DefaultStreamLifetime &&
		t.opener.abortStop == custody.StopNone && t.acceptorBehavior.abortStop == custody.StopNone
}

// mayBeInDoubt reports whether the ground may be unable to tell if an earlier boot connected the transfer:
// after damage to the disk during the transfer, or a loss of the counter that the ground had not seen at its start.
func (t *transfer) mayBeInDoubt() bool { return t.mayHaveFailedWithDisk() || t.mayHaveLostCounter() }

func (s *simulation) checkOutcome(finished *transfer, event custody.Event) {
	opener, acceptor := finished.opener, finished.acceptor
	if acceptor == nil {
		acceptor = &socket{}
	}
	receivedBytes := max(acceptor.receivedBytes, finished.earlierReceivedBytes)
	report := func(property Property, problem string) {
		s.reportViolation(property, "%s: %s: %d of %d bytes acknowledged, %d received; %d of %d reply bytes received; event %s (%s) with %d saved, %d delivered, %d in doubt",
			finished, problem, opener.ackedBytes, opener.sendLength, receivedBytes, opener.receivedBytes, finished.acceptorBehavior.sendLength,
			event.Kind, event.Reason, event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes)
	}
	switch {
	case !finished.isFromSpace && event.SavedBytes < opener.ackedBytes && !s.mayHaveLostCommits(finished):
		report(PropertyDelivery, "acknowledged bytes are not saved")
	case receivedBytes < event.DeliveredBytes:
		report(PropertyDelivery, "bytes reported delivered did not arrive")
	case receivedBytes > event.DeliveredBytes+event.InDoubtBytes:
		report(PropertyOutcomes, "bytes reported undelivered arrived")
	case event.Kind == custody.EventDelivered && event.SavedBytes != opener.sendLength:
		report(PropertyOutcomes, "a cut stream is reported delivered")
	case (event.Kind == custody.EventDelivered || event.Kind == custody.EventTruncated) && (event.DeliveredBytes != event.SavedBytes || receivedBytes < opener.ackedBytes):
		report(PropertyDelivery, "a delivered stream is incomplete")
	case event.Reason == "spacecraft_state_lost" && receivedBytes+acceptor.sentBytes == 0 && finished.mayBeInDoubt():
		s.result.Counts["stream in doubt after a restart"]++
	case event.Reason == "spacecraft_state_lost" && finished.earlierReceivedBytes == 0 && finished.hasEndedBefore(finished.acceptedAt) && finished.mayHaveLostCounter():
		// The counter returned after the failure, and its boot had not heard of that. The bytes are in doubt.
		s.result.Counts["stream connected after its failure in doubt"]++
	case s.mayHaveLostCommits(finished):
		s.result.Counts["stream "+string(event.Kind)+" across an override"]++
	case s.losesCommits && finished.isFromSpace && event.Reason == "restored_from_backup":
		// The spacecraft transmitted the stream in its session with a lost leader.
	case event.Reason == "dependency_not_delivered":
		if finished.dependency == nil || s.observed[finished.dependency.id].state == custody.StateDelivered {
			report(PropertyOrder, "the stream has no dependency that failed")
		}
	case finished.hadFailedOpen && event.SavedBytes == 0:
		// The stream was committed after a refusal, and ended before its first byte.
	case finished.isUndisturbed() && (event.Kind != custody.EventDelivered || !acceptor.hasReceivedFIN || !opener.hasReceivedFIN),
		finished.hasNoCutOfItsOwn() && !finished.mayHaveFailedWithDisk() && event.Kind != custody.EventDelivered:
		report(PropertyDelivery, "the stream was cut without a cause")
	}
}
