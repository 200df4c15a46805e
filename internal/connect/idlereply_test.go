package connect

import (
	"errors"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

var workingRoute = api.Route{Spacecraft: "sat-001", Station: "gs-01", UplinkBPS: 1e6, DownlinkBPS: 1e6}

func (f *fixture) setRoutes(routes ...api.Route) {
	for _, gateway := range f.cluster.Gateways {
		gateway.Routes.Store(&routes)
	}
}

// ageReplies has the last byte of each reply arrive maxReplySaveDelay earlier.
func (f *fixture) ageReplies() {
	for key := range f.session.relays.Range {
		key.(*remoteConnection).idleness.restartPeriod(time.Now().Add(-maxReplySaveDelay))
	}
}

func TestCloseOfAnIdleSessionSucceedsAtTheFirstQuery(t *testing.T) {
	f := startFixture(t)
	f.setRoutes(workingRoute)
	queried, _, _ := f.startPartialReply(api.Stream{ReplySavedBytes: 5}, nil)
	f.ageReplies()
	if err := f.session.Close(); err != nil || len(queried) != 1 {
		t.Errorf("Close = %v after %d queries, expected nil after 1", err, len(queried))
	}
	f.waitForNotice("idle connections")
}

func TestCloseReportsAReplyThatStoppedWithItsDownlink(t *testing.T) {
	silent, uplinkOnly := workingRoute, workingRoute
	silent.IsSilent, uplinkOnly.DownlinkBPS = true, 0
	f := startFixture(t)
	f.setRoutes(silent, uplinkOnly)
	f.startPartialReply(api.Stream{ReplySavedBytes: 5}, nil)
	f.ageReplies()
	if err := f.session.Close(); !errors.Is(err, ErrUnfinishedReply) {
		t.Errorf("Close = %v, expected ErrUnfinishedReply", err)
	}
}

func TestCloseInAGapSucceedsIfTheSessionWasIdleInThePass(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		f := startFixture(t)
		f.setRoutes(workingRoute)
		_, remote, local := f.startPartialReply(api.Stream{ReplySavedBytes: 5}, nil)
		f.ageReplies()
		f.session.probeDownlinks(t.Context())
		if f.setRoutes(); isResumed {
			transferText(t, remote, local, "second")
			f.ageReplies()
		}
		if err := f.session.Close(); errors.Is(err, ErrUnfinishedReply) != isResumed || !isResumed && err != nil {
			t.Errorf("Close = %v with isResumed = %t, expected ErrUnfinishedReply only for a resumed reply", err, isResumed)
		}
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
