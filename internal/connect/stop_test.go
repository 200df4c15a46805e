package connect

import (
	"context"
	"errors"
	"io"
	"runtime"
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
	for _, gateway := range f.cluster.Gateways { // A working downlink does not show that the reply is complete.
		gateway.Routes.Store(&[]api.Route{{Spacecraft: "sat-001", Station: "gs-01", UplinkBPS: 1e6, DownlinkBPS: 1e6}})
	}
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

func TestCloseNamesAnUnfinishedReplyBesideAnUndeliveredOne(t *testing.T) {
	f := startFixture(t)
	f.startPartialReply(api.Stream{}, nil)
	f.startPartialReply(api.Stream{ReplySavedBytes: 11}, nil)
	f.session.drainTimeout = maxReplySaveDelay
	if err := f.session.Close(); !errors.Is(err, ErrUndeliveredReply) || !errors.Is(err, ErrUnfinishedReply) {
		t.Errorf("Close = %v, expected ErrUndeliveredReply and ErrUnfinishedReply", err)
	}
}

func TestLinuxCloseCountsAProxyDialOnlyWithBytesAfterItsHandshake(t *testing.T) {
	const socksGreeting, socksRequest, httpRequest = "\x05\x01\x00", "\x05\x01\x00\x03\x07sat-001\x00\x50", "CONNECT sat-001:80 HTTP/1.1\r\n\r\n"
	for text, expectedErr := range map[string]error{
		socksGreeting: nil, socksGreeting + socksRequest: nil, httpRequest: nil,
		socksGreeting + socksRequest + "command": ErrUnsavedBytes, httpRequest + "command": ErrUnsavedBytes,
	} {
		if expectedErr != nil && runtime.GOOS != "linux" {
			continue // The length of a receive queue is unknown.
		}
		f := startFixture(t)
		f.isUplinkDown.Store(true)
		address := f.session.GetListeners().SOCKSAddress
		if text[0] != socksVersion {
			address = f.session.GetListeners().HTTPAddress
		}
		requireValue(io.WriteString(f.dialListener(address), text))
		if expectedErr != nil {
			f.session.drainTimeout = 3 * minQuietPollCount * drainPollInterval
		}
		if err := f.session.Close(); !errors.Is(err, expectedErr) {
			t.Errorf("Close = %v after %q, expected %v", err, text, expectedErr)
		}
	}
}
