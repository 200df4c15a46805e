package job

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// FindTransfer reads one target of a job from that target's shard, or fails with ErrJobNotFound.
func (s *Service) FindTransfer(ctx context.Context, jobID string, payload *fleet.Payload) (*Transfer, error) {
	return s.loadTransfer(ctx, NewTransfer(jobID, payload, Sender{}, protocol.Request{}))
}
