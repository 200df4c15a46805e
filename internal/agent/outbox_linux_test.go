package agent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// recordedConnection is a stream to the inbox. Its Read is the confirmation.
type recordedConnection struct {
	net.Conn
	written bytes.Buffer
	readErr error
}

func (c *recordedConnection) Write(data []byte) (int, error) { return c.written.Write(data) }
func (c *recordedConnection) Read([]byte) (int, error)       { return 0, c.readErr }
func (*recordedConnection) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*recordedConnection) CloseWrite() error                { return nil }
func (*recordedConnection) Close() error                     { return nil }

// queryConnection gives each transfer of a query the same state.
type queryConnection struct {
	recordedConnection
	state  protocol.TransferState
	answer io.Reader
}

func (c *queryConnection) Read(buffer []byte) (int, error) {
	if c.answer == nil {
		transfers, err := protocol.ReadTransferMessage[protocol.Transfer](&c.written)
		if err != nil {
			return 0, err
		}
		c.answer = bytes.NewReader(protocol.EncodeTransferMessage(slices.Repeat([]protocol.TransferState{c.state}, len(transfers))))
	}
	return c.answer.Read(buffer)
}

var stateSaved = protocol.TransferState{IsSaved: true}

// setDialer has connect open the streams with files. Each query gets state.
func setDialer(o *outbox, state protocol.TransferState, connect func() net.Conn) {
	o.Dial = func(_ context.Context, address netip.AddrPort) (net.Conn, error) {
		if address.Port() == fleet.InboxReportPort.Encode() {
			return &queryConnection{state: state}, nil
		}
		return connect(), nil
	}
}

func newTestOutbox(t *testing.T) *outbox {
	t.Helper()
	o := newOutbox(newOutboxAgent(t), fleet.PriorityNormal)
	o.DialUDP = func(netip.AddrPort) (net.Conn, error) { return nil, net.ErrClosed }
	o.Logger, o.OutboxSettleTime = slog.New(slog.DiscardHandler), defaultSettleTime
	if err := errors.Join(o.root.MkdirAll("outbox/day", 0o700), o.root.MkdirAll(partialDirectory, 0o700)); err != nil {
		t.Fatal(err)
	}
	return o
}

// sendAt scans at a virtual time, and returns the header of each stream. Only the first confirmedCount are confirmed.
func sendAt(t *testing.T, o *outbox, elapsed time.Duration, confirmedCount int) (headers []protocol.Receipt) {
	t.Helper()
	var connections []*recordedConnection
	setDialer(o, stateSaved, func() net.Conn {
		connection := &recordedConnection{readErr: io.EOF}
		if connections = append(connections, connection); len(connections) > confirmedCount {
			connection.readErr = net.ErrClosed
		}
		return connection
	})
	ctx, cancel := context.WithCancel(t.Context())
	o.sendFiles(ctx, o.scanFiles(time.Unix(0, 0).Add(elapsed)))
	cancel()
	o.confirmations.Wait()
	for _, connection := range connections {
		header, err := protocol.ReadMessage[protocol.Receipt](&connection.written)
		if err != nil {
			t.Fatal(err)
		}
		headers = append(headers, header)
	}
	return headers
}

func requirePresence(t *testing.T, o *outbox, name string, isExpected bool) {
	t.Helper()
	if _, err := o.root.Stat(name); (err == nil) != isExpected {
		t.Fatalf("stat of %s gave %v, expected presence %t", name, err, isExpected)
	}
}

func TestOpenFileIsSentOnlyAfterItsClose(t *testing.T) {
	o := newTestOutbox(t)
	file, err := o.root.Create("outbox/scene")
	if err := errors.Join(err, file.Truncate(1<<20)); err != nil {
		t.Fatal(err)
	}
	if headers := append(sendAt(t, o, 0, 9), sendAt(t, o, 2*time.Hour, 9)...); len(headers) > 0 {
		t.Fatalf("an open file was sent as %+v", headers)
	}
	if err := errors.Join(file.Truncate(4<<20), file.Close()); err != nil {
		t.Fatal(err)
	}
	if headers := append(sendAt(t, o, 3*time.Hour, 9), sendAt(t, o, 3*time.Hour+5*time.Second, 9)...); len(headers) > 0 {
		t.Fatalf("a file was sent as %+v before its settle time", headers)
	}
	if headers := sendAt(t, o, 4*time.Hour, 9); len(headers) != 1 || headers[0].Bytes != 4<<20 {
		t.Fatalf("the streams are %+v, expected one of 4 MiB", headers)
	}
	requirePresence(t, o, "outbox/scene", false)
}

func TestNestedHiddenFileIsSentOnceAndRemovedLater(t *testing.T) {
	o := newTestOutbox(t)
	if err := o.root.WriteFile("outbox/day/.zarray", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if headers := slices.Concat(sendAt(t, o, 0, 9), sendAt(t, o, time.Minute, 9), sendAt(t, o, 2*time.Minute, 9)); len(headers) != 1 {
		t.Fatalf("the streams are %+v, expected one", headers)
	}
	requirePresence(t, o, "outbox/day/.zarray", true)
	sendAt(t, o, delayedRemovalAge, 9)
	requirePresence(t, o, "outbox/day/.zarray", true) // That scan only starts the query.
	sendAt(t, o, delayedRemovalAge+time.Second, 9)
	requirePresence(t, o, "outbox/day/.zarray", false)
}

func TestOutboxFileResumesAfterReboot(t *testing.T) {
	o := newTestOutbox(t)
	if err := o.root.WriteFile("outbox/scene", make([]byte, 2*partBytes+1), 0o600); err != nil {
		t.Fatal(err)
	}
	if headers := append(sendAt(t, o, 0, 0), sendAt(t, o, time.Minute, 2)...); len(headers) != 3 {
		t.Fatalf("the streams are %+v, expected three parts", headers)
	}
	requirePresence(t, o, "outbox/scene", true)
	o = newOutbox(o.agent, o.priority)
	if headers := append(sendAt(t, o, 0, 0), sendAt(t, o, time.Minute, 9)...); len(headers) != 1 || headers[0].Offset != 2*partBytes {
		t.Fatalf("the streams after the reboot are %+v, expected the last part", headers)
	}
	requirePresence(t, o, "outbox/scene", false)
	requirePresence(t, o, getProgressName("outbox/scene"), false)
}

func TestReplacedFileIsSentWholeWhenItReturns(t *testing.T) {
	o := newTestOutbox(t)
	countStreams := func(confirmedCount int) int {
		return len(sendAt(t, o, 0, 0)) + len(sendAt(t, o, time.Minute, confirmedCount))
	}
	if err := o.root.WriteFile("outbox/scene", make([]byte, partBytes+1), 0o600); err != nil {
		t.Fatal(err)
	}
	countStreams(1)
	if err := errors.Join(o.root.Rename("outbox/scene", "scene"), o.root.WriteFile("outbox/scene", []byte("preview"), 0o600)); err != nil {
		t.Fatal(err)
	}
	countStreams(9)
	if err := o.root.Rename("scene", "outbox/scene"); err != nil {
		t.Fatal(err)
	}
	if streamCount := countStreams(9); streamCount != 2 {
		t.Errorf("the agent sent %d parts, expected 2", streamCount)
	}
}
