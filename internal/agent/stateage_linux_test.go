package agent

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestLinuxRepeatStartsNoCommandInAStateThatIsNewerThanItsJob(t *testing.T) {
	t.Parallel()
	const createdAt = runDeadline / 2
	var now atomic.Int64
	config, commandCount := newRunConfig(t, func() fleet.Time { return fleet.Time(now.Load()) }), 0
	config.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
		return observedConnection{ctx: t.Context(), onWrite: func() { commandCount++ }}, nil
	}
	now.Store(int64(createdAt - fleet.Time(time.Minute)))
	expectRun(t, config, buildCountedRun("earlier", ""), protocol.StatusOK, "", 1)

	now.Store(int64(createdAt + fleet.Time(10*time.Minute)))
	run := buildCountedRun("a", "")
	push, body := buildPushWithCommand()
	run.Version, run.IsRepeat = createdAt.ToTime().UnixMicro(), true
	push.Version, push.Conditions = run.Version, run.Conditions
	for _, expected := range []protocol.Receipt{{Status: protocol.StatusOK}, {Status: protocol.StatusCommandFailed, Message: "may have run"}} {
		expectRun(t, config, run, expected.Status, expected.Message, 2)
		if receipt := pushToNewAgent(t, config, push, body); receipt.Status != expected.Status || !strings.Contains(receipt.Message, expected.Message) || commandCount != 1 {
			t.Fatalf("the push gave %+v after %d commands, expected %+v after 1", receipt, commandCount, expected)
		}
		requireSuccess(t, os.RemoveAll(filepath.Join(config.Directory, protocol.StateDirectory)))
	}
	expectRun(t, config, buildCountedRun("first attempt", ""), protocol.StatusOK, "", 3)
}

// The interrupted attempt has left its file in place, so the repeat takes that for the previous version.
func TestLinuxRepeatReportsNoRollbackInAStateThatIsNewerThanItsJob(t *testing.T) {
	t.Parallel()
	const createdAt = runDeadline / 2
	for _, test := range []struct {
		isRepeat bool
		jobTime  fleet.Time
		expected protocol.Status
	}{
		{true, createdAt.Add(-time.Minute), protocol.StatusFailed},
		{true, createdAt.Add(time.Minute), protocol.StatusRolledBack},
		{false, createdAt.Add(-time.Minute), protocol.StatusRolledBack},
	} {
		a := newCheckingAgent(t, t.TempDir())
		a.DialUDP = dialClock(createdAt)
		a.detectNewState()
		request, connection := encodePush(t, protocol.OperationPush, "app", test.jobTime.ToTime().UnixMicro(), nil, []byte("2"))
		request.Check, request.Deadline, request.IsRepeat = protocol.Check{Command: "false", Timeout: time.Minute}, runDeadline, test.isRepeat
		if receipt, err := a.receivePush(t.Context(), connection, request); err != nil || receipt.Status != test.expected {
			t.Errorf("%+v gave %+v and error %v", test, receipt, err)
		}
	}
}
