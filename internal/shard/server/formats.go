package server

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps an upgrade rolling. A replica exits at a logged command or field that it does not know.

const formatCheckInterval = time.Second

type formatCheck struct {
	hasEarlierRelease bool
	expiry            time.Duration
}

// mayLogNewFormats reports whether every gateway that has connected can apply what release 0.5 has added to the log.
func (h *Host) mayLogNewFormats() bool {
	if now := h.config.Loop.Now(); now >= h.formats.expiry {
		h.formats = formatCheck{expiry: now + formatCheckInterval, hasEarlierRelease: slices.ContainsFunc(h.config.GetRegistry().Gateways, func(gateway fleet.Gateway) bool {
			return h.router.GetPath(gateway.Name).IsEarlierRelease
		})}
	}
	return !h.formats.hasEarlierRelease
}
