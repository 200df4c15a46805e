package connect

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// startPartialReply has the tool read "first" of a reply, for which the gateways answer with stream and err.
func (f *fixture) startPartialReply(stream api.Stream, err error) (queried chan struct{}, remote *tunnel.TCPConn, local net.Conn) {
	local, remote = f.openConnection()
	transferText(f.t, remote, local, "first")
	stream.DevicePort, stream.PayloadAddress = getAddressPort(remote.RemoteAddr()).Port(), getAddressPort(remote.LocalAddr()).Addr()
	queried = make(chan struct{}, 1000)
	f.session.listStreams = func(context.Context, client.StreamFilter) (api.StreamList, error) {
		queried <- struct{}{}
		return api.StreamList{Streams: []api.Stream{stream}}, err
	}
	return queried, remote, local
}

func TestCloseWaitsForAStalledReply(t *testing.T) {
	f := startFixture(t)
	queried, remote, local := f.startPartialReply(api.Stream{ReplySavedBytes: uint64(len("firstsecond"))}, nil)
	closed := make(chan error, 1)
	go func() { closed <- f.session.Close() }()
	for range 2 {
		select {
		case <-queried:
		case err := <-closed:
			t.Fatalf("Close = %v, expected it to wait for the saved bytes", err)
		}
	}
	transferText(t, remote, local, "second")
	if err := <-closed; !errors.Is(err, ErrUnfinishedReply) || errors.Is(err, ErrUndeliveredReply) {
		t.Errorf("Close = %v, expected only ErrUnfinishedReply once the tool has all saved bytes", err)
	}
}

func TestCloseReportsAStalledReply(t *testing.T) {
	for _, queryErr := range []error{nil, client.ErrUnreachable} {
		f := startFixture(t)
		f.startPartialReply(api.Stream{ReplySavedBytes: 5, IsReplyComplete: queryErr == nil}, queryErr)
		f.session.drainTimeout = 3 * minQuietPollCount * drainPollInterval
		if err := f.session.Close(); !errors.Is(err, ErrUndeliveredReply) {
			t.Errorf("Close = %v after the query error %v, expected ErrUndeliveredReply", err, queryErr)
		}
	}
}

func TestCloseReportsAReplyThatStallsBeforeTheGateways(t *testing.T) {
	f := startFixture(t)
	_, remote, local := f.startPartialReply(api.Stream{ReplySavedBytes: 5}, nil)
	_ = local.(*net.TCPConn).CloseWrite()
	expectEnd(t, remote, io.EOF)
	f.session.drainTimeout = 3 * minQuietPollCount * drainPollInterval
	if err := f.session.Close(); !errors.Is(err, ErrUndeliveredReply) {
		t.Errorf("Close = %v, expected ErrUndeliveredReply for the half-closed connection", err)
	}
}
