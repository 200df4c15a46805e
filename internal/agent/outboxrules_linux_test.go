package agent

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
)

func TestFirstMatchingRuleOverridesTheDirectory(t *testing.T) {
	a := &agent{Config: Config{OutboxRules: []OutboxRule{
		{Glob: "*.alert", Priority: new(fleet.PriorityExpedited)},
		{Glob: "bulk/raw/**", IsNewestFirst: true, Lifetime: time.Hour},
		{Glob: "*/*.log", Priority: new(fleet.PriorityNormal)},
	}}}
	for name, expected := range map[string]fileRule{
		"scene": {}, "bulk": {}, "day/bulk/scene": {}, "expedited/a.log": {},
		"expedited/day/a.log": {priority: fleet.PriorityExpedited}, "bulk/raw/fire.alert": {priority: fleet.PriorityExpedited},
		"bulk/scene": {priority: fleet.PriorityBulk}, "bulk/raw/day/scene": {fleet.PriorityBulk, true, time.Hour},
	} {
		if actual := a.findRule("outbox/" + name); actual != expected {
			t.Errorf("%s has the rule %+v, expected %+v", name, actual, expected)
		}
	}
	for _, rule := range []OutboxRule{{}, {Glob: "["}, {Glob: "/scene"}, {Glob: "day/"}, {Glob: "./a"}, {Glob: "a", Lifetime: 2 * fleet.MaxLifetime}} {
		if rule.Validate() == nil {
			t.Errorf("the rule %+v is valid", rule)
		}
	}
}

func TestExpeditedFileIsSentAtOnceAndKeptUntilItHasSettled(t *testing.T) {
	o := newOutbox(newTestOutbox(t).agent, fleet.PriorityExpedited)
	requireSuccess(t, o.root.Mkdir("outbox/expedited", 0o700), o.root.WriteFile("outbox/scene", nil, 0o600),
		o.root.WriteFile("outbox/expedited/alert", make([]byte, 1<<20), 0o600), o.root.WriteFile("outbox/expedited/.next", make([]byte, 1<<20), 0o600))
	if headers := append(sendAt(t, o, 0, 9), sendAt(t, o, time.Second, 9)...); len(headers) != 1 || headers[0].Path != "expedited/alert" {
		t.Fatalf("the streams are %+v, expected only that of the alert", headers)
	}
	requirePresence(t, o, "outbox/expedited/alert", true)
	sendAt(t, o, defaultSettleTime, 9)
	requirePresence(t, o, "outbox/expedited/alert", false)
	requirePresence(t, o, "outbox/scene", true)
}

func TestLinkInPlaceOfAClassDirectoryIsNotFollowed(t *testing.T) {
	o := newOutbox(newTestOutbox(t).agent, fleet.PriorityBulk)
	requireSuccess(t, o.root.Mkdir("images", 0o700), o.root.WriteFile("images/scene", nil, 0o600), o.root.Symlink("../images", "outbox/bulk"))
	if files := o.scanFiles(time.Now()).files; len(files) > 0 {
		t.Errorf("the scan found %v", files)
	}
}

func TestExpiredFileStaysAndIsReportedOnce(t *testing.T) {
	o := newTestOutbox(t)
	o.OutboxRules = []OutboxRule{{Glob: "*", Lifetime: time.Hour}}
	requireSuccess(t, o.root.WriteFile("outbox/scene", make([]byte, partBytes+1), 0o600))
	scanAt := func(elapsed time.Duration) *outboxScan { return o.scanFiles(time.Now().Add(elapsed)) }
	scanAt(0)
	connections := 0
	o.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
		if connections++; connections == 2 {
			return &recordedConnection{readErr: net.ErrClosed}, nil
		}
		return &recordedConnection{readErr: io.EOF}, nil
	}
	for _, elapsed := range []time.Duration{time.Minute, 2 * time.Hour, 3 * time.Hour} {
		ctx, cancel := context.WithCancel(t.Context())
		o.sendFiles(ctx, scanAt(elapsed))
		cancel()
		o.confirmations.Wait()
	}
	report, expired, _ := o.buildReport([]*outbox{o})
	if connections != 3 || len(report.Classes) > 0 || len(expired) != 1 || report.ExpiredFiles[0].Path != "scene" {
		t.Fatalf("got %d streams and the report %+v, expected two parts, their abandonment and one expired file", connections, report)
	}
	expired[0].changeState(fileExpired, fileReported)
	scanAt(4 * time.Hour)
	o = newOutbox(o.agent, o.priority)
	scanAt(5 * time.Hour)
	if due := scanAt(6 * time.Hour).due; len(due) > 0 {
		t.Errorf("after a reboot, %v are due", due)
	}
	if report, _, _ := o.buildReport([]*outbox{o}); len(report.ExpiredFiles) > 0 {
		t.Errorf("after a reboot, the report is %+v", report)
	}
	requirePresence(t, o, "outbox/scene", true)
}

func TestStreamsAreFullOnceManyAreUnconfirmed(t *testing.T) {
	o := newTestOutbox(t)
	o.streamSlots = make(chan struct{}, 2*fullBatchStreamCount)
	for range fullBatchStreamCount {
		o.streamSlots <- struct{}{}
	}
	for index := range 20 {
		requireSuccess(t, o.root.WriteFile(fmt.Sprint("outbox/scene-", index), make([]byte, 1<<20), 0o600))
	}
	counts := []int{len(sendAt(t, o, 0, 9)), len(sendAt(t, o, defaultSettleTime, 9)), len(sendAt(t, o, maxBatchDelay/2, 9)), len(sendAt(t, o, maxBatchDelay, 9))}
	if expected := []int{0, 2, 0, 1}; !slices.Equal(counts, expected) {
		t.Errorf("the scans opened %v streams, expected %v", counts, expected)
	}
}

func TestRestartedAgentExpiresOnlyFilesThatTheGatewaysLack(t *testing.T) {
	const name = "outbox/scene"
	for _, byteCount := range []int{10, partBytes + 1} {
		for _, state := range []receipt.State{receipt.StateConfirmed, receipt.StateUnknown} {
			o := newTestOutbox(t)
			o.OutboxRules = []OutboxRule{{Glob: "*", Lifetime: time.Hour}}
			requireSuccess(t, o.root.WriteFile(name, make([]byte, byteCount), 0o600), o.root.Chtimes(name, time.Time{}, time.Now().Add(-time.Minute)))
			sendAfter := func(elapsed time.Duration) *outboxScan {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				scan := o.scanFiles(time.Now().Add(elapsed))
				if o.sendFiles(ctx, scan); state != receipt.StateConfirmed || elapsed < time.Hour {
					cancel() // It ends the retry delay.
				}
				o.confirmations.Wait()
				return scan
			}
			setDialer(o, stateSaved, func() net.Conn { return &recordedConnection{readErr: net.ErrClosed} })
			sendAfter(0)
			file := sendAfter(time.Minute).files[name]
			earlier := &earlierStream{isSettled: make(chan struct{})}
			o.settleStream(earlier, receipt.Receipt{State: state})
			for offset := 0; offset < byteCount; offset += partBytes {
				o.earlierContents.Store(file.describeContent(file.transferID, int64(offset)), []earlierContent{{earlier, file.digest}})
			}

			o = newOutbox(o.agent, o.priority)
			var expiredCount int
			for hourCount := range time.Duration(3) {
				expiredCount += len(sendAfter((2 + hourCount) * time.Hour).expired)
			}
			if isExpired := state != receipt.StateConfirmed; expiredCount > 0 != isExpired {
				t.Errorf("with %d bytes and the receipt's state %d, %d scans found the file expired", byteCount, state, expiredCount)
			}
			requirePresence(t, o, name, state != receipt.StateConfirmed)
		}
	}
}
