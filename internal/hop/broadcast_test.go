package hop

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

var testBroadcastKey = fleet.Key{1}

func TestForeignFramesDoNotDisturbABroadcast(t *testing.T) {
	const messageCount = 1000
	for name, test := range map[string]struct {
		foreignKey   fleet.Key
		hasSameID    bool
		keyArrivesAt time.Duration
	}{
		"forged":                        {},
		"forged with the ID":            {foreignKey: fleet.Key{2}, hasSameID: true},
		"replayed":                      {foreignKey: testBroadcastKey},
		"the station gets its key late": {keyArrivesAt: 1200 * time.Millisecond},
	} {
		source, counters := rand.NewChaCha8([32]byte{2}), &Counters{}
		sender, isMissing := NewBroadcast(0, 50e6, counters, source, session.SupportedVersions.Max, testBroadcastKey), map[string]bool{}
		for index := range messageCount {
			message := fmt.Appendf(nil, "%8000d", index)
			isMissing[string(message)] = true
			sender.Send(LaneBulk, message)
		}
		var listener Listener
		receiveFrame := func(now time.Duration, from *Connection) {
			key := testBroadcastKey
			if now < test.keyArrivesAt {
				key = fleet.Key{}
			}
			_ = listener.ReceiveFrame(now, 50e6, counters, key, from.AppendFrame(now, nil)) // The messages show what was accepted.
			for _, connection := range listener.Connections {
				for connection != nil && connection.CountReadyBytes(LaneBulk) > 0 {
					delete(isMissing, string(connection.TakeMessage(LaneBulk)))
				}
			}
		}
		for index := range 10_000 {
			now := time.Duration(index) * time.Millisecond
			if receiveFrame(now, sender); index%1000 != 500 {
				continue
			}
			for range 3 {
				foreign := NewBroadcast(now, 50e6, counters, source, session.SupportedVersions.Max, test.foreignKey)
				if test.hasSameID { // A far frame number would move the replay window past the real ones.
					foreign.prefix, foreign.sealer = sender.prefix, session.NewBroadcastChannel(test.foreignKey, sender.prefix)
					for range index + 20_000 {
						foreign.sealer.Seal(nil, nil)
					}
				}
				foreign.Send(LaneBulk, []byte("foreign"))
				receiveFrame(now, foreign)
			}
		}
		if len(isMissing) > 0 {
			t.Errorf("%s: %d of %d messages are missing, expected 0", name, len(isMissing), messageCount)
		}
	}
}
