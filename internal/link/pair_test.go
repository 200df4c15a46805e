package link

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

const (
	stationName  = "gs-1"
	tickInterval = 5 * time.Millisecond
	oneWayDelay  = 40 * time.Millisecond
	// testRateBPS is one full frame for each tick.
	testRateBPS = 2_400_000
)

type side struct {
	store    *linktest.Store
	counters Counters
}

// pair connects two endpoints through a relay, a backhaul without delay, and a channel that the test controls.
type pair struct {
	t             testing.TB
	scheduler     *loop.Scheduler
	ground, space side
	groundLink    *Ground
	spaceLink     *Space
	station       *relay.Relay
	// stationCounters has the uplink's repairs, and spaceHop the downlink's.
	stationCounters relay.Counters
	spaceHop        hop.Counters
	contacts        []Contact
	rates           airtime.Rates
	// routeFrame returns the delay of each copy of a frame that arrives. It may modify the frame.
	routeFrame func(sender *side, frame []byte) []time.Duration
	// holders has the station's memory, and any recorders. recorder, unless empty, takes the data segments.
	holders  modelHolders
	recorder string
	// lacksBackhaul cuts the station off from the leader.
	lacksBackhaul bool
	// filterData, unless nil, returns what the holder gets of a data segment, or nil.
	filterData func(holder string, sealed []byte) []byte
	// observeUpdate, unless nil, sees each update before the station.
	observeUpdate func(*segmentcache.Update)
	onTime        func(received fleet.Time, maxAge time.Duration)
}

func deliverOnce(*side, []byte) []time.Duration { return []time.Duration{oneWayDelay} }

func newPair(t testing.TB, seed uint64) *pair {
	p := &pair{t: t, scheduler: loop.NewScheduler(seed), routeFrame: deliverOnce, onTime: func(fleet.Time, time.Duration) {}}
	p.holders = modelHolders{stationName: {}}
	groundKeys, spaceKeys := linktest.NewKeys(t)
	p.ground.store, p.space.store = linktest.NewStore(t, p.scheduler), linktest.NewStore(t, p.scheduler)
	clock := fleet.ClockFunc(func() fleet.Time { return fleet.Time(p.getTime()) })
	p.groundLink = NewGround(GroundConfig{
		Config: p.ground.buildConfig(groundKeys), Fence: fleet.Fence{Epoch: 1, Term: 5}, Clock: clock, LastOrder: new(uint64), IsStagingEnabled: true, SendUpdate: p.applyUpdate,
		Holders: p.holders, FindStation: func(fleet.ContactID) string { return "" },
	})
	p.spaceLink = NewSpace(SpaceConfig{
		Config: p.space.buildConfig(spaceKeys), HopCounters: &p.spaceHop, DescribeBoot: func() session.Boot { return session.Boot{ID: 1, HasCounter: seed%2 == 1} },
		SetTime:       func(received fleet.Time, maxAge time.Duration) { p.onTime(received, maxAge) },
		GetTimeBounds: func() (earliest, latest fleet.Time) { return clock.Now(), clock.Now() },
	})
	p.setCarrier(1, testRateBPS, testRateBPS)
	loop.StartTicker(p.scheduler.NewLoop(), tickInterval, p.runTick)
	return p
}

func (s *side) buildConfig(keys session.Keys) Config {
	return Config{Keys: keys, Store: s.store, Counters: &s.counters, OnWork: func() {}}
}

// newConnectedPair returns a pair with an idle session.
func newConnectedPair(t testing.TB) *pair {
	p := newPair(t, 1)
	if p.scheduler.RunFor(time.Second); !p.groundLink.GetStatus().IsConfirmed || !p.spaceLink.channel.isConfirmed {
		t.Fatalf("status is %+v, expected a confirmed path at both ends", p.groundLink.GetStatus())
	}
	return p
}

func (p *pair) applyUpdate(_ string, update *segmentcache.Update) bool {
	if update.Grant != nil && update.Grant.IsEmpty() { // Its contact has ended, and p.station serves only the current one.
		status := &segmentcache.Status{Contact: update.Contact, Fence: update.Fence, Epoch: update.Epoch, UpdateCount: 1, IsEnded: true}
		p.scheduler.Schedule(0, func() { p.groundLink.ReceiveStatus(p.getTime(), stationName, status) })
		return true
	}
	if p.observeUpdate != nil {
		p.observeUpdate(update)
	}
	return p.station.ApplyUpdate(p.getTime(), update, math.MaxInt)
}

func (p *pair) changeLeader(term uint64) {
	config := p.groundLink.config
	config.Fence.Term, config.Store = term, p.groundLink.wholeStore
	p.ground.store.Restart()
	p.groundLink = NewGround(config)
}

func (p *pair) restartSpacecraft() {
	p.space.store.Restart()
	p.spaceLink = NewSpace(p.spaceLink.config)
}

func (p *pair) restartStation() {
	p.station = relay.New(&p.stationCounters, p.groundLink.config.Keys.Entropy)
}

func (p *pair) getTime() time.Duration { return time.Hour + p.scheduler.Now() }

// setCarrier starts a contact of ten minutes, or a gap if number is 0.
func (p *pair) setCarrier(number uint64, uplink, downlink airtime.Rate) {
	p.restartStation()
	p.holders[stationName].segments, p.holders[stationName].isReachable = nil, number != 0
	if p.contacts, p.rates = nil, (airtime.Rates{Send: uplink, Receive: downlink}); number != 0 {
		volumeBytes := uplink.CountBytes(10 * time.Minute)
		p.contacts = []Contact{{
			ID: fleet.ContactID(fmt.Sprint(number)), Station: stationName, End: fleet.Time(p.getTime() + 10*time.Minute),
			IsLocked: true, IsConnected: true, Rates: p.rates, PassBytes: volumeBytes, VolumeBytes: volumeBytes,
		}}
	}
}

func (p *pair) runTick() {
	now := p.getTime()
	conditions := relay.Conditions{Rates: p.rates, HasGateway: !p.lacksBackhaul, MayTransmit: true}
	if p.recorder != "" {
		conditions.RecorderTag = segment.ComputeHolderTag(p.recorder)
	}
	p.station.SetConditions(now, conditions)
	p.forwardDownlink(now)
	if status, _ := p.station.TakeStatus(now); status != nil {
		status.LimitBytes = math.MaxInt
		p.groundLink.ReceiveStatus(p.getTime(), stationName, status)
	}
	p.groundLink.Advance(now, p.contacts)
	frame, _ := p.groundLink.RepeatInitiation(now, p.rates.Send)
	if frame == nil {
		frame = p.station.AppendFrame(now, nil, math.MaxInt)
	}
	p.transmitFrame(&p.ground, frame, func(received []byte) { p.spaceLink.ReceiveFrame(p.getTime(), received) })
	p.spaceLink.Advance(now, airtime.Rates{Send: p.rates.Receive, Receive: p.rates.Send})
	p.transmitFrame(&p.space, p.spaceLink.AppendFrame(now, nil), func(received []byte) {
		if !p.station.ReceiveFrame(p.getTime(), received) {
			p.groundLink.ReceiveFrame(p.getTime(), received)
		}
	})
}

func (p *pair) forwardDownlink(now time.Duration) {
	for _, lane := range [...]hop.Lane{hop.LaneBulk, hop.LaneControl, hop.LaneCommand} {
		for kind, sealed := p.station.TakeSegment(lane); sealed != nil; kind, sealed = p.station.TakeSegment(lane) {
			if kind == relay.KindSession {
				if !p.lacksBackhaul {
					p.groundLink.ReceiveSegment(now, sealed)
				}
				continue
			}
			holder := cmp.Or(p.recorder, stationName)
			if kind == relay.KindUnrecordedData {
				holder = stationName
			}
			if p.filterData != nil {
				sealed = p.filterData(holder, sealed)
			}
			if sealed != nil {
				p.holders[holder].addSegment(sealed)
			}
		}
	}
	for _, name := range p.holders.ListHolders(0) {
		p.serveLeader(name, p.holders[name])
	}
}

func (p *pair) transmitFrame(sender *side, frame []byte, receive func([]byte)) {
	if len(frame) > fleet.MaxFrameBytes {
		p.t.Fatalf("frame length is %d, expected at most %d", len(frame), fleet.MaxFrameBytes)
	}
	if frame = bytes.Clone(frame); len(frame) == 0 {
		return
	}
	for _, delay := range p.routeFrame(sender, frame) {
		p.scheduler.Schedule(delay, func() { receive(bytes.Clone(frame)) })
	}
}

// openLiveStream opens a stream that must not be staged.
func (p *pair) openLiveStream(number uint64, priority fleet.Priority, byteCount uint64) {
	p.ground.store.OpenStream(number, 1, priority, byteCount)
	p.ground.store.UpdateStream(number, func(stream *linktest.Stream) { stream.StageableUntil = 0 })
}

// dropUplinkFrames drops the next frameCount frames with stream data from the ground.
func (p *pair) dropUplinkFrames(frameCount int) {
	p.routeFrame = func(sender *side, frame []byte) []time.Duration {
		if sender == &p.ground && frameCount > 0 && len(frame) > 200 {
			frameCount--
			return nil
		}
		return deliverOnce(sender, frame)
	}
}

func (p *pair) waitUntil(timeout time.Duration, description string, condition func() bool) {
	p.t.Helper()
	if !p.scheduler.RunUntil(timeout, condition) {
		p.t.Fatalf("timeout of %s while waiting for %s; counters are %+v and %+v", timeout, description, p.ground.counters, p.space.counters)
	}
}

func (p *pair) waitUntilDrained(timeout time.Duration) {
	p.t.Helper()
	p.waitUntil(timeout, "empty queues", func() bool { return p.ground.store.IsDrained() && p.space.store.IsDrained() })
}
