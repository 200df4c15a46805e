package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// pushToNewAgent starts an agent for one request, as after a reboot of the payload.
func pushToNewAgent(t *testing.T, config Config, request protocol.Request, body []byte) (receipt protocol.Receipt) {
	t.Helper()
	var err error
	if config.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, config) }()
	connection, err := net.Dial("tcp", config.Listener.Addr().String())
	if err == nil {
		defer connection.Close()
		_, _ = connection.Write(append(protocol.EncodeMessage(request), body...))
		_ = closeWrite(connection)
		receipt, err = protocol.ReadMessage[protocol.Receipt](connection)
	}
	if cancel(); errors.Join(err, <-stopped) != nil {
		t.Fatal(err)
	}
	return receipt
}

func TestPushContinuesAcrossRestarts(t *testing.T) {
	content, commandCount := []byte("firmware, version 2"), 0
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context, netip.AddrPort) (net.Conn, error) {
		commandCount++
		return nil, net.ErrClosed
	}}
	var compressed bytes.Buffer
	_ = protocol.Compress(&compressed, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(bytes.NewReader(content))(encoder) })
	body := compressed.Bytes()
	request := protocol.Request{
		File:      protocol.File{Path: "firmware", Bytes: int64(len(content)), Digest: sha256.Sum256(content)},
		Operation: protocol.OperationPush, BodyBytes: int64(len(body)), Version: 1, Command: protocol.Command{Port: 9001},
	}
	for index, step := range []struct {
		offset, expectedOffset int64
		body                   []byte
		expected               protocol.Status
	}{
		{0, 0, make([]byte, len(body)), protocol.StatusCorrupt},
		{0, 10, body[:10], protocol.StatusIncomplete},
		{15, 10, body[15:], protocol.StatusIncomplete},
		{8, 0, body[8:], protocol.StatusCommandFailed},
		{0, 0, body, protocol.StatusCommandFailed},
	} {
		request.Offset = step.offset
		receipt := pushToNewAgent(t, config, request, step.body)
		actual, _ := os.ReadFile(filepath.Join(config.Directory, "firmware"))
		if receipt.Status != step.expected || receipt.Offset != step.expectedOffset || bytes.Equal(actual, content) != (index >= 3) {
			t.Fatalf("step %d gave %+v and content %q, expected status %d at offset %d", index, receipt, actual, step.expected, step.expectedOffset)
		}
	}
	if commandCount != 1 {
		t.Errorf("the command was sent %d times, expected once", commandCount)
	}
}
