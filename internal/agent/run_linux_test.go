package agent

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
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
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const runDeadline = fleet.Time(time.Hour)

// newRunConfig returns the configuration of an agent whose spacecraft answers with getTime.
func newRunConfig(t *testing.T, getTime func() fleet.Time) Config {
	return Config{Directory: t.TempDir(), IsExecutionAllowed: true, Logger: slog.New(slog.DiscardHandler), DialUDP: func(netip.AddrPort) (net.Conn, error) {
		agentEnd, spacecraftEnd := net.Pipe()
		go func() {
			query := make([]byte, fleet.TimeQueryBytes)
			_, _ = io.ReadFull(spacecraftEnd, query)
			_, _ = spacecraftEnd.Write(binary.BigEndian.AppendUint64(query, uint64(getTime())))
		}()
		return agentEnd, nil
	}}
}

func getEarlyTime() fleet.Time { return 1 }

// buildCountedRun returns a run that adds a byte to the file "count" before it runs script.
func buildCountedRun(jobID, script string) protocol.Request {
	request, _ := protocol.BuildRunRequest(jobID, []string{"sh", "-c", "printf x >>count; " + script}, 0)
	request.Version, request.Deadline = 5000, runDeadline
	return request
}

func countRuns(config Config) int {
	count, _ := os.ReadFile(filepath.Join(config.Directory, "count"))
	return len(count)
}

func expectRun(t *testing.T, config Config, request protocol.Request, status protocol.Status, message string, runCount int) protocol.Receipt {
	t.Helper()
	receipt := pushToNewAgent(t, config, request, nil)
	if receipt.Status != status || !strings.Contains(receipt.Message, message) || countRuns(config) != runCount {
		t.Fatalf("status %d and message %q after %d runs, expected %d and %q after %d", receipt.Status, receipt.Message, countRuns(config), status, message, runCount)
	}
	return receipt
}

func TestLinuxRunIsRepeatedFromItsReceipt(t *testing.T) {
	t.Parallel()
	config, request := newRunConfig(t, getEarlyTime), buildCountedRun("a", "head -c 99999 /dev/urandom | tee /dev/stderr; exit 3")
	first := expectRun(t, config, request, protocol.StatusCommandFailed, "exit code 3", 1)
	request.Version++ // The job is created again after a restore.
	config.IsExecutionAllowed = false
	repeat := expectRun(t, config, request, protocol.StatusCommandFailed, "exit code 3", 1)
	if result, err := protocol.DecodeExecutionResult(repeat.CommandReply); err != nil || string(first.CommandReply) != string(repeat.CommandReply) || len(result.Stderr.Data) != protocol.MaxOutputBytes {
		t.Errorf("the repeat has %d bytes of stderr with error %v, expected the first result", len(result.Stderr.Data), err)
	}
	expectRun(t, config, buildCountedRun("b", ""), protocol.StatusFailed, "allow_exec", 1)
	config.IsExecutionAllowed = true
	expectRun(t, config, buildCountedRun("b", ""), protocol.StatusOK, "exit code 0", 2)
	expectRun(t, config, buildCountedRun("c", ""), protocol.StatusOK, "exit code 0", 3)
}

func TestLinuxRunStartsOnlyBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	for _, now := range []fleet.Time{runDeadline, runDeadline - 1} { // The second passes while the receipt is written.
		var queryCount atomic.Int64
		config, request := newRunConfig(t, func() fleet.Time { return now * fleet.Time(min(queryCount.Add(1)-1, 1)) }), buildCountedRun("a", "")
		expectRun(t, config, request, protocol.StatusExpired, "not started", 0)
		request.Deadline *= 2
		expectRun(t, config, request, protocol.StatusOK, "", 1)
	}
}

func TestLinuxRunThatDidNotStartCanBeRetried(t *testing.T) {
	t.Parallel()
	config := newRunConfig(t, getEarlyTime)
	request, _ := protocol.BuildRunRequest("a", []string{"./tool"}, 0)
	request.Version, request.Deadline = 1, runDeadline
	expectRun(t, config, request, protocol.StatusFailed, "no such file", 0)
	expectRun(t, config, buildCountedRun("b", "ln -s /bin/true tool"), protocol.StatusOK, "", 1)
	expectRun(t, config, request, protocol.StatusOK, "", 1)
}

func TestLinuxRunWaitsForItsDependency(t *testing.T) {
	t.Parallel()
	config, first, second := newRunConfig(t, getEarlyTime), buildCountedRun("a", ""), buildCountedRun("b", "")
	second.After = protocol.JobKey{File: first.File, Operation: first.Operation, Version: first.Version}
	expectRun(t, config, second, protocol.StatusIncomplete, "", 0)
	expectRun(t, config, first, protocol.StatusOK, "", 1)
	expectRun(t, config, second, protocol.StatusOK, "", 2)
}

func TestLinuxInterruptedRunIsNotRepeated(t *testing.T) {
	t.Parallel()
	config, request := newRunConfig(t, getEarlyTime), buildCountedRun("a", "sleep 600")
	crashed := newRunConfig(t, getEarlyTime) // It gets the disk as a crash would leave it.
	ctx, stopAgent := context.WithCancel(t.Context())
	go func() {
		defer stopAgent()
		for countRuns(config) == 0 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if err := os.CopyFS(crashed.Directory, os.DirFS(config.Directory)); err != nil {
			t.Error(err)
		}
	}()
	pushUntilShutdown(ctx, t, config, request, nil)
	expectRun(t, config, request, protocol.StatusCommandFailed, "the agent stopped", 1)
	expectRun(t, crashed, request, protocol.StatusCommandFailed, "may have run in part", 1)
}

func TestLinuxRunWhoseReceiptWasRemovedIsNotRepeated(t *testing.T) {
	t.Parallel()
	config, request, latest := newRunConfig(t, getEarlyTime), buildCountedRun("a", ""), buildCountedRun("b", "")
	expectRun(t, config, request, protocol.StatusOK, "", 1)
	directory := filepath.Join(config.Directory, runDirectory)
	for index := range int64(keptRunCount) {
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprintf("%020d-0", request.Version+1+index)), wire.EncodeFile(protocol.Receipt{}), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	latest.Version *= 2
	expectRun(t, config, latest, protocol.StatusOK, "", 2)
	expectRun(t, config, request, protocol.StatusCommandFailed, "may have run earlier", 2)
	if entries, _ := os.ReadDir(directory); len(entries) != keptRunCount {
		t.Errorf("the agent keeps %d receipts, expected %d", len(entries), keptRunCount)
	}
}

func TestLinuxFirstAttemptStartsAfterAnyNumberOfLaterRuns(t *testing.T) {
	t.Parallel()
	var now atomic.Int64
	now.Store(1)
	config := newRunConfig(t, func() fleet.Time { return fleet.Time(now.Load()) })
	first, repeat, later := buildCountedRun("first", ""), buildCountedRun("repeat", ""), buildCountedRun("later", "")
	repeat.IsRepeat, later.Version, later.Deadline = true, 2*first.Version, 3*runDeadline
	directory := filepath.Join(config.Directory, runDirectory)
	requireSuccess(t, os.MkdirAll(directory, 0o700))
	for index := range int64(keptRunCount) {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%020d-0", first.Version+1+index)), wire.EncodeFile(protocol.Receipt{}), 0o600))
	}
	expectRun(t, config, repeat, protocol.StatusCommandFailed, "may have run earlier", 0)
	expectRun(t, config, first, protocol.StatusOK, "", 1)
	expectRun(t, config, later, protocol.StatusOK, "", 2)
	expectRun(t, config, first, protocol.StatusCommandFailed, "may have run earlier", 2) // A delayed attempt finds the evicted receipt.
	now.Store(int64(2 * runDeadline))
	last := buildCountedRun("last", "")
	last.Version, last.Deadline = later.Version+1, later.Deadline
	expectRun(t, config, last, protocol.StatusOK, "", 3)
	if entries, err := os.ReadDir(filepath.Join(config.Directory, evictedRunDirectory)); err != nil || len(entries) != 0 {
		t.Errorf("after their deadline, %d evicted runs remain with error %v, expected none", len(entries), err)
	}
	expectRun(t, config, first, protocol.StatusExpired, "", 3)
}
