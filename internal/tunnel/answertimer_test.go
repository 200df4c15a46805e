package tunnel

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
)

func TestSilentPathTimesOutWithoutAnySentSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isPathUp atomic.Bool
		var pingCount, timeoutCount atomic.Int64
		p := newPort()
		p.answers.timeout, p.answers.onTimeout = clientAnswerTimeout, func() { timeoutCount.Add(1) }
		p.answers.sendProbe = func(tcpip.Address) {
			if pingCount.Add(1); isPathUp.Load() {
				p.answers.recordAnswer()
			}
		}
		checkPath := func(duration time.Duration) {
			for range duration / probeInterval {
				p.CheckSilentPath(clientAddress)
				time.Sleep(probeInterval)
			}
		}
		isPathUp.Store(true)
		if checkPath(35 * time.Second); pingCount.Load() != 3 || timeoutCount.Load() != 0 {
			t.Errorf("a working path had %d pings and %d timeouts, expected 3 and 0", pingCount.Load(), timeoutCount.Load())
		}
		isPathUp.Store(false)
		if checkPath(maxPathSilence); timeoutCount.Load() < 2 {
			t.Errorf("a dead path had %d timeouts, expected the 2 after which another gateway is tried", timeoutCount.Load())
		}
	})
}
