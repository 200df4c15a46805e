package holder

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/store"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	testKeyID    = 7
	segmentBytes = 20_000
	// backhaulRate is in bytes a second, for each gateway.
	backhaulRate = 2.5e6
)

var testCarrier = &store.Carrier{Station: "gs-1", Contact: "c1"}

// fixture runs a holder on a disk, and gateways with real fetchers, in virtual time.
type fixture struct {
	*Holder
	t         testing.TB
	scheduler *loop.Scheduler
	memory    *transport.Memory
	gateways  map[string]*gateway
	isClosed  bool
	// next has the first position of each stream that the gateways lack. They commit at once.
	next map[uint64]uint64
}

// gateway fetches one spacecraft. It implements segment.Network and segment.Consumer.
type gateway struct {
	*fixture
	name                    string
	loop                    *loop.Virtual
	network                 transport.Network
	fetcher                 *segment.Fetcher
	offered                 []fleet.SpacecraftID
	acceptedBytes, gapCount uint64
	backlogBytes            int
	inventory               segment.Inventory
	// altersLabels replaces each segment with zeros.
	altersLabels bool
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, scheduler: loop.NewScheduler(1), gateways: map[string]*gateway{}, next: map[uint64]uint64{}}
	f.memory = transport.NewMemory(f.scheduler)
	f.memory.GetConditions = func(_, _ transport.Peer) transport.Conditions {
		return transport.Conditions{Delay: 40 * time.Millisecond, RateBytesPerSecond: backhaulRate}
	}
	nodeLoop := f.scheduler.NewLoop()
	nodeLoop.MaxBackgroundDelay = 4 * time.Millisecond
	segments, err := store.Open(store.Config{Loop: nodeLoop, FS: vfs.NewMemory(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	f.Holder = New(Config{
		Loop: nodeLoop, Network: f.memory.AddNode(transport.Peer{Name: "holder", Role: fleet.RoleRecorder}, nodeLoop), Store: segments,
		ListGateways: func() []string { return slices.Sorted(maps.Keys(f.gateways)) },
		GetDeadline:  func(fleet.SpacecraftID) fleet.Time { return map[bool]fleet.Time{false: 1}[f.isClosed] },
	})
	return f
}

// startGateway starts the leader with term, or with streams a client's gateway.
func (f *fixture) startGateway(spacecraft fleet.SpacecraftID, term uint64, streams ...uint64) *gateway {
	g := &gateway{fixture: f, name: fmt.Sprint("gateway-", len(f.gateways)+1), loop: f.scheduler.NewLoop()}
	f.gateways[g.name], g.network = g, f.memory.AddNode(transport.Peer{Name: g.name, Role: fleet.RoleGateway}, g.loop)
	config := segment.FetcherConfig{Network: g, Consumer: g, Spacecraft: spacecraft, Fence: fleet.Fence{Term: term}, KeyID: testKeyID}
	if streams != nil {
		config.ListStreams = func() []uint64 { return streams }
	}
	g.fetcher = segment.NewFetcher(config)
	g.network.SetHandler(transport.ProtocolHolder, func(_ transport.Peer, message []byte) {
		switch radio.GetKind(message) {
		case segment.KindOffer:
			offer, _ := radio.DecodeValue[segment.Offer](message)
			g.offered = offer.Spacecraft
		case segment.KindInventory:
			g.inventory, _ = radio.DecodeValue[segment.Inventory](message)
		default:
			delivery, err := segment.DecodeDelivery(message)
			if err != nil || len(delivery.Segments) > 0 && (delivery.Station != testCarrier.Station || delivery.Contact != testCarrier.Contact) {
				f.t.Fatalf("the delivery names %q and %q (%v), expected %v", delivery.Station, delivery.Contact, err, testCarrier)
			}
			for index, sealed := range delivery.Segments {
				if g.altersLabels {
					delivery.Segments[index] = make([]byte, len(sealed))
				}
			}
			g.fetcher.ReceiveDelivery(g.loop.Now(), "holder", delivery)
		}
		g.fetcher.Advance(g.loop.Now())
	})
	loop.StartTicker(g.loop, 10*time.Millisecond, func() { g.fetcher.Advance(g.loop.Now()) })
	return g
}

func (g *gateway) ListHolders(spacecraft fleet.SpacecraftID) []string {
	if slices.Contains(g.offered, spacecraft) {
		return []string{"holder"}
	}
	return nil
}

func (g *gateway) IsSaturated() bool { return false }

func (g *gateway) IsHolderReachable(uint32) bool { return true }

func (g *gateway) SendRequest(holder string, request *segment.Request) {
	g.network.Send(holder, transport.ProtocolHolder, transport.ClassUrgent, radio.EncodeValue(segment.KindRequest, request))
}

func (g *gateway) SendQuery(holder string, query *segment.Query) {
	g.network.Send(holder, transport.ProtocolHolder, transport.ClassUrgent, radio.EncodeValue(segment.KindQuery, query))
}

func (g *gateway) ReceiveSegment(_ *segment.Delivery, label *segment.Label, _ []byte, _ int) segment.Result {
	next := g.next[label.Stream]
	if label.Start > next {
		g.gapCount++
		return segment.ResultGap
	}
	g.next[label.Stream], g.acceptedBytes = max(next, label.End), g.acceptedBytes+max(next, label.End)-next
	return segment.ResultAccepted
}

func (g *gateway) GetPosition(stream uint64) segment.Position {
	return segment.Position{Stream: stream, Committed: g.next[stream], Next: g.next[stream]}
}

func (g *gateway) CountBacklogBytes() int { return g.backlogBytes }

// addRange adds the segments of label.Range, under testKeyID by default.
func (f *fixture) addRange(spacecraft fleet.SpacecraftID, label segment.Label) {
	for end := label.End; label.Start < end; label.Start += segmentBytes {
		label.End, label.KeyID = min(label.Start+segmentBytes, end), max(label.KeyID, testKeyID)
		f.AddSegment(1, spacecraft, testCarrier, append(label.AppendTo(nil), make([]byte, label.End-label.Start)...))
	}
}

func newLabel(stream, start, end uint64) segment.Label {
	return segment.Label{Range: segment.Range{Stream: stream, Start: start, End: end}, Customer: 1}
}

func (f *fixture) requireBetween(description string, actual uint64, minimum, maximum float64) {
	f.t.Helper()
	if float64(actual) < minimum || float64(actual) > maximum {
		f.t.Fatalf("%s is %d, expected %.0f to %.0f", description, actual, minimum, maximum)
	}
}

func TestBacklogFillsTheBackhaulAndIsReleased(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 0, 30e6))
	f.scheduler.RunFor(time.Minute)
	leader := f.startGateway(1, 1)
	f.scheduler.RunFor(11 * time.Second)
	f.requireBetween("the position after an offer's interval and 10 s", f.next[1], 0.98*10*backhaulRate, 11*backhaulRate)
	f.scheduler.RunFor(10 * time.Second)
	f.requireBetween("the sent bytes", f.Counters.SentBytes, 30e6, 30.1e6)
	if f.next[1] != 30e6 || f.store.GetSpace().UsedBytes > 0 || len(leader.offered)+len(f.spacecraft) > 0 {
		t.Errorf("the position is %d, with %d bytes on disk and the offer %v; expected 30,000,000 and nothing left", f.next[1], f.store.GetSpace().UsedBytes, leader.offered)
	}
}

func TestOrderIsPriorityThenCustomerShareThenAwaited(t *testing.T) {
	f := newFixture(t)
	add := func(stream, byteCount uint64, customer fleet.CustomerID, priority fleet.Priority, isAwaited bool) {
		f.addRange(1, segment.Label{Range: segment.Range{Stream: stream, End: byteCount}, Customer: customer, Priority: priority, IsAwaited: isAwaited})
	}
	add(1, 30e6, 1, fleet.PriorityBulk, false)
	add(2, 30e6, 1, fleet.PriorityNormal, false)
	add(3, 30e6, 1, fleet.PriorityNormal, true)
	add(4, 30e6, 2, fleet.PriorityNormal, false)
	f.startGateway(1, 1)
	f.scheduler.RunFor(5 * time.Second)
	f.requireBetween("the progress of customer 1's other streams", f.next[1]+f.next[2], 0, 0)
	f.requireBetween("the progress of its awaited stream", f.next[3], 0.95*float64(f.next[4]), 1.05*float64(f.next[4]))
	add(5, 1e6, 1, fleet.PriorityExpedited, false)
	f.scheduler.RunFor(time.Second)
	f.requireBetween("the progress of an expedited stream in 1 s", f.next[5], 1e6, 1e6)
}

func TestGapIsNotCrossedAgainAfterARewind(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 0, 100_000))
	f.addRange(1, newLabel(1, 200_000, 20e6))
	leader := f.startGateway(1, 1)
	f.scheduler.RunFor(5 * time.Second)
	f.requireBetween("the bytes sent with a gap", f.Counters.SentBytes, 100_000, 0.5*backhaulRate)
	f.requireBetween("the backlog behind the gap", f.GetBacklog(1).LeaderBytes, 0, 0)
	leader.SendQuery("holder", &segment.Query{Spacecraft: 1, ID: 9, KeyID: testKeyID, Ranges: []segment.Range{{Stream: 1, End: 1e6}, {Stream: 2, End: 1e6}}})
	if f.scheduler.RunFor(time.Second); leader.inventory.QueryID != 9 || !slices.Equal(leader.inventory.Ranges, []segment.Range{{Stream: 1, Start: 200_000, End: 1e6}}) {
		t.Errorf("the inventory is %+v, expected stream 1 from 200,000 to 1,000,000", leader.inventory)
	}
	f.addRange(1, newLabel(1, 95_000, 205_000))
	f.scheduler.RunFor(10 * time.Second)
	f.requireBetween("the position after the gap was filled", f.next[1], 20e6, 20e6)
}

func TestGapThatIsFilledInStepsIsNotCrossedAfterEach(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 1e6, 20e6))
	leader := f.startGateway(1, 1)
	f.scheduler.RunFor(2 * time.Second)
	gapCount := leader.gapCount
	for start := uint64(0); start < 1e6; start += 200_000 {
		f.requireBetween("the segments that followed the gap again", leader.gapCount-gapCount, 0, 0)
		f.addRange(1, newLabel(1, start, start+100_000))
		f.requireBetween("the backlog before the gap", f.GetBacklog(1).LeaderBytes, 100_000, 100_000)
		f.addRange(1, newLabel(1, start+100_000, start+200_000))
		f.scheduler.RunFor(time.Second)
	}
	f.scheduler.RunFor(10 * time.Second)
	f.requireBetween("the position after the gap was filled", f.next[1], 20e6, 20e6)
}

func TestStreamFollowsClientsAndLeaders(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 0, 60e6))
	f.addRange(1, newLabel(2, 0, 60e6))
	requireReceiver := func(description string, expected *gateway) {
		t.Helper()
		f.scheduler.RunFor(segment.LeaderTimeout + time.Second)
		position, acceptedBytes := f.next[1], expected.acceptedBytes
		f.scheduler.RunFor(time.Second)
		f.requireBetween("the progress of stream 1 "+description, f.next[1]-position, 0.9*backhaulRate, 1.1*backhaulRate)
		f.requireBetween("the bytes of "+expected.name, expected.acceptedBytes-acceptedBytes, float64(f.next[1]-position), 1.1*backhaulRate)
	}
	first := f.startGateway(1, 1)
	requireReceiver("at the first leader", first)
	client := f.startGateway(1, 1, 1)
	requireReceiver("at a client's gateway", client)
	client.loop.Pause()
	requireReceiver("after that has stopped", first)
	second := f.startGateway(1, 2)
	requireReceiver("with a higher fence", second)
	second.loop.Pause()
	requireReceiver("after the new leader has stopped", first)
}

func TestLostMessagesCostOnlyTime(t *testing.T) {
	f := newFixture(t)
	f.memory.Route = func(_, _ transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
		return 0, f.scheduler.Random.IntN(20) > 0
	}
	for stream := range uint64(200) {
		f.addRange(1, newLabel(1+stream, 0, 50_000))
	}
	leader := f.startGateway(1, 1)
	f.scheduler.RunFor(time.Minute)
	f.requireBetween("the accepted bytes", leader.acceptedBytes, 10e6, 10e6)
	f.requireBetween("the held bytes", f.countHeldBytes(1), 0, 0)
}

func TestNothingIsSentWithoutCreditOrAfterTheDeadline(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 0, 1e6))
	leader := f.startGateway(1, 1)
	leader.backlogBytes = 1 << 30
	f.scheduler.RunFor(3 * time.Second)
	leader.backlogBytes, f.isClosed = 0, true
	f.scheduler.RunFor(3 * time.Second)
	f.requireBetween("the sent bytes", f.Counters.SentBytes, 0, 0)
	f.requireBetween("the backlog", f.GetBacklog(1).LeaderBytes, 1e6, 1e6)
	f.isClosed = false
	f.scheduler.RunFor(time.Second)
	f.requireBetween("the position", f.next[1], 1e6, 1e6)
}

func TestSegmentsUnderAnotherKeyAreDeletedOnlyBesideALeader(t *testing.T) {
	f, stale := newFixture(t), newLabel(1, 0, 100_000)
	stale.KeyID = testKeyID + 1
	f.addRange(1, stale)
	f.scheduler.RunFor(2 * staleKeyTimeout)
	f.startGateway(1, 1)
	f.scheduler.RunFor(staleKeyTimeout - time.Second)
	f.requireBetween("the held bytes before the timeout", f.countHeldBytes(1), 100_000, 100_000)
	f.scheduler.RunFor(3 * time.Second)
	f.requireBetween("the held and the sent bytes", f.countHeldBytes(1)+f.Counters.SentBytes, 0, 0)
}

func TestReportPromisesOnlySegmentsUnderTheKeyOfALeader(t *testing.T) {
	f, stale := newFixture(t), newLabel(1, 0, 100_000)
	stale.KeyID, f.isClosed = testKeyID+1, true
	f.addRange(1, stale)
	f.addRange(1, newLabel(2, 0, 40_000))
	if list := f.ListHeld(1); len(list) != 2 || !list[0].IsStalled || !list[1].IsStalled {
		t.Errorf("without a leader the list is %+v, expected both keys with IsStalled", list)
	}
	f.startGateway(1, 1)
	f.scheduler.RunFor(2 * time.Second)
	if list := f.ListHeld(1); len(list) != 1 || list[0].ByteCount != 40_000 || list[0].IsStalled {
		t.Errorf("with a leader the list is %+v, expected only the 40,000 bytes under its key", list)
	}
}

func TestSegmentsAreStalledWhileTheLeaderTakesNone(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 0, 100_000_000))
	leader := f.startGateway(1, 1)
	for _, backlogBytes := range []int{0, 1 << 30, 0} {
		leader.backlogBytes = backlogBytes
		f.scheduler.RunFor(stallTimeout + 5*time.Second)
		if list := f.ListHeld(1); len(list) != 1 || list[0].IsStalled != (backlogBytes > 0) {
			t.Errorf("with a backlog of %d bytes at the leader, the list is %+v, expected IsStalled to be %t", backlogBytes, list, backlogBytes > 0)
		}
	}
}

func TestNewLeaderDoesNotEndAStall(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 0, 100_000))
	f.isClosed = true
	for term := range uint64(4) {
		f.startGateway(1, 1+term)
		f.scheduler.RunFor(stallTimeout / 3)
	}
	if list := f.ListHeld(1); len(list) != 1 || !list[0].IsStalled {
		t.Errorf("after four leaders without a commit, the list is %+v, expected IsStalled", list)
	}
}

func TestLimitDropsBlockedBytesBeforeSendableOnes(t *testing.T) {
	f := newFixture(t)
	f.addRange(1, newLabel(1, 100_000, 4_100_000))
	f.startGateway(1, 1)
	f.scheduler.RunFor(2 * time.Second)
	f.addRange(1, newLabel(2, 0, 3e6))
	f.LimitSpacecraft(1, 4e6)
	blocked := f.store.GetStream(1, store.StreamKey{KeyID: testKeyID, Number: 1})
	f.requireBetween("the end of the blocked stream", blocked.GetEnd(), 600_000, 600_000)
	f.requireBetween("the backlog", f.GetBacklog(1).LeaderBytes, 3e6, 3e6)
	f.LimitSpacecraft(1, 0)
	f.requireBetween("the held bytes with a limit of 0", f.countHeldBytes(1)+f.GetBacklog(1).LeaderBytes, 0, 0)
}

func FuzzMessages(f *testing.F) {
	f.Add(radio.EncodeValue(segment.KindRequest, segment.Request{Spacecraft: 1, IsLeader: true, KeyID: testKeyID, LimitBytes: 1e6, Positions: []segment.Position{{Stream: 1, Committed: 5, Next: 9}}}))
	f.Add(radio.EncodeValue(segment.KindQuery, segment.Query{Spacecraft: 1, KeyID: testKeyID, Ranges: []segment.Range{{Stream: 1, Start: 9, End: 5}}}))
	f.Add(slices.Concat((&segment.Delivery{Station: "gs-1", Segments: [][]byte{{1}, {2, 3}}}).Encode()...))
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = segment.DecodeDelivery(message)
		fixture := newFixture(t)
		fixture.addRange(1, newLabel(1, 0, 50_000))
		fixture.AddSegment(1, 1, testCarrier, message)
		fixture.handleMessage("gateway-1", message)
		fixture.scheduler.RunFor(segment.LeaderTimeout + time.Second)
		if subscriptions := fixture.spacecraft[1]; subscriptions != nil && len(subscriptions.subscriptions) > 0 {
			t.Error("a subscription outlived its timeout")
		}
	})
}

func TestStreamWhoseLabelTheLeaderNeverReadIsSentAgain(t *testing.T) {
	f := newFixture(t)
	leader := f.startGateway(1, 1)
	leader.altersLabels = true
	f.addRange(1, newLabel(1, 0, segmentBytes))
	f.scheduler.RunFor(stallTimeout / 2)
	f.requireBetween("the bytes sent with an altered label", f.Counters.SentBytes, segmentBytes, 1.1*segmentBytes)
	leader.altersLabels = false
	if f.scheduler.RunFor(3 * stallTimeout); f.next[1] != segmentBytes || f.store.GetSpace().UsedBytes > 0 {
		t.Errorf("the position is %d, with %d bytes on disk; expected %d and none", f.next[1], f.store.GetSpace().UsedBytes, segmentBytes)
	}
}
