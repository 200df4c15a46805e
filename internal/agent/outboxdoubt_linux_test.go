package agent

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// serveReceipts returns a DialUDP for a spacecraft that names every stream, and gives each of them state.
func serveReceipts(state receipt.State) func(netip.AddrPort) (net.Conn, error) {
	return func(netip.AddrPort) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			buffer := make([]byte, 2048)
			byteCount, _ := server.Read(buffer)
			var query receipt.Query
			if _, err := wire.Decode(buffer[:byteCount], &query); err != nil {
				return
			}
			answer := receipt.Answer{Nonce: query.Nonce, Key: receipt.Key{Number: 1}}
			for range query.Keys {
				answer.Receipts = append(answer.Receipts, receipt.Receipt{State: state})
			}
			_, _ = server.Write(wire.Encode(answer))
		}()
		return client, nil
	}
}

func TestExpiredFileIsInDoubtUnlessItCannotHaveArrived(t *testing.T) {
	for name, test := range map[string]struct {
		state                  receipt.State
		isRestarted, isInDoubt bool
	}{
		"never transmitted":        {state: receipt.StateUnsent},
		"confirmation lost":        {state: receipt.StateUnknown, isInDoubt: true},
		"restart without a record": {state: receipt.StateUnsent, isRestarted: true, isInDoubt: true},
	} {
		for _, byteCount := range []int{10, partBytes + 1} {
			o := newTestOutbox(t)
			o.OutboxRules, o.DialUDP = []OutboxRule{{Glob: "*", Lifetime: time.Hour}}, serveReceipts(test.state)
			o.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
				return &recordedConnection{readErr: net.ErrClosed}, nil
			}
			scanAt := func(elapsed time.Duration) *outboxScan { return o.scanFiles(time.Now().Add(elapsed)) }
			scanAt(0)
			requireSuccess(t, o.root.WriteFile("outbox/scene", make([]byte, byteCount), 0o600))
			scanAt(0)
			ctx, cancel := context.WithCancel(t.Context())
			o.Logger = newCancellingLogger(cancel) // The warning precedes the retry delay.
			o.sendFiles(ctx, scanAt(time.Minute))
			if o.confirmations.Wait(); test.isRestarted {
				o = newOutbox(o.agent, o.priority)
			}
			scanAt(2 * time.Hour)
			scanAt(3 * time.Hour)
			if report, _, _ := o.buildReport([]*outbox{o}); len(report.ExpiredFiles) != 1 || report.ExpiredFiles[0].MayHaveArrived != test.isInDoubt {
				t.Errorf("%s, %d bytes: the expired files are %+v, expected one whose MayHaveArrived is %t", name, byteCount, report.ExpiredFiles, test.isInDoubt)
			}
		}
	}
}

// newCancellingLogger returns a logger that calls cancel for each record.
func newCancellingLogger(cancel func()) *slog.Logger {
	return slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		cancel()
		return attribute
	}}))
}

func TestLinuxFullDiskTakesStreamRecords(t *testing.T) {
	a := newSmallDiskAgent(t)
	if a.root.WriteFile("log", make([]byte, 11<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	for number := range uint64(300) {
		key := receipt.Key{Number: number}
		a.saveRecord(getStreamRecordName(key), streamRecord{Key: key})
	}
	requireSuccess(t, a.loadRecord(getStreamRecordName(receipt.Key{Number: 7}), &streamRecord{}))
	if info, err := a.root.Stat(reserveName); err != nil || info.Size() != reserveBytes/2 {
		t.Errorf("the reserve is %+v (%v), expected %d bytes for removals", info, err, reserveBytes/2)
	}
}
