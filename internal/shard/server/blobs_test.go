package server

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestChunkWaitsForItsTurnOnlyWhileItsShardCommits(t *testing.T) {
	g := startGroundLeader(t)
	protocol.MethodChangeBlobs.Handle(g.router, func(*blobChangeCall) {}) // The chunk never gets its turn.
	var results []error
	g.StartBlobCall(blobtable.Command{Customer: 1}, []byte("chunk"), rpc.Credential{Customer: 1}, func(_ blobtable.Result, err error) { results = append(results, err) })
	if g.RunFor(5 * time.Minute); len(results) > 0 {
		t.Fatalf("the call returned %v, expected it to wait while the shard commits", results)
	}
	g.group.isDeposed = true
	if g.RunFor(client.SlowLeaderTimeout + time.Second); len(results) != 1 || !errors.Is(results[0], shard.ErrUnavailable) {
		t.Errorf("the call returned %v, expected ErrUnavailable within %s of the last commit", results, client.SlowLeaderTimeout)
	}
}
