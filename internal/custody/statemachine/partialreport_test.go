package statemachine

import (
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (s *testSide) savePartialReport(report custody.Report) *custody.Result {
	report.IsPartial = true
	return s.apply(0, custody.Command{Operation: &custody.SaveReports{Peer: s.pair.boot, Reports: []custody.PeerReport{{Report: report, Device: fleet.InboxDevice}}}}, 0)
}

func buildInboxSpec() *custody.Spec {
	return &custody.Spec{Customer: 1, Lifetime: testLifetime, DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, 1), PayloadAddress: netip.MustParseAddrPort("10.128.1.2:80")}
}

func TestPartialReportsAloneOpenAndEndAStream(t *testing.T) {
	ground := newTestPair(t).ground
	ground.savePartialReport(custody.Report{Number: 3, Spec: buildInboxSpec(), Saved: 40})
	ground.apply(3, custody.Command{Operation: &custody.Receive{}}, 100)
	if ground.savePartialReport(custody.Report{Number: 3, Saved: 100, End: custody.EndFIN}); ground.getStream(3).In.End != custody.EndFIN {
		t.Errorf("the direction is %+v, expected a FIN after 100 bytes", ground.getStream(3).In)
	}
}

func TestOldPartialReportChangesNothing(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(50)
	pair.ground.release(number, 50)
	pair.ground.saveReport(custody.Report{Number: number, Saved: 100, End: custody.EndFIN, Durable: 50, Delivered: 50})
	before := pair.ground.getStream(number).BuildInfo()
	pair.ground.savePartialReport(custody.Report{Number: number, Saved: 40})
	if stream := pair.ground.getStream(number); stream.In.PeerSaved != 100 || stream.In.PeerEnd != custody.EndFIN || stream.Out.Durable != 50 || stream.State != before.State {
		t.Errorf("the stream is %+v, expected the state of the whole report", stream)
	}
}

func TestOldOpeningDoesNotCreateAnArchivedStream(t *testing.T) {
	pair, id := newTestPair(t), fleet.StreamID{Spacecraft: 1, Number: 3}
	ground, opening := pair.ground, custody.Report{Number: id.Number, Spec: buildInboxSpec()}
	if ground.HasStreamEnded(id) {
		t.Fatal("a stream has ended before its opening")
	}
	ground.savePartialReport(opening)
	ground.apply(id.Number, custody.Command{Operation: &custody.EndLink{}}, 0)
	ground.apply(0, custody.Command{Operation: &custody.Archive{Streams: []fleet.StreamID{id}, LastFinishedAt: pair.now}}, 1)
	if ground.savePartialReport(opening); ground.getStream(id.Number) != nil || !ground.HasStreamEnded(id) {
		t.Errorf("the stream is %+v, expected only its tombstone", ground.getStream(id.Number))
	}
}
