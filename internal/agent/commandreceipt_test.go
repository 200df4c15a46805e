package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// silentConnection accepts a command, and ends without a reply.
type silentConnection struct{ net.Conn }

func (silentConnection) Write(data []byte) (int, error) { return len(data), nil }
func (silentConnection) Read([]byte) (int, error)       { return 0, io.EOF }
func (silentConnection) CloseWrite() error              { return nil }
func (silentConnection) Close() error                   { return nil }

func TestReceiptOfACommandOutlastsALaterPush(t *testing.T) {
	for expected, dialErr := range map[protocol.Status]error{protocol.StatusOK: nil, protocol.StatusCommandFailed: net.ErrClosed} {
		commandCount := 0
		config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Dial: func(context.Context, netip.AddrPort) (net.Conn, error) {
			commandCount++
			return silentConnection{}, dialErr
		}}
		pushVersion := func(version byte, commandPort uint16) protocol.Receipt {
			var body bytes.Buffer
			_ = protocol.Compress(&body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(bytes.NewReader([]byte{version}))(encoder) })
			return pushToNewAgent(t, config, protocol.Request{
				File:      protocol.File{Path: "firmware", Bytes: 1, Digest: sha256.Sum256([]byte{version})},
				Operation: protocol.OperationPush, BodyBytes: int64(body.Len()), Version: int64(version), Command: protocol.Command{Port: commandPort},
			}, body.Bytes())
		}
		pushVersion(2, 9001)
		pushVersion(3, 0)
		pushVersion(4, 0)
		if receipt := pushVersion(2, 9001); receipt.Status != expected {
			t.Errorf("the repeat of version 2 gave %+v, expected status %d", receipt, expected)
		}
		if receipt := pushVersion(1, 9001); receipt.Status != protocol.StatusSuperseded || !receipt.IsCommandUnsent || commandCount != 1 {
			t.Errorf("version 1 gave %+v after %d commands, expected an unsent command after 1", receipt, commandCount)
		}
	}
}
