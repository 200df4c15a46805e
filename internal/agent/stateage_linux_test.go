package agent

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/exec"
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

func TestLinuxStateIsDatedWithoutACommand(t *testing.T) {
	t.Parallel()
	var now atomic.Int64
	config := newRunConfig(t, func() fleet.Time { return fleet.Time(now.Load()) })
	now.Store(int64(runDeadline / 4))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped, idle := make(chan error), config
	idle.Listener = listener
	go func() { stopped <- Run(ctx, idle) }()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, err := os.Stat(filepath.Join(config.Directory, stateCreationName)); err == nil {
			break
		}
	}
	cancel()
	requireSuccess(t, <-stopped)
	now.Store(int64(runDeadline / 4 * 3))
	run := buildCountedRun("a", "")
	run.Version, run.IsRepeat = (runDeadline / 2).ToTime().UnixMicro(), true
	expectRun(t, config, run, protocol.StatusOK, "", 1)
}

func TestLinuxNewStateChangesAPathOnlyOnTheWordOfTheGateways(t *testing.T) {
	t.Parallel()
	const createdAt = runDeadline / 2
	for operation, before := range map[protocol.Operation]string{protocol.OperationPush: "", protocol.OperationDelete: "later"} {
		config := newRunConfig(t, func() fleet.Time { return createdAt })
		name := filepath.Join(config.Directory, "firmware")
		if before != "" { // Otherwise a later job has deleted it.
			requireSuccess(t, os.WriteFile(name, []byte(before), 0o600))
		}
		request, body := buildConfinedRequest(operation, "firmware", []byte("earlier"))
		request = request.StampVersion()
		for attempt, isChanged := range []bool{false, true} {
			receipt := pushToNewAgent(t, config, request, body)
			if actual, _ := os.ReadFile(name); (string(actual) != before) != isChanged || (receipt.StateID == 0) != isChanged || (receipt.Status == protocol.StatusOK) != isChanged {
				t.Fatalf("attempt %d of the %s gave %+v and the content %q, expected isChanged %t", attempt, operation.GetName(), receipt, actual, isChanged)
			}
			request.VerifiedStateID, request.Offset, body = receipt.StateID, receipt.Offset, nil
		}
	}
}

// A payload that is off during passes gets each attempt in another process.
func TestLinuxUndatedStateKeepsItsIDUntilItIsLost(t *testing.T) {
	t.Parallel()
	const resultPrefix = "state ID "
	request := protocol.Request{Operation: protocol.OperationPush}.StampVersion()
	if directory := os.Getenv("PASSVPN_TEST_AGENT_DIRECTORY"); directory != "" {
		t.Log(resultPrefix, newCheckingAgent(t, directory).findUnverifiedState(request))
		return
	}
	readStateID := func(directory string) string {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "PASSVPN_TEST_AGENT_DIRECTORY="+directory)
		output, err := command.CombinedOutput()
		_, result, _ := strings.Cut(string(output), resultPrefix+" -")
		if result, _, _ = strings.Cut(result, "\n"); err != nil || result == "" {
			t.Fatalf("the agent gave %v and %q, expected a negative state ID", err, output)
		}
		return result
	}
	directory := t.TempDir()
	first, second := readStateID(directory), readStateID(directory)
	requireSuccess(t, os.RemoveAll(filepath.Join(directory, protocol.StateDirectory)))
	if third := readStateID(directory); first != second || first == third {
		t.Errorf("the state IDs are %s, %s after a restart, and %s after the loss of the state, expected only the last to differ", first, second, third)
	}
}
