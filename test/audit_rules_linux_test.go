package test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

func getAuditTime(seconds int) time.Time {
	return time.Unix(1e9+int64(seconds), 0)
}

// buildDeliveredFlow returns a connection that starts at startSeconds, and has ended with its reply 2 s later.
func buildDeliveredFlow(startSeconds int) *auditFlow {
	laptop := &auditHost{Address: netip.MustParseAddr("10.144.0.2")}
	payload := &auditHost{Address: netip.MustParseAddr("10.128.3.2"), Spacecraft: auditDiskLossSpacecraft}
	startTime, endTime := getAuditTime(startSeconds), getAuditTime(startSeconds+2)
	return &auditFlow{
		Kind: auditKindTCP, Source: laptop, Destination: payload, SourcePort: uint16(startSeconds), RequestBytes: 10, ReplyBytes: 10,
		StartTime: startTime, SavedBytes: 10, SavedTime: startTime, IsEnded: true, EndTime: endTime,
		Receptions: []*auditReception{{Receiver: payload.Address, Sender: laptop.Address, FirstByteTime: startTime, ByteCount: 10, HasFIN: true}},
		Reply:      &auditReception{ByteCount: 10, HasFIN: true},
		Events:     []api.Event{{Kind: "delivered", Time: endTime, SavedBytes: 10, DeliveredBytes: 10}},
	}
}

// TestAuditRulesDetectViolations has a disk fault from 100 to 105 s, after which the first delivery is at 112 s.
func TestAuditRulesDetectViolations(t *testing.T) {
	failFlow := func(flow *auditFlow, _ *auditRecord) { flow.Events[0].Kind = "failed" }
	for name, test := range map[string]struct {
		startSeconds int
		change       func(*auditFlow, *auditRecord)
		expected     string
	}{
		"failure at the fault":          {99, failFlow, ""},
		"failure before a new delivery": {108, failFlow, ""},
		"failure before the fault":      {90, failFlow, "outcome: failed with an intact disk"},
		"failure after a new delivery":  {120, failFlow, "outcome: failed with an intact disk"},
		"cut reply within the lifetime": {10, func(flow *auditFlow, _ *auditRecord) {
			flow.Lifetime, flow.Reply.HasFIN = time.Minute, false
		}, "P1: the reply is incomplete"},
		"late last byte": {10, func(flow *auditFlow, _ *auditRecord) {
			flow.Lifetime, flow.Receptions[0].LastByteTime = time.Minute, getAuditTime(80)
		}, "P5: the last byte was delivered after its deadline"},
		"error before a planned cancellation": {10, func(flow *auditFlow, _ *auditRecord) {
			flow.CancelDelay, flow.SendError = time.Second, "reset"
		}, "P3: neither saved nor refused"},
		"error that a repeat erased": {10, func(flow *auditFlow, _ *auditRecord) {
			if !isTransientAPIError(&api.Error{Code: api.CodeInternal}) {
				flow.UnexpectedErrors = []string{"internal"}
			}
		}, "API: an error that no fault explains"},
		"empty connection after a refusal": {10, func(flow *auditFlow, record *auditRecord) {
			flow.IsRefused, flow.Receptions, record.EmptyConnections = true, nil, [][2]netip.AddrPort{flow.getAddresses()}
		}, "P3: refused and connected"},
		"payload's event with too few saved bytes": {10, func(flow *auditFlow, _ *auditRecord) {
			flow.Source, flow.Destination, flow.Events[0].SavedBytes = flow.Destination, flow.Source, 9
			flow.Receptions[0].Sender, flow.Receptions[0].Receiver = flow.Source.Address, flow.Destination.Address
		}, "outcome: saved_bytes is below the acknowledged count"},
	} {
		flow := buildDeliveredFlow(test.startSeconds)
		record := &auditRecord{
			Flows: []*auditFlow{flow, buildDeliveredFlow(110)}, StateLosses: []auditStateLoss{{auditDiskLossSpacecraft, getAuditTime(100), getAuditTime(105)}},
		}
		test.change(flow, record)
		record.markStateLosses()
		record.markEmptyConnections()
		if actual := flow.listViolations(); len(actual) > 0 != (test.expected != "") || test.expected != "" && !slices.Equal(actual, []string{test.expected}) {
			t.Errorf("%s: violations are %q, expected %q", name, actual, test.expected)
		}
	}
}

// TestOnlyAnEarlierCancellationExplainsOvertaking has a stream that is saved at 10 s, and accepted after two that are accepted at 20 and 30 s.
func TestOnlyAnEarlierCancellationExplainsOvertaking(t *testing.T) {
	for name, test := range map[string]struct {
		cancelTime  time.Time
		eventKind   string
		isViolation bool
	}{
		"no cancellation":               {time.Time{}, "unconfirmed", true},
		"request without an effect":     {getAuditTime(15), "delayed", true},
		"cancellation before both":      {getAuditTime(15), "unconfirmed", false},
		"cancellation after the first":  {getAuditTime(25), "unconfirmed", true},
		"cancellation after the second": {getAuditTime(35), "unconfirmed", true},
	} {
		flows := []*auditFlow{buildDeliveredFlow(11), buildDeliveredFlow(12), buildDeliveredFlow(10)}
		for index, flow := range flows {
			flow.Receptions[0].AcceptIndex, flow.Receptions[0].AcceptTime = index, getAuditTime(20+10*index)
		}
		flows[2].CancelTime, flows[2].Events = test.cancelTime, append(flows[2].Events, api.Event{Kind: test.eventKind})
		if overtaken := listOvertakenFlows(flows); slices.Equal(overtaken, flows[2:]) != test.isViolation || len(overtaken) > 1 {
			t.Errorf("%s: %d flows were overtaken, expected a violation: %t", name, len(overtaken), test.isViolation)
		}
	}
}

// TestOnlyATrickleWithoutAClockMayBeLate plants bytes in an upload whose deadline is at 25 s, or at 30 s with the tolerance.
func TestOnlyATrickleWithoutAClockMayBeLate(t *testing.T) {
	for name, test := range map[string]struct {
		blockSeconds, requestBytes, passSeconds int
		downtimes                               [][2]int
		byteSeconds                             []int
		isAllowed                               bool
	}{
		"deadline in the downtime":      {10, 100, 110, [][2]int{{20, 40}}, []int{41}, true},
		"one byte after each restart":   {10, 100, 110, [][2]int{{20, 40}, {43, 45}}, []int{41, 46}, true},
		"end of the remaining lifetime": {10, 100, 110, [][2]int{{10, 40}}, []int{41, 61}, true},
		"no restart":                    {10, 100, 110, nil, []int{41}, false},
		"before the restart":            {10, 100, 110, [][2]int{{20, 40}}, []int{35, 41}, false},
		"too frequent":                  {10, 100, 110, [][2]int{{20, 45}}, []int{46, 50}, false},
		"after a pass":                  {10, 100, 41, [][2]int{{11, 40}}, []int{46}, false},
		"after the lifetime":            {10, 100, 110, [][2]int{{11, 40}}, []int{41, 65}, false},
		"after the remaining lifetime":  {10, 100, 110, [][2]int{{24, 40}}, []int{52}, false},
		"deadline before the stop":      {10, 100, 110, [][2]int{{35, 40}}, []int{41}, false},
		"pass after the deadline":       {10, 100, 110, [][2]int{{195, 200}}, []int{201}, false},
		"clock in an earlier process":   {10, 100, 110, [][2]int{{20, 40}, {195, 200}}, []int{41, 201}, false},
		"late block":                    {41, 100, 110, [][2]int{{20, 40}, {43, 45}}, []int{46}, false},
		"complete request":              {10, 10, 110, [][2]int{{20, 40}}, []int{41}, false},
	} {
		flow := buildDeliveredFlow(10)
		received := flow.Receptions[0]
		flow.Lifetime, flow.RequestBytes, received.LastBlockTime = 15*time.Second, test.requestBytes, getAuditTime(test.blockSeconds)
		for _, seconds := range test.byteSeconds {
			received.LastByteTime, received.SingleByteTimes = getAuditTime(seconds), append(received.SingleByteTimes, getAuditTime(seconds))
		}
		var restarts []auditRestart
		for _, downtime := range test.downtimes {
			restarts = append(restarts, auditRestart{getAuditTime(downtime[0]), getAuditTime(downtime[1])})
		}
		record := &auditRecord{Flows: []*auditFlow{flow, buildDeliveredFlow(test.passSeconds)}, Restarts: map[string][]auditRestart{auditDiskLossSpacecraft: restarts}}
		record.markLateTrickles()
		if violations := flow.listViolations(); slices.Contains(violations, "P5: the last byte was delivered after its deadline") == test.isAllowed {
			t.Errorf("%s: the violations are %q, and isAllowed is %t", name, violations, test.isAllowed)
		}
	}
}

func TestLateTrickleOfASlowlySavedUploadEndsAfterOneLifetime(t *testing.T) {
	flow := buildDeliveredFlow(10)
	flow.Lifetime, flow.RequestBytes, flow.SavedTime = 15*time.Second, 100, getAuditTime(30)
	received, byteTime := flow.Receptions[0], getAuditTime(52)
	received.LastBlockTime, received.LastByteTime, received.SingleByteTimes = getAuditTime(10), byteTime, []time.Time{byteTime}
	record := &auditRecord{Flows: []*auditFlow{flow}, Restarts: map[string][]auditRestart{auditDiskLossSpacecraft: {{getAuditTime(11), getAuditTime(12)}}}}
	if record.markLateTrickles(); flow.IsTrickledLate {
		t.Error("a late byte is accepted 40 s after the restart, with a lifetime of 15 s")
	}
}
