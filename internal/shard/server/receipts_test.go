package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/inboxkeeper"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
)

func TestDetachedInboxStreamGetsTheGroundsAnswerAsItsReceipt(t *testing.T) {
	for name, test := range map[string]struct {
		report        custody.Report
		answer        string
		expectedState receipt.State
		expectedStop  custody.Stop
	}{
		"no answer yet":   {custody.Report{}, "", receipt.StateWaiting, custody.StopNone},
		"confirmed":       {custody.Report{End: custody.EndFIN}, "", receipt.StateConfirmed, custody.StopComplete},
		"after a restore": {custody.Report{End: custody.EndFIN, Saved: 2}, "\x01\x02", receipt.StateConfirmed, custody.StopComplete},
		"cut":             {custody.Report{IsCut: true}, "", receipt.StateUnknown, custody.StopCut},
	} {
		l, payload := startLocalLeader(1, nil), netip.MustParseAddrPort("10.128.1.2:40000")
		q, stream := l.replicas[1].queues[1], (*custody.Stream)(nil)
		q.store.StartSession(custody.PeerBoot{})
		spec := custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, fleet.DefaultInboxPort), PayloadAddress: payload, Lifetime: time.Hour}
		q.ProposeCommand(0, custody.Command{Operation: &custody.Open{Spec: spec, BootID: 1, Connection: []byte{1}}}, nil, func(result *custody.Result) {
			stream = result.Stream
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{IsFIN: true}}, []byte("file"), nil)
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, nil, nil)
		})
		l.RunFor(time.Second)
		test.report.Number = stream.ID.Number
		if q.store.SaveReports([]custody.Report{test.report}); test.answer != "" {
			q.store.SaveData(stream.ID.Number, 0, []byte(test.answer))
		}
		l.RunFor(5 * time.Second)
		receipts, isComplete := l.Receipts.ListReceipts(payload.Addr(), []receipt.Key{inboxkeeper.BuildReceiptKey(stream)})
		if actual := receipts[0]; !isComplete || actual.State != test.expectedState || string(actual.InboxAnswer) != test.answer || stream.In.Stop != test.expectedStop {
			t.Errorf("%s: the receipt is %+v and In.Stop is %d, expected %+v", name, actual, stream.In.Stop, test)
		}
		for groundEpoch, isKept := range []bool{true, test.expectedState != receipt.StateConfirmed} { // The second session follows a restore.
			q.store.StartSession(custody.PeerBoot{GroundEpoch: uint64(groundEpoch)})
			q.inbox.UpdateReceipt(stream.ID.Number, stream)
			receipts, _ = l.Receipts.ListReceipts(payload.Addr(), []receipt.Key{inboxkeeper.BuildReceiptKey(stream)})
			if actual := receipts[0]; isKept && actual.State != test.expectedState || !isKept && (actual.State != receipt.StateUnknown || actual.InboxAnswer != nil) {
				t.Errorf("%s: the receipt is %+v with GroundEpoch %d, expected isKept %t", name, actual, groundEpoch, isKept)
			}
		}
	}
}

func TestTransmittedInboxStreamWaitsForTheGroundBeyondItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		detachDelay   time.Duration
		report        custody.Report
		expectedState receipt.State
	}{
		"detached in time":      {0, custody.Report{Durable: 4, Delivered: 4, End: custody.EndFIN}, receipt.StateConfirmed},
		"detached when overdue": {2 * time.Minute, custody.Report{Durable: 4, Delivered: 4, End: custody.EndFIN}, receipt.StateConfirmed},
		"not received":          {2 * time.Minute, custody.Report{Stop: custody.StopCut, IsCut: true}, receipt.StateUnknown},
	} {
		now := fleet.FromTime(time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC))
		l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return now }) })
		q, payload, stream := l.replicas[1].queues[1], netip.MustParseAddrPort("10.128.1.2:40000"), (*custody.Stream)(nil)
		q.store.StartSession(custody.PeerBoot{})
		spec := custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, fleet.DefaultInboxPort), PayloadAddress: payload, Lifetime: time.Minute}
		q.ProposeCommand(0, custody.Command{Operation: &custody.Open{Spec: spec, BootID: 1, Connection: []byte{1}}}, nil, func(result *custody.Result) {
			stream = result.Stream
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{IsFIN: true}}, []byte("file"), nil)
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Release{Limit: 4}}, nil, nil)
		})
		advanceTime := func(duration time.Duration) {
			now = now.Add(duration)
			l.RunFor(duration + time.Second)
		}
		getState := func() receipt.State {
			receipts, _ := l.Receipts.ListReceipts(payload.Addr(), []receipt.Key{inboxkeeper.BuildReceiptKey(stream)})
			return receipts[0].State
		}
		advanceTime(0)
		advanceTime(test.detachDelay)
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, nil, nil)
		advanceTime(0)
		if advanceTime(2 * time.Minute); stream.Out.ExpiredEnd != 4 || getState() != receipt.StateWaiting {
			t.Errorf("%s: ExpiredEnd is %d and the receipt's state is %d, expected 4 and StateWaiting", name, stream.Out.ExpiredEnd, getState())
		}
		test.report.Number = stream.ID.Number
		q.store.SaveReports([]custody.Report{test.report})
		if advanceTime(5 * time.Second); getState() != test.expectedState {
			t.Errorf("%s: the receipt's state is %d after the report, expected %d", name, getState(), test.expectedState)
		}
	}
}

func TestOnlyAStreamThatExpiresBeforeItsReleaseIsUnsent(t *testing.T) {
	for releasedBytes, expectedState := range map[uint64]receipt.State{0: receipt.StateUnsent, 3: receipt.StateUnsent, 4: receipt.StateUnknown} {
		now := fleet.FromTime(time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC))
		l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return now }) })
		q, payload, stream := l.replicas[1].queues[1], netip.MustParseAddrPort("10.128.1.2:40000"), (*custody.Stream)(nil)
		q.store.StartSession(custody.PeerBoot{})
		spec := custody.Spec{DeviceAddress: netip.AddrPortFrom(fleet.InboxAddress, fleet.DefaultInboxPort), PayloadAddress: payload, Lifetime: time.Minute}
		q.ProposeCommand(0, custody.Command{Operation: &custody.Open{Spec: spec, BootID: 1, Connection: []byte{1}}}, nil, func(result *custody.Result) {
			stream = result.Stream
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{IsFIN: true}}, []byte("file"), nil)
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Release{Limit: releasedBytes}}, nil, nil)
		})
		l.RunFor(time.Second)
		now = now.Add(2 * time.Minute)
		l.RunFor(2 * time.Minute)
		q.store.SaveReports([]custody.Report{{Number: stream.ID.Number, Stop: custody.StopCut, IsCut: true}})
		l.RunFor(5 * time.Second)
		if receipts, _ := l.Receipts.ListReceipts(payload.Addr(), []receipt.Key{inboxkeeper.BuildReceiptKey(stream)}); receipts[0].State != expectedState {
			t.Errorf("with %d of 4 bytes released, the receipt's state is %d, expected %d", releasedBytes, receipts[0].State, expectedState)
		}
	}
}
