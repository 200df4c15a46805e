package modem

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

func TestP2ModemThatIsSlowerThanConfiguredStopsWithThePass(t *testing.T) {
	const passEnd, maxLateness = time.Minute, 2 * time.Second
	for _, configuredBPS := range []uint64{9600, 256_000, 2_000_000} {
		for _, speed := range []float64{1, 0.95, 0.8, 0.5, 0.25} {
			for _, latency := range []time.Duration{0, 300 * time.Millisecond} {
				f := newFixture()
				for _, side := range []*adapter{f.ground, f.onboard} {
					side.config.UplinkBPS, side.config.DownlinkBPS = configuredBPS, configuredBPS
				}
				f.uplink.rate, f.uplink.latency = airtime.Rate(float64(configuredBPS)*speed), latency
				f.downlink.rate, f.downlink.latency = airtime.Rate(configuredBPS), latency
				f.startPass("sat", passEnd, configuredBPS)
				loop.StartTicker(f.loops["gs"], airtime.Rate(configuredBPS).ComputeTime(1000), func() { f.sendUplink(buildBatch(1500)) })
				loop.StartTicker(f.loops["sat"], 100*time.Millisecond, func() { f.spacecraft.SendFrames(buildBatch(20)) })
				f.RunFor(passEnd + time.Second)
				usedShare := float64(f.uplink.rate.ComputeTime(f.uplink.transmittedBytes)) / float64(passEnd-time.Second)
				if f.uplink.idleAt > passEnd+maxLateness || usedShare < 0.95 {
					t.Errorf("%d bit/s, speed %g, latency %s: the modem transmits until %s, and uses %.3f of the airtime, expected at most %s and at least 0.95",
						configuredBPS, speed, latency, f.uplink.idleAt, usedShare, passEnd+maxLateness)
				}
			}
		}
	}
}
