package job

import (
	"context"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

type estimatingShards struct {
	Shards
	savedBytes uint64
}

func (s estimatingShards) GetStream(context.Context, fleet.StreamID) (custody.StreamInfo, error) {
	return custody.StreamInfo{State: custody.StateQueued, SavedBytes: s.savedBytes, EstimatedDelivery: 7}, nil
}

func TestOnlyASavedUploadHasAnEstimate(t *testing.T) {
	transfer := &Transfer{Stream: 1, Request: protocol.Request{BodyBytes: 1000}}
	length := uint64(transfer.Request.CountStreamBytes())
	for savedBytes, expected := range map[uint64]fleet.Time{length - 1: 0, length: 7} {
		service := &Service{Config: Config{Shards: estimatingShards{savedBytes: savedBytes}}}
		if progress, err := service.GetProgress(t.Context(), transfer); err != nil || progress.EstimatedDelivery != expected {
			t.Errorf("%d of %d bytes gave the estimate %d and error %v, expected %d", savedBytes, length, progress.EstimatedDelivery, err, expected)
		}
	}
}
