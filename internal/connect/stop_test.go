package connect

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
)

func TestCloseWaitsForARequestThatTheProxyHasNotParsed(t *testing.T) {
	f := startFixture(t)
	local := f.dialListener(f.session.GetListeners().HTTPAddress)
	requireValue(io.WriteString(local, "GET http://sat-001/trigger HTTP/1.1\r\n"))
	closed := make(chan error, 1)
	go func() { closed <- f.session.Close() }()
	select {
	case err := <-closed:
		t.Fatalf("Close = %v, expected it to wait for the request", err)
	case <-time.After(3 * minQuietPollCount * drainPollInterval):
	}
	requireValue(io.WriteString(local, "\r\n"))
	expectText(t, requireValue(f.listener.Accept()), "GET /trigger ")
	if err := <-closed; err != nil {
		t.Errorf("Close = %v, expected nil once the request is saved", err)
	}
}

func TestCloseIgnoresProxyConnectionsWithoutARequest(t *testing.T) {
	f := startFixture(t)
	f.dialListener(f.session.GetListeners().HTTPAddress)
	f.dialListener(f.session.GetListeners().SOCKSAddress)
	if err := f.session.Close(); err != nil {
		t.Errorf("Close = %v, expected nil", err)
	}
}

func TestCloseReportsAnUnfinishedReplyOnAConnectionThatIsOpenBothWays(t *testing.T) {
	f := startFixture(t)
	_, remote, _ := f.startPartialReply(api.Stream{ReplySavedBytes: 5}, nil)
	if err := f.session.Close(); !errors.Is(err, ErrUnfinishedReply) || !strings.Contains(err.Error(), remote.LocalAddr().String()) {
		t.Errorf("Close = %v, expected ErrUnfinishedReply for %s", err, remote.LocalAddr())
	}
}

func TestCloseWaitsForAReplyThatTheGatewaysHaveNotSavedYet(t *testing.T) {
	f := startFixture(t)
	queried, remote, local := f.startPartialReply(api.Stream{}, nil)
	closed := make(chan error, 1)
	go func() { closed <- f.session.Close() }()
	for range 2 {
		select {
		case <-queried:
		case err := <-closed:
			t.Fatalf("Close = %v, expected it to wait for the rest of the reply", err)
		}
	}
	transferText(t, remote, local, "second")
	_ = remote.CloseWrite()
	if err := <-closed; err != nil {
		t.Errorf("Close = %v, expected nil once the tool has the whole reply", err)
	}
}

func TestCloseReportsAStreamThatATruncatedListingOmits(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	transferText(t, local, remote, "request")
	f.session.listStreams = func(context.Context, client.StreamFilter) (api.StreamList, error) {
		return api.StreamList{IsTruncated: true}, nil
	}
	f.session.drainTimeout = 3 * minQuietPollCount * drainPollInterval
	if err := f.session.Close(); !errors.Is(err, ErrUndeliveredReply) {
		t.Errorf("Close = %v, expected ErrUndeliveredReply", err)
	}
}

func TestCloseNamesAConnectionWithoutAReply(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	transferText(t, local, remote, "request")
	if err := f.session.Close(); err != nil {
		t.Errorf("Close = %v, expected nil, because the request is saved and its reply is kept", err)
	}
	f.waitForNotice("reset before their replies began")
}
