package job

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// attemptCost covers an attempt's stream, its fill and the writes of its record.
const attemptCost = 2 * overload.OpenCost

// admittedShards starts each attempt within its customer's share of an overloaded gateway. A stored job is delayed, and never refused.
type admittedShards struct {
	Shards
	config *Config
}

func (s admittedShards) OpenStream(ctx context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	registry := s.config.GetRegistry()
	if registry == nil {
		return nil, shard.ErrUnavailable
	}
	if payload := registry.GetPayloadByAddress(request.PayloadAddress.Addr()); payload != nil {
		finish, err := s.config.Limiter.Wait(ctx, payload.Customer, overload.KindDeferrable, attemptCost)
		if err != nil {
			return nil, err
		}
		defer finish()
	}
	return s.Shards.OpenStream(ctx, request)
}
