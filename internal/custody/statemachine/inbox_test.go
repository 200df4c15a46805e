package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// saveInboxStream returns a stream of 100 bytes that the ground has stored.
func (p *testPair) saveInboxStream(end custody.End) uint64 {
	const number = 3
	p.ground.savePartialReport(custody.Report{Number: number, Spec: buildInboxSpec(), Saved: 100, End: end})
	p.ground.apply(number, custody.Command{Operation: &custody.Receive{}}, 100)
	return number
}

func TestCancelledInboxStreamIsInDoubtOnceItCanBeExported(t *testing.T) {
	for end, expectedBytes := range map[custody.End]uint64{custody.EndFIN: 100, custody.EndNone: 0} {
		pair := newTestPair(t)
		pair.ground.apply(pair.saveInboxStream(end), custody.Command{Operation: &custody.Cancel{}}, 0)
		pair.requireEventKinds(custody.EventCancelled)
		if event := pair.ground.GetRecentHistory().Events[0]; event.InDoubtBytes != expectedBytes {
			t.Errorf("with the end %v, the event has %d bytes in doubt, expected %d", end, event.InDoubtBytes, expectedBytes)
		}
	}
}

func TestInboxAnswerThatCannotBeDeliveredLeavesTheQueue(t *testing.T) {
	for name, report := range map[string]custody.Report{
		"lost commands have closed the stream": {IsUnknown: true},
		"the agent has restarted":              {Saved: 100, End: custody.EndFIN, Stop: custody.StopReset},
	} {
		pair := newTestPair(t)
		report.Number = pair.saveInboxStream(custody.EndNone)
		pair.overrideFrom(pair.ground.Snapshot()())
		pair.ground.savePartialReport(custody.Report{Number: report.Number, Saved: 100, End: custody.EndFIN})
		answerBytes := len(fleet.EncodeInboxAnswer(0, 1))
		pair.ground.apply(report.Number, custody.Command{Operation: &custody.Append{IsFIN: true}}, answerBytes)
		pair.ground.release(report.Number, uint64(answerBytes))
		pair.ground.saveReport(report)
		pair.ground.saveReport(custody.Report{Number: report.Number, IsUnknown: true})
		pair.ground.apply(report.Number, custody.Command{Operation: &custody.MarkDelivered{Offset: 100, IsComplete: true}}, 0)
		if usage := pair.ground.GetQueue(1).GetCustomerUsage(1); usage.OutboundBytes != 0 || usage.StreamCount != 0 {
			t.Errorf("after %s, the usage is %+v, expected no byte and no stream", name, *usage)
		}
		pair.requireEventKinds(custody.EventDelivered)
	}
}
