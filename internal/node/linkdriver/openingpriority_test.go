package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestOpeningHasThePriorityOfTheStreamsThatWaitForIt(t *testing.T) {
	for _, isCommandDemoted := range []bool{false, true} {
		f := newFixture(t, 1, earlierPass, buildPass("gs-2", 20, 40))
		f.runUntil(10)
		f.openStream(f.groundStore, 1, fleet.PriorityNormal, 1e9)
		numbers := []uint64{f.openLiveStream(1, 100e3, 1000), f.openLiveStream(1, 100e3, 1000), f.openStream(f.groundStore, 1, fleet.PriorityNormal, 200)}
		for index, number := range numbers {
			f.groundStore.UpdateStream(number, func(stream *linktest.Stream) {
				if stream.IsReleased = true; index > 0 {
					stream.Report.After = numbers[index-1]
				}
			})
		}
		f.runUntil(15)
		for index, number := range numbers {
			if index < 2 || isCommandDemoted {
				f.groundStore.UpdateStream(number, func(stream *linktest.Stream) { stream.Priority = fleet.PriorityBulk })
			}
		}
		f.runUntil(22)
		minBytes, maxBytes := 1.0, float64(custody.OpeningBytes)
		if isCommandDemoted {
			minBytes, maxBytes = 0, 0
		}
		for _, number := range numbers[:2] {
			f.assertRange(fmt.Sprintf("bytes of the bulk stream %d with isCommandDemoted %t", number, isCommandDemoted), f.countDurableBytes(number), minBytes, maxBytes)
		}
	}
}
