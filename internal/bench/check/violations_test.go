package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// fillQueue saves byteCount bulk bytes after the pass, and delivers them in the drain. A sole customer's capacity is 62 MB.
func (f *fixture) fillQueue(byteCount int64) {
	f.saveRow(history.KindPush, byteCount, 120).setPriority(history.PriorityBulk).deliverBytes(210, 211)
}

func (f *fixture) startBulkPush(start float64) *rowFixture {
	return f.startRow(history.KindPush, 1e6, start).setPriority(history.PriorityBulk)
}

func (f *fixture) sendDatagram(start float64) *rowFixture {
	return f.startRow(history.KindDatagram, 200, start)
}

// invertSYNs restarts the spacecraft, and then lets the second command's SYN arrive first, at 10.5 s.
func (f *fixture) invertSYNs(attachedAt float64) {
	f.addFault(history.ActionKill, testSpacecraft, 5, 6)
	f.saveCommand(1).deliverBytes(11, 11)
	f.saveCommand(2).addObservation(history.TypeAttached, attachedAt, 0).addObservation(history.TypeSYN, 10.5, 0).deliverBytes(12, 12)
}

// refuseAfterDelivery refuses a row that fits only if the ground knows of the bytes delivered at 100 s.
func (f *fixture) refuseAfterDelivery(failedGateways ...string) {
	for _, name := range failedGateways {
		f.addFault(history.ActionKill, name, 99, 110)
	}
	f.saveRow(history.KindPush, 1e6, 99).deliverBytes(100, 101)
	f.fillQueue(61e6)
	f.startBulkPush(134).refuseRow()
}

// leaveEmptyStream delivers a command whose first SYN, at 1 s, has left a stream without bytes.
func (f *fixture) leaveEmptyStream() {
	extra := f.saveCommand(1).deliverBytes(11, 11).reportEvent(kindCancelled, 2, 0).getLastNotice()
	extra.StreamID, extra.SavedBytes = "1-ff", 0
}

// stallUploadAtFault kills gateways from 130 s to 140 s, and acknowledges an upload of 130 s at acknowledgedAt.
func (f *fixture) stallUploadAtFault(acknowledgedAt float64, gateways ...string) {
	for _, name := range gateways {
		f.addFault(history.ActionKill, name, 130, 140)
	}
	f.startBulkPush(130).connectClient(130).addObservation(history.TypeAcknowledged, acknowledgedAt, 1e6).deliverBytes(210, 211)
}

// deliverUnconfirmedPull delivers a request at the end of the pass, which is unconfirmed until the drain.
func (f *fixture) deliverUnconfirmedPull() *rowFixture {
	pull := f.saveRow(history.KindPull, 1000, 109).setLifetime(30)
	requestBytes := history.GetUplinkBytes(pull.Traffic)
	return pull.acceptConnection(110).addObservation(history.TypeDelivered, 110, requestBytes).addObservation(history.TypePayloadFIN, 110, requestBytes).
		reportEvent(kindUnconfirmed, 140, 0).reportEvent(kindDelivered, 211, requestBytes)
}

var plantedViolations = []struct {
	promise, detail string
	plant           func(f *fixture)
}{
	{PromiseP1, "stopped at offset 0 without an event", func(f *fixture) { f.deliverUnconfirmedPull().addObservation(history.TypeClientReset, 210, 0) }},
	{PromiseOutcome, "was reset at 210.000 s", func(f *fixture) { f.deliverUnconfirmedPull().addObservation(history.TypeClientReset, 210, 0) }},
	{PromiseP1, "wrong content", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11).addObservation(history.TypeMismatch, 11, 5) }},
	{PromiseP1, "on 2 connections", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11).acceptConnection(20) }},
	{PromiseP1, "on 2 connections", func(f *fixture) {
		f.addFault(history.ActionOldDisk, testSpacecraft, 18, 19)
		f.saveCommand(1).deliverBytes(11, 11).acceptConnection(20)
	}},
	{PromiseP1, "on 2 connections", func(f *fixture) {
		f.addFault(history.ActionOldDisk, testSpacecraft, 11.01, 15)
		f.saveCommand(1).acceptConnection(11).addObservation(history.TypeDelivered, 11, 100).deliverBytes(16, 16)
	}},
	{PromiseP1, "on 2 connections", func(f *fixture) {
		f.addFault(history.ActionFlipBits, testSpacecraft, 11.01, 15)
		f.saveCommand(1).acceptConnection(11).addObservation(history.TypePayloadFIN, 11, 0).deliverBytes(16, 16)
	}},
	{PromiseP1, "on 2 connections", func(f *fixture) {
		f.addFault(history.ActionKill, testSpacecraft, 11.01, 15)
		f.saveCommand(1).acceptConnection(11).deliverBytes(16, 16)
	}},
	{PromiseSYNOrder, "was accepted at 11.000 s", func(f *fixture) {
		f.saveCommand(1).addObservation(history.TypeSYN, 10.5, 0).deliverBytes(11.001, 11.001)
		f.saveCommand(2).deliverBytes(11, 11)
	}},
	{PromiseSYNOrder, "arrived at 10.500000 s", func(f *fixture) { f.invertSYNs(9.9) }},
	{PromiseP1, "lost bytes", func(f *fixture) { f.saveCommand(120) }},
	{PromiseP1, "more bytes than were sent", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11).addObservation(history.TypeDelivered, 12, 400) }},
	{PromiseP1, "a reply of 5", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11).addObservation(history.TypeReceived, 12, 5) }},
	{PromiseP1, "its FIN did not", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11); f.removeRecords(history.TypePayloadFIN) }},
	{PromiseP1, "counts 100 saved", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11).getLastNotice().SavedBytes = 100 }},
	{PromiseP1, "stopped at offset 0", func(f *fixture) { f.saveRow(history.KindPull, 500, 120).deliverBytes(210, 210) }},
	{PromiseP1, "offset 0 without an event", func(f *fixture) {
		f.addFault(history.ActionWipe, testSpacecraft, 12, 15)
		f.saveRow(history.KindPull, 500, 1).deliverBytes(11, 11).addObservation(history.TypeClientReset, 16, 0)
	}},
	{PromiseP1, "0 bytes were collected", func(f *fixture) { f.storeFile(500, interval{10, 11}) }},
	{PromiseP5, "not confirmed by the end", func(f *fixture) { f.startRow(history.KindFile, 500, 120) }},
	{PromiseP1, "no client opened", func(f *fixture) { f.addRecord(history.Record{Type: history.TypeAccepted}) }},

	{PromiseP2, "2.500 s after LOS", func(f *fixture) { f.addFrame(history.TypeLateFrame, 112.5) }},
	{PromiseP2, "3.000 s after LOS", func(f *fixture) { f.addLoss(90, 110, 1); f.addFrame(history.TypeLateFrame, 93) }},
	{PromiseP2, "4.000 s after LOS", func(f *fixture) {
		f.addFault(history.ActionCancelContacts, testSpacecraft, 50, 60)
		f.addFrame(history.TypeLateFrame, 54)
	}},
	{PromiseP2, "5.000 s after LOS", func(f *fixture) { f.addLoss(10, 110, 1); f.addFrame(history.TypeLateFrame, 15) }},
	{PromiseP2, "forwarded at 2.000 s", func(f *fixture) { f.addFrame(history.TypeLateFrame, 2) }},
	{PromiseP2, "rejected a write at 111.000", func(f *fixture) { f.addFrame(history.TypeRejectedFrame, 111) }},
	{PromiseP2, "rejected a write at 112.000", func(f *fixture) { f.addDelayedWrite(110.3, 112) }},
	{PromiseP2, "rejected a write at 120.004", func(f *fixture) {
		f.addFault(history.ActionPause, testStation, 100, 120)
		f.addDelayedWrite(99, 120.003)
		f.addDelayedWrite(99, 120.004)
	}},
	{PromiseP2, "rejected a write at 120.005", func(f *fixture) {
		f.addFault(history.ActionPause, testStation, 115, 120)
		f.addFrame(history.TypeRejectedFrame, 120.005)
	}},
	{PromiseP2, "rejected a write at 120.002", func(f *fixture) {
		f.addFault(history.ActionPause, testStation, 100, 120)
		f.addFrame(history.TypeRejectedFrame, 120.001)
		f.addFrame(history.TypeRejectedFrame, 120.002)
	}},

	{PromiseP3, "neither accepted nor refused", func(f *fixture) { f.startBulkPush(130) }},
	{PromiseP3, "without a refused event", func(f *fixture) { f.fillQueue(62e6); f.startBulkPush(130).addObservation(history.TypeRefused, 130, 0) }},
	{PromiseP3, "200.000 s without a refused event", func(f *fixture) { f.fillQueue(62e6); f.startBulkPush(130).blockClient() }},
	{PromiseP3, "neither an ACK nor a zero window", func(f *fixture) { f.startBulkPush(130).connectClient(130) }},
	{PromiseP3, "from 130.000 s to 139.000 s", func(f *fixture) { f.stallUploadAtFault(139, "gateway-1") }},
	{PromiseP3, "no ICMP error", func(f *fixture) { f.sendDatagram(20).reportEvent(kindRefused, 21, 0) }},
	{PromiseP3, "over its limit", func(f *fixture) { f.fillQueue(65e6) }},
	{PromiseP3, "held 65000000 undelivered bytes", func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-1", 50, 55)
		f.fillQueue(65e6)
	}},

	{PromiseP4, "arrived 2 times", func(f *fixture) {
		f.sendDatagram(20).addObservation(history.TypeDatagram, 21, 200).addObservation(history.TypeDatagram, 22, 200)
	}},
	{PromiseP4, "with 100 bytes", func(f *fixture) { f.sendDatagram(20).addObservation(history.TypeDatagram, 21, 100) }},
	{PromiseP4, "no client sent", func(f *fixture) { f.addRecord(history.Record{Type: history.TypeDatagram}) }},

	{PromiseP5, "before the end of its lifetime of 30", func(f *fixture) { f.saveCommand(120).setLifetime(30).reportEvent(kindExpired, 145, 0) }},
	{PromiseP5, "before the end of its lifetime of 40", func(f *fixture) {
		f.sendDatagram(120).setLifetime(40).reportEvent(kindDatagramExpired, 155, 0)
	}},
	{PromiseP5, "neither delivered nor reported", func(f *fixture) { f.saveCommand(120).setLifetime(30).reportEvent(kindExpired, 170, 0) }},
	{PromiseP5, "neither delivered nor reported", func(f *fixture) { f.saveCommand(120).setLifetime(30).deliverBytes(210, 210) }},
	{PromiseP5, "without a datagram_expired event", func(f *fixture) { f.sendDatagram(120).setLifetime(30) }},
	{PromiseP5, "usable pass that delivered 0 of", func(f *fixture) { f.saveCommand(1).deliverBytes(210, 210) }},
	{PromiseP5, "bulk bytes of its own customer", func(f *fixture) {
		f.saveRow(history.KindPush, 9e6, 1).setPriority(history.PriorityBulk).deliverBytes(10, 110)
		f.saveCommand(1).deliverBytes(210, 210)
	}},
	{PromiseP5, "pass that delivered 1 of", func(f *fixture) {
		f.saveRow(history.KindPull, 500, 1).deliverBytes(11, 11).addObservation(history.TypeReceived, 12, 1).sendReply(210, 211)
	}},
	{PromiseP5, "downlink bytes of row 1 (file", func(f *fixture) { f.storeFile(500, interval{205, 206}).sendReply(210, 211) }},
	{PromiseP5, "usable pass that delivered 0 of", func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-1", 5, 150)
		f.saveCommand(1).deliverBytes(210, 210)
	}},
	{PromiseP5, "without a datagram_expired or outcome_unknown event", func(f *fixture) { f.sendDatagram(20).setLifetime(30) }},
	{PromiseP5, "1 of 2 datagrams were left without", func(f *fixture) {
		f.sendDatagram(120).setLifetime(30).reportEvent(kindDatagramExpired, 151, 0)
		f.sendDatagram(120).setLifetime(30)
	}},
	{PromiseP5, "10 of 10 datagrams that met no fault", func(f *fixture) {
		for index := range 10 {
			f.sendDatagram(float64(5 * index))
		}
	}},
	{PromiseP5, "15 of 100 datagrams that met no fault", func(f *fixture) {
		for index := range 100 {
			if row := f.sendDatagram(20); index >= 15 {
				row.addObservation(history.TypeDatagram, 21, 200)
			}
		}
	}},
	{PromiseP3, "1 of 2 connections were left without", func(f *fixture) {
		f.fillQueue(62e6)
		f.startBulkPush(130).refuseRow()
		f.startBulkPush(130).addObservation(history.TypeRefused, 130, 0)
	}},
	{PromiseOutcome, "count 2 datagrams, but only 1", func(f *fixture) {
		f.sendDatagram(120).setLifetime(30).reportEvent(kindDatagramExpired, 151, 0).getLastNotice().Count = 2
		f.sendDatagram(120).addObservation(history.TypeDatagram, 210, 200)
	}},
	{PromiseOutcome, "but reached the payload", func(f *fixture) {
		f.addFault(history.ActionPartition, "gateway-1", 125, 140)
		f.startBulkPush(135).refuseRow().acceptConnection(210)
	}},
	{PromiseOutcome, "reported delivered, but was cut at offset 100", func(f *fixture) { f.saveCommand(120).reportEvent(kindDelivered, 210, 100) }},
	{PromiseRefusal, "refused at 136.010", func(f *fixture) {
		f.addFault(history.ActionPartition, "gateway-2", 125, 140)
		f.startBulkPush(136).refuseRow()
	}},
	{PromiseRefusal, "refused at 152.010", func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-3", 20, 160)
		f.addFault(history.ActionTerminate, "gateway-2", 40, 41)
		f.addFault(history.ActionKill, "gateway-2", 125, 126)
		f.startBulkPush(152).refuseRow()
	}},
	{PromiseRefusal, "refused at 151.010", func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-3", 120, 160)
		f.addFault(history.ActionPause, "gateway-2", 125, 126)
		f.startBulkPush(151).refuseRow()
	}},

	{PromiseRefusal, "refused at 153.010", func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-3", 110, 160)
		f.addFault(history.ActionKill, "gateway-2", 125, 126)
		f.startBulkPush(153).refuseRow()
	}},

	{PromiseOutcome, "a second, empty stream", (*fixture).leaveEmptyStream},
	{PromiseOutcome, "no outcome", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11); f.removeRecords(history.TypeEvent) }},
	{PromiseOutcome, "2 outcome events", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11).reportEvent(kindDelivered, 13, 200) }},
	{PromiseOutcome, "final state is active", func(f *fixture) {
		state := *f.saveCommand(1).deliverBytes(11, 11).getLastNotice()
		state.Kind = "active"
		f.addRecord(history.Record{Type: history.TypeStream, Time: 299, Notice: &state})
	}},
	{PromiseOutcome, "reported expired with 0 bytes delivered", func(f *fixture) {
		f.saveCommand(120).setLifetime(30).reportEvent(kindExpired, 151, 0).acceptConnection(210).addObservation(history.TypeDelivered, 210, 1)
	}},
	{PromiseOutcome, "the payload read 0", func(f *fixture) { f.saveCommand(120).reportEvent(kindDelivered, 210, 200) }},
	{PromiseOutcome, "FIN at the payload", func(f *fixture) {
		f.saveCommand(109).setLifetime(30).acceptConnection(110).addObservation(history.TypeDelivered, 110, 100).
			reportEvent(kindExpired, 140, 100).addObservation(history.TypePayloadFIN, 210, 100)
	}},
	{PromiseOutcome, "FIN at the client", func(f *fixture) {
		f.saveRow(history.KindPull, 500, 1).deliverBytes(11, 11).addObservation(history.TypeReceived, 12, 100).addObservation(history.TypeClientFIN, 12, 100)
	}},
	{PromiseOutcome, "got no RST", func(f *fixture) {
		f.saveCommand(109).setLifetime(30).acceptConnection(110).reportEvent(kindExpired, 140, 0)
	}},
	{PromiseOutcome, "neither a FIN nor a RST", func(f *fixture) { f.saveCommand(120).setLifetime(30).reportEvent(kindExpired, 151, 0) }},
	{PromiseOutcome, "did not cancel", func(f *fixture) { f.saveCommand(120).reportEvent(kindCancelled, 121, 0) }},
	{PromiseOutcome, "without a disk fault", func(f *fixture) {
		f.addFault(history.ActionKill, testSpacecraft, 115, 116)
		f.saveCommand(120).reportEvent(kindFailed, 121, 0)
	}},
	{PromiseOutcome, "had not aborted", func(f *fixture) { f.saveCommand(120).reportEvent(kindTruncated, 121, 0) }},
	{PromiseOutcome, "reset at 5.000 s", func(f *fixture) { f.saveCommand(1).addObservation(history.TypeClientReset, 5, 0).deliverBytes(11, 11) }},
	{PromiseOutcome, "reset at 4.000 s", func(f *fixture) {
		f.addFault(history.ActionWipe, "gateway-1", 3, 5)
		f.addFault(history.ActionKill, testSpacecraft, 3, 5)
		f.saveCommand(1).addObservation(history.TypeClientReset, 4, 0).deliverBytes(11, 11)
	}},
	{PromiseOutcome, "the payload read 50", func(f *fixture) {
		f.saveCommand(109).setLifetime(30).acceptConnection(110).addObservation(history.TypeDelivered, 110, 50).
			addObservation(history.TypePayloadReset, 210, 0).reportEvent(kindExpired, 211, 100)
	}},
	{PromiseOutcome, "but arrived", func(f *fixture) {
		f.sendDatagram(120).setLifetime(30).reportEvent(kindDatagramExpired, 151, 0).addObservation(history.TypeDatagram, 210, 200)
	}},
	{PromiseOutcome, "but reached the payload", func(f *fixture) {
		f.sendDatagram(120).setLifetime(30).receiveICMP(history.ICMPUnreachable, 120).addObservation(history.TypeDatagram, 210, 200)
	}},

	{PromiseRefusal, "held at most 60000000", func(f *fixture) { f.fillQueue(60e6); f.startBulkPush(130).refuseRow() }},
	{PromiseRefusal, "command", func(f *fixture) { f.fillQueue(62e6); f.startRow(history.KindCommand, 200, 130).refuseRow() }},
	{PromiseRefusal, "eng-of-cust-2", func(f *fixture) { f.fillQueue(46e6); f.startBulkPush(130).setCustomer("cust-2").refuseRow() }},
	{PromiseRefusal, "refused at 1.010", func(f *fixture) { f.startBulkPush(1).setLifetime(60).refuseRow() }},
	{PromiseRefusal, "refused at 150.010", func(f *fixture) { f.startBulkPush(150).setLifetime(60).refuseRow() }},
	{PromiseRefusal, "refused at 135.010", func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-1", 125, 140)
		f.startBulkPush(135).refuseRow()
	}},
	{PromiseRefusal, "refused at 131.010", func(f *fixture) { f.startBulkPush(131).refuseForFullDisk() }},
	{PromiseRefusal, "refused at 143.010", func(f *fixture) {
		f.addFault(history.ActionFillDisk, "gateway-1", 125, 140)
		f.startBulkPush(143).refuseForFullDisk()
	}},
	{PromiseRefusal, "refused at 132.010", func(f *fixture) {
		f.addFault(history.ActionFillDisk, "gateway-1", 125, 140)
		f.startBulkPush(132).refuseRow()
	}},
	{PromiseRefusal, "refused at 133.010", func(f *fixture) {
		f.addFault(history.ActionFillDisk, testSpacecraft, 125, 140)
		f.startBulkPush(133).refuseForFullDisk()
	}},
	{PromiseOutcome, "but reached the payload", func(f *fixture) {
		f.addFault(history.ActionFillDisk, "gateway-1", 125, 140)
		f.startBulkPush(135).refuseForFullDisk().deliverBytes(210, 211)
	}},
	{PromiseP5, "usable pass that delivered 0 of", func(f *fixture) {
		f.addFault(history.ActionFillDisk, testSpacecraft, 5, 100)
		f.saveCommand(1).deliverBytes(210, 210)
	}},
	{PromiseRefusal, "refused at 134.010", func(f *fixture) { f.refuseAfterDelivery("gateway-1") }},
	{PromiseRefusal, "zero window", func(f *fixture) { f.startBulkPush(130).blockClient().reportEvent(kindRefused, 131, 0) }},

	{PromiseSYNOrder, "before that of row 1", func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11); f.saveCommand(2).deliverBytes(10.5, 11) }},
	{PromiseSYNOrder, "accepted at 210.500 s", func(f *fixture) {
		f.saveCommand(120).deliverBytes(211, 211)
		f.saveCommand(121).deliverBytes(210.5, 211)
	}},
}

func TestPlantedViolationsAreFound(t *testing.T) {
	for _, test := range plantedViolations {
		t.Run(test.promise+" "+test.detail, func(t *testing.T) {
			f := newFixture()
			test.plant(f)
			report := f.buildReport(t)
			isFound := slices.ContainsFunc(report.Violations, func(violation Violation) bool {
				return violation.Promise == test.promise && strings.Contains(violation.Detail, test.detail)
			})
			if !isFound || report.IsValid {
				t.Errorf("valid is %t with violations %v", report.IsValid, report.Violations)
			}
		})
	}
}

var allowedBehaviours = map[string]func(f *fixture){
	"SYNs out of order just after a slow restart": func(f *fixture) { f.invertSYNs(10.3) },
	"refusal at capacity":                         func(f *fixture) { f.fillQueue(62e6); f.startBulkPush(130).refuseRow() },
	"refusal that keeps another customer's share": func(f *fixture) {
		f.saveCommand(1).setCustomer("cust-2").deliverBytes(11, 11)
		f.fillQueue(46.5e6)
		f.startBulkPush(130).refuseRow()
	},
	"refusal that keeps the share of a customer with only files": func(f *fixture) {
		f.storeFile(500, interval{10, 11}).setCustomer("cust-2").sendReply(210, 211)
		f.fillQueue(46.5e6)
		f.startBulkPush(130).refuseRow()
	},
	"credit beyond the limit after a failover": func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-1", 119, 121)
		f.fillQueue(65e6)
	},
	"empty stream after a failover": func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-1", 1, 2)
		f.leaveEmptyStream()
	},
	"refusal after a restart soon after a power loss": func(f *fixture) {
		f.addFault(history.ActionPowerLoss, "gateway-3", 110, 160)
		f.addFault(history.ActionKill, "gateway-2", 125, 126)
		f.startBulkPush(153).refuseRow()
	},
	"refusals counted in one event": func(f *fixture) {
		f.fillQueue(62e6)
		f.startBulkPush(130).refuseRow().getLastNotice().Count = 2
		f.startBulkPush(130).addObservation(history.TypeRefused, 130, 0)
	},
	"zero window at capacity": func(f *fixture) {
		f.fillQueue(62e6)
		f.startBulkPush(130).blockClient().reportEvent(kindRefused, 131, 0)
	},
	"refusal without contact volume": func(f *fixture) { f.startRow(history.KindCommand, 200, 120).setLifetime(30).refuseRow() },
	"refusal behind higher priority": func(f *fixture) {
		f.saveRow(history.KindPush, 5e6, 1).deliverBytes(10, 60)
		f.startBulkPush(5).setLifetime(30).refuseRow()
	},
	"refusal by a partitioned gateway": func(f *fixture) {
		f.addFault(history.ActionPartition, "gateway-1", 125, 140)
		f.startBulkPush(135).refuseRow()
	},
	"refusal by a gateway that the network has cut off": func(f *fixture) {
		f.addPath("gateway-1", "gateways", history.Path{Start: 125, End: 140, Loss: 1})
		f.startBulkPush(135).refuseRow()
	},
	"refusal with two gateways down": func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-1", 120, 160)
		f.addFault(history.ActionKill, "gateway-2", 125, 126)
		f.startBulkPush(150).refuseRow()
	},
	"refusal by a gateway with a full disk": func(f *fixture) {
		f.addFault(history.ActionFillDisk, "gateway-1", 125, 140)
		f.startBulkPush(135).refuseForFullDisk()
	},
	"wait for a spacecraft with a full disk": func(f *fixture) {
		f.addFault(history.ActionFillDisk, testSpacecraft, 5, 110)
		f.saveCommand(1).deliverBytes(210, 210)
	},
	"wait through a cancelled pass": func(f *fixture) {
		f.addFault(history.ActionCancelContacts, testSpacecraft, 12, 110)
		f.saveCommand(1).deliverBytes(210, 210)
	},
	"refusal after a delivery without quorum": func(f *fixture) { f.refuseAfterDelivery("gateway-1", "gateway-2") },
	"expiry settled at the next pass": func(f *fixture) {
		f.saveCommand(109).setLifetime(30).acceptConnection(110).addObservation(history.TypeDelivered, 110, 100).
			reportEvent(kindUnconfirmed, 140, 0).addObservation(history.TypeClientReset, 140, 0).
			addObservation(history.TypePayloadReset, 210, 0).reportEvent(kindExpired, 211, 100)
	},
	"reply to a request that was unconfirmed": func(f *fixture) { f.deliverUnconfirmedPull().sendReply(210, 211) },
	"ACK within 8 s of a gateway fault":       func(f *fixture) { f.stallUploadAtFault(138, "gateway-1") },
	"no ACK without a majority":               func(f *fixture) { f.stallUploadAtFault(145, "gateway-1", "gateway-2") },
	"no ACK while the only gateway is down": func(f *fixture) {
		f.header.GatewayCount = 1
		f.stallUploadAtFault(145, "gateway-1")
	},
	"expiry in a failed pass": func(f *fixture) {
		f.addLoss(10, 110, 1)
		f.saveCommand(1).setLifetime(150).addObservation(history.TypeClientReset, 152, 0).reportEvent(kindExpired, 152, 0)
	},
	"refusal without quorum that a repeated SYN gets later": func(f *fixture) {
		f.addFault(history.ActionPartition, "gateway-1", 125, 140)
		f.startBulkPush(136).reportEvent(kindRefused, 141, 0).addObservation(history.TypeRefused, 151, 0).reportEvent(kindCancelled, 141, 0).getLastNotice().SavedBytes = 0
	},
	"ICMP error lost with its gateway": func(f *fixture) {
		f.addFault(history.ActionKill, "gateway-1", 120.01, 125)
		f.sendDatagram(120).reportEvent(kindRefused, 121, 0)
	},
	"bytes in doubt after a wipe": func(f *fixture) {
		f.addFault(history.ActionWipe, testSpacecraft, 11, 15)
		f.saveCommand(1).acceptConnection(11).addObservation(history.TypeDelivered, 11, 200).addObservation(history.TypeClientReset, 17, 0).
			reportEvent(kindFailed, 17, 0).getLastNotice().InDoubtBytes = 200
	},
	"repeat after an unreported rollback": func(f *fixture) {
		f.addFault(history.ActionOldDisk, testSpacecraft, 11.01, 15)
		f.saveCommand(1).acceptConnection(11).deliverBytes(16, 16)
	},
	"repeat after a truncation": func(f *fixture) {
		f.addFault(history.ActionTruncateDisk, testSpacecraft, 11.01, 15)
		f.saveCommand(1).acceptConnection(11).deliverBytes(16, 16)
	},
	"lost datagram": func(f *fixture) { f.sendDatagram(20).setLifetime(30).reportEvent(kindOutcomeUnknown, 21, 0) },
	"datagram lost in a killed process": func(f *fixture) {
		f.addFault(history.ActionKill, testSpacecraft, 20.1, 25)
		f.sendDatagram(20).setLifetime(30)
	},
	"datagram that arrives after outcome_unknown": func(f *fixture) {
		f.sendDatagram(20).reportEvent(kindOutcomeUnknown, 21, 0).addObservation(history.TypeDatagram, 21.5, 200)
	},
	"expired datagram": func(f *fixture) {
		f.sendDatagram(120).setLifetime(30).receiveICMP(history.ICMPTimeExceeded, 150).reportEvent(kindDatagramExpired, 151, 0)
	},
	"write before LOS that the radio reads late": func(f *fixture) { f.addDelayedWrite(109.9, 111) },
	"one rejected write at a pause": func(f *fixture) {
		f.addFault(history.ActionPause, testStation, 100, 120)
		f.addFrame(history.TypeRejectedFrame, 120.001)
	},
	"concurrent streams in either order": func(f *fixture) { f.saveCommand(1).deliverBytes(11, 11); f.saveCommand(1.005).deliverBytes(10.5, 11) },
	"higher priority first": func(f *fixture) {
		f.saveCommand(1).deliverBytes(11, 11)
		f.saveCommand(2).setPriority(history.PriorityExpedited).deliverBytes(10.5, 11)
	},
}

func TestAllowedBehaviourIsValid(t *testing.T) {
	for name, build := range allowedBehaviours {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			build(f)
			f.buildValidReport(t)
		})
	}
}

func TestHarnessProblemsMakeTheRunInvalid(t *testing.T) {
	for expected, plant := range map[string]func(f *fixture){
		"earlier contact": func(f *fixture) {
			f.header.HasEarlierContact = true
			f.addRecord(history.Record{Type: history.TypeContact, Contact: &history.Contact{Station: testStation, Spacecraft: testSpacecraft, Start: -8, End: -3}})
		},
		"no end record":   func(f *fixture) { f.removeRecords(history.TypeEnd) },
		"no drain record": func(f *fixture) { f.removeRecords(history.TypeDrain) },
		"no lock":         func(f *fixture) { f.removeRecords(history.TypeLock) },
		"saturation":      func(f *fixture) { f.addRecord(history.Record{Type: history.TypeSaturation, Time: 5}) },
		"no free port":    func(f *fixture) { f.addRecord(history.Record{Type: history.TypeInvalid, Detail: "no free port"}) },
		"never started":   func(f *fixture) { f.sendDatagram(20); f.removeRecords(history.TypeStart) },
		"2.000 s late":    func(f *fixture) { f.sendDatagram(20).Start = 18 },
	} {
		f := newFixture()
		plant(f)
		if report := f.buildReport(t); report.IsValid || !strings.Contains(strings.Join(report.InvalidReasons, "\n"), expected) {
			t.Errorf("valid is %t with reasons %q, expected %q", report.IsValid, report.InvalidReasons, expected)
		}
	}
}
