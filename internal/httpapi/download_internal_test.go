package httpapi

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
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
		r := &request{handler: &handler{Config: Config{Shards: revokingLeader{}}}, ctx: t.Context(), writer: recorder}
		readLocalReplica := func(context.Context, fleet.StreamID, uint64) ([]byte, error) {
			time.Sleep(revocationCheckInterval / 10)
			return []byte{0}, nil
		}
		if err := r.copyStreamBytes(readLocalReplica, fleet.StreamID{}, 0, 100); !errors.Is(err, errRevoked) || recorder.Body.Len() > 10 {
			t.Errorf("the read gave %d bytes and %v, expected at most 10 and %v", recorder.Body.Len(), err, errRevoked)
		}
	})
}
