package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

func TestTimeFromADelayedFrameComesWithABound(t *testing.T) {
	p := newPair(t, 1)
	var maxDelay, lastMaxAge time.Duration
	p.onTime = func(received fleet.Time, maxAge time.Duration) {
		delay := p.getTime() - time.Duration(received)
		if maxDelay, lastMaxAge = max(maxDelay, delay), maxAge; delay > maxAge {
			t.Errorf("a time that is %s old has maxAge %s", delay, maxAge)
		}
	}
	p.routeFrame = func(*side, []byte) []time.Duration {
		return []time.Duration{time.Second + time.Duration(p.scheduler.Random.Int64N(int64(time.Second)))}
	}
	p.scheduler.RunFor(10 * time.Second)
	p.routeFrame = deliverOnce
	if p.scheduler.RunFor(time.Minute); maxDelay < time.Second || lastMaxAge > 2*timeSyncInterval {
		t.Errorf("the longest delay is %s and the last maxAge %s, expected over 1s and at most %s", maxDelay, lastMaxAge, 2*timeSyncInterval)
	}
}

func TestLostTimeIsSentAgain(t *testing.T) {
	p := newConnectedPair(t)
	hasTime, nextSyncAt := false, p.groundLink.channel.nextSyncAt
	p.onTime = func(fleet.Time, time.Duration) { hasTime = true }
	p.routeFrame = func(sender *side, frame []byte) []time.Duration {
		if p.groundLink.channel.nextSyncAt == nextSyncAt {
			return deliverOnce(sender, frame)
		}
		p.routeFrame = deliverOnce
		return nil
	}
	p.waitUntil(timeSyncInterval+2*time.Second, "the time", func() bool { return hasTime })
}

// newPairAfterHandshakeOutage returns a pair that has lost all uplink frames for 7 s since the handshake, with downlink bytes queued.
func newPairAfterHandshakeOutage(t *testing.T) *pair {
	p := newPair(t, 1)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 200)
	p.waitUntil(time.Second, "the initiation", func() bool { return p.spaceLink.responder.Candidate != nil })
	p.routeFrame = func(sender *side, frame []byte) []time.Duration {
		if sender == &p.ground {
			return nil
		}
		return deliverOnce(sender, frame)
	}
	p.scheduler.RunFor(7 * time.Second)
	p.routeFrame = deliverOnce
	return p
}

func TestP5OutageAfterTheHandshakeDoesNotProlongLifetimes(t *testing.T) {
	p := newPairAfterHandshakeOutage(t)
	var firstMaxAge time.Duration
	p.onTime = func(_ fleet.Time, maxAge time.Duration) {
		if firstMaxAge != 0 {
			return
		}
		firstMaxAge = maxAge
		if limit := readStream(p.space.store, 3).SendLimit; limit != 0 {
			t.Errorf("SendLimit is %d before the first SetTime, expected 0", limit)
		}
	}
	if p.waitUntilDrained(10 * time.Second); firstMaxAge == 0 || firstMaxAge > time.Second {
		t.Errorf("the first maxAge is %s, expected above 0 and at most 1s", firstMaxAge)
	}
}

func TestImpreciseFirstTimeIsUsedIfThePassEnds(t *testing.T) {
	p := newPairAfterHandshakeOutage(t)
	p.waitUntil(10*time.Second, "an imprecise time", func() bool { return p.spaceLink.postponedTime != nil })
	p.routeFrame = func(*side, []byte) []time.Duration { return nil }
	p.setCarrier(0, 0, 0)
	hasTime := false
	p.onTime = func(received fleet.Time, maxAge time.Duration) {
		hasTime = true
		if age := p.getTime() - time.Duration(received); age < 0 || age > maxAge {
			t.Errorf("a time that is %s old has maxAge %s", age, maxAge)
		}
	}
	p.waitUntil(maxFirstTimeTimeout+time.Second, "the time", func() bool { return hasTime })
}

func TestSpacecraftFollowsACorrectionAndKeepsPermitsEnded(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 100)
	p.routeFrame = func(*side, []byte) []time.Duration { return nil }
	var keptSegment []byte
	p.observeUpdate = func(update *segmentcache.Update) {
		if len(update.Entries) > 0 {
			keptSegment = update.Entries[0].Segment
		}
	}
	p.waitUntil(time.Second, "a staged segment", func() bool { return keptSegment != nil })
	p.observeUpdate = nil
	from := p.spaceLink.stations[0]
	// The spacecraft's clock is now an hour ahead of the next leader's.
	offset := time.Hour
	p.spaceLink.config.GetTimeBounds = func() (earliest, latest fleet.Time) {
		return fleet.Time(p.getTime() + offset), fleet.Time(p.getTime() + offset)
	}
	p.onTime = func(fleet.Time, time.Duration) { offset = 0 }
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.changeLeader(6)
	p.routeFrame = deliverOnce
	p.waitUntil(5*time.Second, "the corrected time", func() bool { return offset == 0 })
	if err := p.spaceLink.receiveStagedSegment(from, from.permits[0], keptSegment); err != nil || !from.changedStreams[2].IsRefused {
		t.Errorf("a segment of an ended permit gave error %v and progress %+v, expected a refusal", err, from.changedStreams[2].GetProgress())
	}
	p.waitUntilDrained(5 * time.Second)
}
