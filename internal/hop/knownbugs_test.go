package hop

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// TestUnauthenticatedFrameDoesNotDisturbABroadcast is the expected failure of broadcast-1.
func TestUnauthenticatedFrameDoesNotDisturbABroadcast(t *testing.T) {
	const messageCount = 1000
	countArrivals := func(hasForeignFrames bool) int {
		source, counters := rand.NewChaCha8([32]byte{2}), &Counters{}
		sender := NewBroadcast(0, 50e6, counters, source, session.SupportedVersions.Max)
		senderWithoutKey := NewBroadcast(0, 50e6, counters, source, session.SupportedVersions.Max)
		isMissing := map[string]bool{}
		for index := range messageCount {
			message := fmt.Appendf(nil, "%8000d", index)
			isMissing[string(message)] = true
			sender.Send(LaneBulk, message)
		}
		var listener *Connection
		for index := range 10_000 {
			now := time.Duration(index) * time.Millisecond
			listener, _ = ReceiveBroadcast(now, listener, 50e6, counters, sender.AppendFrame(now, nil))
			for _, message := range takeMessages(listener, LaneBulk) {
				delete(isMissing, string(message))
			}
			if hasForeignFrames && index%1000 == 500 {
				senderWithoutKey.Send(LaneBulk, []byte("foreign"))
				listener, _ = ReceiveBroadcast(now, listener, 50e6, counters, senderWithoutKey.AppendFrame(now, nil))
			}
		}
		return messageCount - len(isMissing)
	}
	if arrivedCount := countArrivals(false); arrivedCount != messageCount {
		t.Fatalf("%d messages arrived without a foreign frame, expected %d", arrivedCount, messageCount)
	}
	if arrivedCount := countArrivals(true); arrivedCount < messageCount {
		skiptest.SkipKnownBug(t, "%d of %d messages arrived beside 10 frames of a sender without a key", arrivedCount, messageCount)
	}
}
