package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestShortSlowUplinkOnlyPassIsEstimatedToCarryWhatItDoes(t *testing.T) {
	for _, test := range []struct {
		endTime                  float64
		streamCount, streamBytes uint64
	}{{47, 1, 20_000}, {34, 10, 1000}} {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, test.endTime, 9600, 0, 10, 0})
		f.runUntil(4)
		estimate, _ := f.plan.EstimateDelivery("sat-1", f.Now(), test.streamCount*test.streamBytes)
		for range test.streamCount - 1 {
			f.openStream(f.groundStore, 1, fleet.PriorityNormal, test.streamBytes)
		}
		last := f.openStream(f.groundStore, 1, fleet.PriorityNormal, test.streamBytes)
		f.runUntil(12)
		delay := f.measureDelay(func() bool { return f.countDurableBytes(last) == float64(test.streamBytes) })
		f.assertRange(fmt.Sprintf("error of the estimate at %+v", test), estimate.Sub(toTime(12+delay)).Seconds(), -1, 4)
	}
}
