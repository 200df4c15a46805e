package streamapi

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
)

var errRevoked = errors.New("the token is revoked")

// revokingLeader is a shard whose leader knows of a revocation that this gateway has missed.
type revokingLeader struct{ *server.Host }

func (revokingLeader) GetStream(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{}, errRevoked
}

func TestRunningReadEndsWhenTheLeaderRejectsItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		r := &call.Request{Handler: &call.Handler{Config: call.Config{Shards: revokingLeader{}}}, Context: t.Context(), Writer: recorder}
		readLocalReplica := func(context.Context, fleet.StreamID, uint64) ([]byte, error) {
			time.Sleep(call.RevocationCheckInterval / 10)
			return []byte{0}, nil
		}
		if err := copyStreamBytes(r, readLocalReplica, true, &custody.StreamInfo{}, 0, 100); !errors.Is(err, errRevoked) || recorder.Body.Len() > 10 {
			t.Errorf("the read gave %d bytes and %v, expected at most 10 and %v", recorder.Body.Len(), err, errRevoked)
		}
	})
}
