package server_test

import (
	"errors"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestP3SpacecraftLimitsTheStreamsOfEachCustomersPayloads(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	for range admission.MaxPayloadStreamCount {
		require(f.Space[1].OpenStream(f.ctx, demoRequest))
	}
	_, err := f.Space[1].OpenStream(f.ctx, demoRequest)
	if refusal, ok := errors.AsType[*shard.RefusalError](err); !ok || refusal.Reason != shard.ReasonStreamLimit {
		t.Fatalf("the stream above the limit got %v, expected %s", err, shard.ReasonStreamLimit)
	}
	require(f.Space[1].OpenStream(f.ctx, otherRequest))
}
