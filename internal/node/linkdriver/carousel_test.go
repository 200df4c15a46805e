package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// BenchmarkCarousel prints the MB in order on the ground after each of six receive-only passes of 20 s at 4 Mbit/s. Only the first has a fault.
func BenchmarkCarousel(b *testing.B) {
	defer func() { link.CarouselShareDivisor = 0 }()
	for _, link.CarouselShareDivisor = range []int{0, 8, 4, 2} {
		for _, fault := range []string{"none", "fade", "fade with a recorder", "slow backhaul"} {
			passes := []pass{buildPass("gs-2", 1, 4)}
			for index := range 6 {
				passes = append(passes, pass{"gs-1", float64(10 + 30*index), float64(30 + 30*index), 0, 4_000_000, 10, 0})
			}
			f := newFixture(b, 1, passes...)
			switch fault {
			case "fade with a recorder":
				f.addRecorder()
				fallthrough
			case "fade":
				f.addFade("gs-1", 19, 20)
			case "slow backhaul":
				f.backhauls["gs-1"] = transport.Conditions{RateBytesPerSecond: 2.5e6 / 8}
			}
			f.runUntil(6)
			f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 100e6)
			var totals []float64
			for index := range 6 {
				f.runUntil(float64(36 + 30*index))
				delete(f.backhauls, "gs-1")
				totals = append(totals, float64(f.groundStore.ReceivedBytes)/1e6)
			}
			fmt.Printf("divisor %d, %s: %.1f\n", link.CarouselShareDivisor, fault, totals)
		}
	}
}
