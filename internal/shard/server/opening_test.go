package server

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

func TestP3OpenWhoseCallerHasGoneIsNotConfirmed(t *testing.T) {
	for _, key := range []string{"key", ""} {
		l := startGroundLeader(t)
		ctx, cancel := context.WithCancel(t.Context())
		request := shard.OpenRequest{Key: key, DeviceAddress: l.request.DeviceAddress, PayloadAddress: l.request.PayloadAddress}
		var openErr error
		l.StartOpenContext(ctx, request, func(_ *client.Handle, err error) { openErr = err })
		cancel()
		l.RunFor(time.Second)
		if stream := l.replicas[1].queues[1].Queue.GetStream(2); !errors.Is(openErr, context.Canceled) || stream.State != custody.StateCancelled || stream.IsReleased {
			t.Errorf("with Key %q, the error is %v and the stream %+v, expected a cancellation before any release", key, openErr, stream)
		}
	}
}
