package connect

import (
	"syscall"
	"testing"
	"time"
)

func TestWaitingToolIsResetAlthoughTheRSTWasLost(t *testing.T) {
	f := startFixture(t)
	f.session.keepaliveInterval = time.Second
	local := requireValue(f.session.DialContext(t.Context(), "tcp", "sat-001:80"))
	defer func() { _ = local.Close() }()
	_ = local.SetDeadline(time.Now().Add(testTimeout))
	remote := requireValue(f.listener.Accept())
	f.activeIndex.Store((f.activeIndex.Load() + 1) % 3) // That server has no session, so it drops the RST.
	remote.(interface{ Abort() }).Abort()
	expectEnd(t, local, syscall.ECONNRESET)
}
