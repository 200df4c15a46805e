package connect

import (
	"context"
	"errors"
	"strings"
	"testing"
)

func TestSessionWithARejectedTokenEndsOnceNoGatewayAnswersItsKey(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	records := f.cluster.Registry.Load().Records
	records.Tokens = nil
	f.cluster.SetRecords(records)
	f.waitForNotice("events are no longer reported")
	requireValue(local.Write([]byte{1}))
	requireValue(remote.Read(make([]byte, 1))) // The device outlives its token.

	var closeErr error
	for _, server := range f.servers {
		closeErr = errors.Join(closeErr, server.Close())
	}
	requireValue(0, closeErr)
	requireValue(local.Write([]byte{2}))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := f.session.Wait(ctx); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("Wait returned %v, expected an error that names the revocation", err)
	}
}
