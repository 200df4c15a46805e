package server

import "time"

// This file keeps an upgrade rolling. A replica exits at a logged command or field that it does not know.

const formatCheckInterval = time.Second

type formatCheck struct {
	hasEarlierRelease bool
	expiry            time.Duration
}

// mayLogNewFormats reports whether every gateway, or on board the installed executable, can apply what release 0.5 has added to the log.
func (h *Host) mayLogNewFormats() bool {
	if now := h.config.Loop.Now(); now >= h.formats.expiry && h.config.HasEarlierRelease != nil {
		h.formats = formatCheck{expiry: now + formatCheckInterval, hasEarlierRelease: h.config.HasEarlierRelease()}
	}
	return !h.formats.hasEarlierRelease
}
