package test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// observedAgent is a second file agent on the first payload, which a test can stop.
type observedAgent struct {
	// streamCount counts its streams with files, and savedCount those that the spacecraft has saved.
	streamCount, savedCount atomic.Int64
	stop                    func()
}

// resettingConnection ends like the connection of a payload that has rebooted.
type resettingConnection struct {
	*tunnel.TCPConn
	onSaved func()
}

func (c resettingConnection) Close() error {
	c.Abort()
	return nil
}

// Read is first called once the agent has recorded the stream.
func (c resettingConnection) Read(buffer []byte) (int, error) {
	for !c.IsFINAcked() && !c.IsReset() {
		time.Sleep(10 * time.Millisecond)
	}
	c.onSaved()
	return c.TCPConn.Read(buffer)
}

func (f *fixture) startObservedAgent(directory string) *observedAgent {
	started, host, result := &observedAgent{}, f.GetPayloadHost(demoPayload), make(chan error)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(f.t, err)
	ctx, cancel := context.WithCancel(f.ctx)
	go func() {
		result <- agent.Run(ctx, agent.Config{
			Directory: directory, Listener: listener, OutboxSettleTime: 200 * time.Millisecond, Logger: slog.New(slog.DiscardHandler), DialUDP: host.DialUDP,
			Dial: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
				connection, err := host.DialTCP(ctx, address)
				if err != nil || address.Port() == fleet.InboxReportPort.Encode() {
					return connection, err
				}
				started.streamCount.Add(1)
				return resettingConnection{connection, func() { started.savedCount.Add(1) }}, nil
			},
		})
	}()
	started.stop = func() {
		cancel()
		requireSuccess(f.t, <-result)
	}
	return started
}

func TestRestartedAgentRepeatsNoFileThatTheSpacecraftHasSaved(t *testing.T) {
	f, directory := startOutboxCluster(t, 0), t.TempDir()
	outbox := filepath.Join(directory, "outbox")
	requireSuccess(t, os.Mkdir(outbox, 0o755))
	contents := map[string][]byte{"first": generateContent(100), "second": generateContent(200), "whole": generateContent(1 << 20), "parts": generateContent(17 << 20)}
	for name, content := range contents { // The small files are the oldest, so that no scan divides their batch.
		requireSuccess(t, os.Chtimes(writeFile(t, outbox, name, content), time.Time{}, time.Unix(int64(len(content)), 0)))
	}
	first := f.startObservedAgent(directory)
	waitUntil(f.ctx, t, "a batch, a file and two parts are saved on board", func() bool { return first.savedCount.Load() == 4 })
	first.stop()
	f.applyToNodes(f.KillNode, "sat-001")
	f.applyToNodes(f.RestartNode, "sat-001")

	// Only its digest shows that this file has changed.
	info, err := os.Stat(filepath.Join(outbox, "second"))
	requireSuccess(t, err)
	contents["second"] = bytes.Repeat([]byte{1}, 200)
	requireSuccess(t, os.Chtimes(writeFile(t, outbox, "second", contents["second"]), time.Time{}, info.ModTime()))
	second := f.startObservedAgent(directory)
	waitUntil(f.ctx, t, "the changed file is saved on board", func() bool { return second.savedCount.Load() >= 1 })
	second.stop()
	if entries, _ := os.ReadDir(outbox); len(entries) != len(contents) {
		t.Fatalf("the outbox has %v before the first pass, expected %d files", entries, len(contents))
	}

	f.openPass()
	waitUntil(f.ctx, t, "the inbox has every file, while no agent runs", func() bool {
		count := 0
		for _, file := range f.receiveFiles() {
			if content, _ := os.ReadFile(file.LocalPath); bytes.Equal(content, contents[file.Path]) {
				count++
			}
		}
		return count == len(contents)
	})
	third := f.startObservedAgent(directory)
	defer third.stop()
	waitUntil(f.ctx, t, "the outbox is empty", func() bool {
		names, _ := filepath.Glob(filepath.Join(outbox, "[a-z]*"))
		return len(names) == 0
	})
	if count := second.streamCount.Load() + third.streamCount.Load(); count != 1 {
		t.Errorf("the restarted agents opened %d streams, expected only that of the changed file", count)
	}
}
