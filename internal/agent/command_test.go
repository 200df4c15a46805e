package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// observedConnection calls onWrite for each command, and ends with the error of ctx.
type observedConnection struct {
	silentConnection
	ctx     context.Context
	onWrite func()
}

func (c observedConnection) Write(data []byte) (int, error) {
	c.onWrite()
	return len(data), c.ctx.Err()
}

func (observedConnection) SetDeadline(time.Time) error { return nil }

func buildPushWithCommand() (protocol.Request, []byte) {
	content := []byte("firmware")
	var body bytes.Buffer
	_ = protocol.Compress(&body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(bytes.NewReader(content))(encoder) })
	return protocol.Request{
		File:      protocol.File{Path: "firmware", Bytes: int64(len(content)), Digest: sha256.Sum256(content)},
		Operation: protocol.OperationPush, BodyBytes: int64(body.Len()), Version: 1, Command: protocol.Command{Port: 9001, Text: "activate\n"},
	}, body.Bytes()
}

// pushUntilShutdown runs an agent with one push until ctx ends.
func pushUntilShutdown(ctx context.Context, t *testing.T, config Config, request protocol.Request, body []byte) {
	t.Helper()
	var err error
	if config.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	connection, err := net.Dial("tcp", config.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, _ = connection.Write(append(protocol.EncodeMessage(request), body...))
	if err := Run(ctx, config); err != nil {
		t.Fatal(err)
	}
}

func TestCommandRunsOnceAcrossAShutdown(t *testing.T) {
	for isStoppedInDial, expected := range map[bool]protocol.Status{true: protocol.StatusOK, false: protocol.StatusCommandFailed} {
		ctx, stopAgent := context.WithCancel(t.Context())
		defer stopAgent()
		commandCount := 0
		config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Dial: func(dialCtx context.Context, _ netip.AddrPort) (net.Conn, error) {
			connection := observedConnection{ctx: ctx, onWrite: func() { commandCount++; stopAgent() }}
			if isStoppedInDial {
				stopAgent()
				connection.ctx = t.Context()
			}
			return connection, dialCtx.Err()
		}}
		request, body := buildPushWithCommand()
		pushUntilShutdown(ctx, t, config, request, body)
		request.Offset = request.BodyBytes
		for range 2 {
			if receipt := pushToNewAgent(t, config, request, nil); receipt.Status != expected || commandCount != 1 {
				t.Errorf("isStoppedInDial=%t: the repeat gave status %d after %d commands, expected %d after 1", isStoppedInDial, receipt.Status, commandCount, expected)
			}
		}
	}
}

func TestJobThatIsCreatedAgainSendsNoSecondCommand(t *testing.T) {
	commandCount := 0
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context, netip.AddrPort) (net.Conn, error) {
		return observedConnection{ctx: t.Context(), onWrite: func() { commandCount++ }}, nil
	}}
	request, body := buildPushWithCommand()
	for _, step := range []struct {
		jobID    string
		expected int
	}{{"a", 1}, {"a", 1}, {"b", 2}, {"a", 2}} {
		request.Version, request.JobID = request.Version+1, step.jobID
		if receipt := pushToNewAgent(t, config, request, body); receipt.Status != protocol.StatusOK || commandCount != step.expected {
			t.Fatalf("version %d gave %+v after %d commands, expected success after %d", request.Version, receipt, commandCount, step.expected)
		}
	}
}

func TestCommandWhoseRecordCannotBeWrittenIsSentByARetry(t *testing.T) {
	request, body := buildPushWithCommand()
	request.JobID = "a"
	for _, name := range []string{getSentCommandName(request), getVersionName(request)} {
		directory, commandCount, isFailing := t.TempDir(), 0, true
		record := filepath.Join(directory, name)
		config := Config{Directory: directory, Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context, netip.AddrPort) (net.Conn, error) {
			var err error
			if isFailing { // A directory in its place fails the record's write.
				_ = os.Rename(record, record+".kept")
				err = os.MkdirAll(filepath.Join(record, "entry"), 0o700)
			}
			return observedConnection{ctx: t.Context(), onWrite: func() { commandCount++ }}, err
		}}
		if receipt := pushToNewAgent(t, config, request, body); receipt.Status == protocol.StatusOK || commandCount != 0 {
			t.Fatalf("without %s, the receipt is %+v after %d commands, expected a failure and none", name, receipt, commandCount)
		}
		if err := os.RemoveAll(record); err != nil {
			t.Fatal(err)
		}
		_ = os.Rename(record+".kept", record) // Only the path's record existed.
		isFailing = false
		if receipt := pushToNewAgent(t, config, request, body); receipt.Status != protocol.StatusOK || commandCount != 1 {
			t.Errorf("after a failed write of %s, the retry gave %+v and %d commands, expected success and 1", name, receipt, commandCount)
		}
	}
}

func TestCommandWithoutADeadlineGetsOneDial(t *testing.T) {
	dialCount := 0
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context, netip.AddrPort) (net.Conn, error) {
		dialCount++
		return nil, syscall.ECONNREFUSED
	}}
	request, body := buildPushWithCommand()
	if receipt := pushToNewAgent(t, config, request, body); receipt.Status != protocol.StatusCommandFailed || dialCount != 1 {
		t.Errorf("the push gave status %d after %d dials, expected StatusCommandFailed after 1", receipt.Status, dialCount)
	}
}

func TestCommandOfADeltaThatReplacedItsBaseOutlastsAShutdown(t *testing.T) {
	ctx, stopAgent := context.WithCancel(t.Context())
	defer stopAgent()
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context, netip.AddrPort) (net.Conn, error) {
		stopAgent()
		return nil, context.Canceled
	}}
	request, _ := buildPushWithCommand()
	base := []byte("factory")
	var body bytes.Buffer
	err := protocol.Compress(&body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return delta.Encode(encoder, base, []byte("firmware"), nil) })
	if err := errors.Join(err, os.WriteFile(filepath.Join(config.Directory, request.Path), base, 0o600)); err != nil {
		t.Fatal(err)
	}
	request.Base, request.BodyBytes = sha256.Sum256(base), int64(body.Len())
	pushUntilShutdown(ctx, t, config, request, body.Bytes())
	commandCount := 0
	config.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
		return observedConnection{ctx: t.Context(), onWrite: func() { commandCount++ }}, nil
	}
	if receipt := pushToNewAgent(t, config, request, body.Bytes()); receipt.Status != protocol.StatusOK || commandCount != 1 {
		t.Errorf("the repeat gave status %d (%q) after %d commands, expected StatusOK after 1", receipt.Status, receipt.Message, commandCount)
	}
}

// dialClock returns a Config.DialUDP whose spacecraft answers with each of times, and then always with the last.
func dialClock(times ...fleet.Time) func(netip.AddrPort) (net.Conn, error) {
	return func(netip.AddrPort) (net.Conn, error) {
		socket, spacecraft := net.Pipe()
		go func(now fleet.Time) {
			query := make([]byte, fleet.TimeQueryBytes)
			_, _ = spacecraft.Read(query)
			_, _ = spacecraft.Write(binary.BigEndian.AppendUint64(query, uint64(now)))
		}(times[0])
		times = times[min(1, len(times)-1):]
		return socket, nil
	}
}

func TestSpacecraftClockDecidesTheDeadlineOfACommand(t *testing.T) {
	const deadline = fleet.Time(time.Hour)
	for name, test := range map[string]struct {
		times                  []fleet.Time
		refusedCount, expected int
	}{
		"no clock, then in time": {[]fleet.Time{0, 1}, 0, 1},
		"no clock, then late":    {[]fleet.Time{0, deadline}, 0, 0},
		"server starts in time":  {[]fleet.Time{1}, 1, 1},
		"server starts late":     {[]fleet.Time{1, deadline}, 1, 0},
	} {
		commandCount := 0
		config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), DialUDP: dialClock(test.times...), Dial: func(context.Context, netip.AddrPort) (net.Conn, error) {
			if test.refusedCount--; test.refusedCount >= 0 {
				return nil, syscall.ECONNREFUSED
			}
			return observedConnection{ctx: t.Context(), onWrite: func() { commandCount++ }}, nil
		}}
		writeStateCreation(t, config.Directory) // Otherwise the agent's own query takes one of the times.
		request, body := buildPushWithCommand()
		request.Deadline = deadline
		if receipt := pushToNewAgent(t, config, request, body); (receipt.Status == protocol.StatusOK) != (test.expected == 1) || commandCount != test.expected {
			t.Errorf("%s: got status %d (%q) after %d commands, expected %d", name, receipt.Status, receipt.Message, commandCount, test.expected)
		}
	}
}

func TestUnansweredTimeQueryFailsAJobThatARetryFinishes(t *testing.T) {
	request, _ := buildPushWithCommand()
	request.Deadline = fleet.Time(time.Hour)
	commandCount := 0
	a := newAgentWithPendingCommand(t, request, &commandCount)
	a.DialUDP = func(netip.AddrPort) (net.Conn, error) { return nil, syscall.EPERM }
	if _, err := a.tryCommand(t.Context(), request, time.Time{}); !errors.Is(err, errTimeQuery) || commandCount != 0 {
		t.Errorf("the last dial gave %v after %d commands, expected errTimeQuery after none", err, commandCount)
	}
	a.DialUDP = dialClock(1)
	if receipt, err := a.tryCommand(t.Context(), request, time.Time{}); receipt.Status != protocol.StatusOK || commandCount != 1 {
		t.Errorf("the retry gave %+v and error %v after %d commands, expected StatusOK after 1", receipt, err, commandCount)
	}
}

func writeStateCreation(t *testing.T, directory string) {
	t.Helper()
	name := filepath.Join(directory, stateCreationName)
	if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, wire.EncodeFile(fleet.Time(1)), 0o600)); err != nil {
		t.Fatal(err)
	}
}

// newAgentWithPendingCommand returns an agent that has installed the push of request, and counts the commands that it sends.
func newAgentWithPendingCommand(t *testing.T, request protocol.Request, commandCount *int) *agent {
	root, rootErr := os.OpenRoot(t.TempDir())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(rootErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = root.Close(), listener.Close() })
	a := &agent{Config: Config{Listener: listener, DialUDP: dialClock(1)}, root: root, pendingCommands: map[protocol.Request]bool{}}
	a.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
		return observedConnection{ctx: t.Context(), onWrite: func() { *commandCount++ }}, nil
	}
	if err := errors.Join(root.MkdirAll(partialDirectory, 0o700), a.saveVersion(request, protocol.Receipt{Status: protocol.StatusCommandPending})); err != nil {
		t.Fatal(err)
	}
	return a
}

func TestClosedPortIsDialledUntilTheDeadline(t *testing.T) {
	request, _ := buildPushWithCommand()
	request.Deadline = fleet.Time(time.Hour)
	commandCount := 0
	a := newAgentWithPendingCommand(t, request, &commandCount)
	dialOpenPort := a.Dial
	a.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	if receipt, err := a.tryCommand(t.Context(), request, time.Time{}); err != nil || receipt.Status != protocol.StatusCommandPending {
		t.Fatalf("a dial after commandTimeout gave %+v and error %v, expected StatusCommandPending", receipt, err)
	}
	a.Dial = dialOpenPort
	if receipt, err := a.tryCommand(t.Context(), request, time.Time{}); receipt.Status != protocol.StatusOK || commandCount != 1 {
		t.Errorf("the next dial gave %+v and error %v after %d commands, expected StatusOK after 1", receipt, err, commandCount)
	}
}

func TestCommandIsNotSentIfItsDeadlinePassesAfterTheDial(t *testing.T) {
	request, _ := buildPushWithCommand()
	request.Deadline, request.JobID = fleet.Time(200*time.Millisecond), "a"
	commandCount := 0
	a := newAgentWithPendingCommand(t, request, &commandCount)
	dialAtOnce := a.Dial
	a.Dial = func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
		<-ctx.Done() // It stands for the slow writes that follow the dial.
		return dialAtOnce(ctx, address)
	}
	if receipt, err := a.tryCommand(t.Context(), request, time.Time{}); receipt.Status != protocol.StatusCommandFailed || !strings.Contains(receipt.Message, "not sent") || commandCount != 0 {
		t.Errorf("the dial gave %+v and error %v after %d commands, expected StatusCommandFailed after none", receipt, err, commandCount)
	}
}
