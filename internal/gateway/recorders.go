package gateway

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// ListRecorders implements httpapi.Monitor.
func (c *Core) ListRecorders() map[string]backhaul.RecorderState { return c.Backhaul.ListRecorders() }

// FetchRecordedBytes implements httpapi.Monitor.
func (c *Core) FetchRecordedBytes(ctx context.Context, stream fleet.StreamID) map[string]uint64 {
	return c.Backhaul.FetchRecordedBytes(ctx, stream)
}
