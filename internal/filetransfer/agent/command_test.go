package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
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

func TestCommandRunsOnceAcrossAShutdown(t *testing.T) {
	for isStoppedInDial, expected := range map[bool]protocol.Status{true: protocol.StatusOK, false: protocol.StatusCommandFailed} {
		ctx, stopAgent := context.WithCancel(t.Context())
		defer stopAgent()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		commandCount := 0
		config := Config{Directory: t.TempDir(), Listener: listener, Logger: slog.New(slog.DiscardHandler), Dial: func(ctx context.Context, _ netip.AddrPort) (net.Conn, error) {
			if isStoppedInDial {
				stopAgent()
			}
			return observedConnection{ctx: ctx, onWrite: func() { commandCount++; stopAgent() }}, ctx.Err()
		}}
		request, body := buildPushWithCommand()
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_, _ = connection.Write(append(protocol.EncodeMessage(request), body...))
		if err := Run(ctx, config); err != nil {
			t.Fatal(err)
		}
		request.Offset = request.BodyBytes
		for range 2 {
			if receipt := pushToNewAgent(t, config, request, nil); receipt.Status != expected || commandCount != 1 {
				t.Errorf("isStoppedInDial=%t: the repeat gave status %d after %d commands, expected %d after 1", isStoppedInDial, receipt.Status, commandCount, expected)
			}
		}
	}
}

func TestCommandRedialsAClosedPortDuringStartup(t *testing.T) {
	dialCount, commandCount := 0, 0
	config := Config{Directory: t.TempDir(), StartupGracePeriod: time.Hour, Logger: slog.New(slog.DiscardHandler), Dial: func(ctx context.Context, _ netip.AddrPort) (net.Conn, error) {
		if dialCount++; dialCount == 1 {
			return nil, syscall.ECONNREFUSED
		}
		return observedConnection{ctx: ctx, onWrite: func() { commandCount++ }}, nil
	}}
	request, body := buildPushWithCommand()
	if receipt := pushToNewAgent(t, config, request, body); receipt.Status != protocol.StatusOK || commandCount != 1 {
		t.Errorf("the push gave status %d after %d commands, expected StatusOK after 1", receipt.Status, commandCount)
	}
}
