package shard

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// GetClusterTime returns 0 while the node has no clock. It is safe for concurrent use.
func (h *Host) GetClusterTime() fleet.Time { return h.config.Clock.Now() }
