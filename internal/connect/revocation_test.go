package connect

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
)

// startWithRejectedToken returns a fixture whose gateways answer no handshake.
func startWithRejectedToken(t *testing.T, isDeviceRevoked bool) *fixture {
	f := startFixture(t)
	local, remote := f.openConnection()
	records := f.cluster.Registry.Load().Records
	records.Tokens, records.Devices = nil, slices.Clone(records.Devices)
	records.Devices[0].PublicKey, records.Devices[0].IsRevoked = f.session.publicKey, isDeviceRevoked
	f.cluster.SetRecords(records)
	f.waitForNotice("events are no longer reported")
	requireValue(local.Write([]byte{1}))
	requireValue(remote.Read(make([]byte, 1))) // The token's rejection alone ends nothing.

	var closeErr error
	for _, server := range f.servers {
		closeErr = errors.Join(closeErr, server.Close())
	}
	requireValue(0, closeErr)
	requireValue(local.Write([]byte{2}))
	return f
}

func TestSessionWithARejectedTokenEndsOnceNoGatewayAnswersItsKey(t *testing.T) {
	f := startWithRejectedToken(t, true)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := f.session.Wait(ctx); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("Wait returned %v, expected an error that names the revocation", err)
	}
}

func TestSessionOfAValidDeviceWithARejectedTokenOutlastsAnOutage(t *testing.T) {
	f := startWithRejectedToken(t, false)
	for range 3 { // The third fits the channel only after the check of the first.
		select {
		case f.session.unansweredHandshakes <- struct{}{}:
		case <-f.session.deviceRejected:
			t.Fatal("the session has ended, expected it to wait for the gateways")
		}
	}
}
