package link

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// recordOpening delivers stream 2, and returns an update with which any station could transmit its opening again.
func (p *pair) recordOpening() (replay segmentcache.Update) {
	p.observeUpdate = func(update *segmentcache.Update) {
		replay.Grant, replay.Entries = cmp.Or(update.Grant, replay.Grant), append(replay.Entries, update.Entries...)
	}
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 200)
	p.waitUntilDrained(2 * time.Second)
	p.observeUpdate, replay.Entries[0].Pieces = nil, []segmentcache.Piece{{Stream: 99, End: 1}}
	return replay
}

func (p *pair) replayUpdate(replay segmentcache.Update) {
	p.contacts = nil
	p.restartStation()
	transmittedBytes := p.stationCounters.Spool.TransmittedBytes
	p.applyUpdate("", &replay)
	if p.scheduler.RunFor(time.Second); p.stationCounters.Spool.TransmittedBytes == transmittedBytes {
		p.t.Fatal("the station did not transmit the recorded segment")
	}
}

func TestP1ReplayedOpeningCreatesNothing(t *testing.T) {
	for name, prepare := range map[string]func(*pair){
		"closed": func(p *pair) {
			p.spaceLink.tombstones.RecordCloses(p.spaceLink.channel.fence, &chunk.Content{Order: 1000, Reports: []custody.Report{{Number: 2, IsClosed: true}}})
		},
		"closed and forgotten": func(p *pair) {
			for number := range uint64(inbound.MaxTombstoneCount + 5) {
				p.spaceLink.tombstones.RecordCloses(p.spaceLink.channel.fence, &chunk.Content{Order: 1000 + number, Reports: []custody.Report{{Number: 2 + number, IsClosed: true}}})
			}
		},
		"permit ended": func(p *pair) {
			p.spaceLink.config.GetTimeBounds = func() (earliest, latest fleet.Time) { return 0, fleet.Time(2 * time.Hour) }
		},
		"restarted": (*pair).restartSpacecraft,
		"control":   nil,
	} {
		p := newConnectedPair(t)
		replay := p.recordOpening()
		if prepare != nil {
			prepare(p)
		}
		p.scheduler.RunFor(2 * time.Second)
		delete(p.space.store.Streams, 2)
		p.spaceLink.refreshStream(2)
		if p.replayUpdate(replay); (p.space.store.Streams[2] != nil) != (prepare == nil) {
			t.Errorf("%s: the stream on board is %+v", name, p.space.store.Streams[2])
		}
	}
}

// The store fails the test if it gets an older report.
func TestStaleStagedReportIsIgnored(t *testing.T) {
	p := newConnectedPair(t)
	replay := p.recordOpening()
	p.changeLeader(6)
	*p.groundLink.config.LastOrder = 0
	p.ground.store.AppendBytes(2, 100e3)
	p.waitUntilDrained(3 * time.Second)
	if p.replayUpdate(replay); p.space.store.Streams[2].PeerReport.Saved != 100_200 {
		t.Errorf("the report on board is %+v, expected Saved 100200", p.space.store.Streams[2].PeerReport)
	}
}

func TestStationSeesNoStreamBytes(t *testing.T) {
	p := newConnectedPair(t)
	replay := p.recordOpening()
	p.ground.store.Streams[2].SendStart = 0
	if bytes.Contains(wire.Encode(replay), p.ground.store.ReadStream(2, 0, 16)) {
		t.Error("an update has the stream's bytes")
	}
	if _, err := p.spaceLink.config.Keys.OpenPermit(replay.Grant.Permit, replay.Grant.HopKey); err == nil {
		t.Error("the hop key opened the permit")
	}
}

func TestMixedVersions(t *testing.T) {
	current := session.SupportedVersions.Max
	newer := session.Versions{Min: current, Max: current + 1}
	for _, test := range []struct {
		ground, space   session.Versions
		refusingVersion uint8
	}{{ground: newer}, {space: newer}, {ground: session.Versions{Min: current + 1, Max: current + 2}, refusingVersion: current}} {
		p := newPair(t, 1)
		p.groundLink.config.Keys.Versions, p.spaceLink.config.Keys.Versions = test.ground, test.space
		p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 50e3)
		p.scheduler.RunFor(2 * time.Second)
		if status := p.groundLink.GetStatus(); status.RefusingVersion != test.refusingVersion || p.ground.store.IsDrained() != (test.refusingVersion == 0) {
			t.Errorf("with versions %+v, the status is %+v and IsDrained is %t", test, status, p.ground.store.IsDrained())
		}
	}
}

var updatesGolden = flag.Bool("update", false, "write the golden frames of the current version")

// TestGoldenFrames pins every kind of frame. A change of their bytes needs a new version.
func TestGoldenFrames(t *testing.T) {
	groundKeys, spaceKeys := linktest.NewKeys(t)
	version, fence, rates := session.SupportedVersions.Max, fleet.Fence{Epoch: 1, Term: 5}, airtime.Rates{Send: 1e9, Receive: 1e9}
	initiator, _ := session.NewInitiator(&groundKeys, session.Initiation{Fence: fence, Time: 7})
	response, _ := new(session.Responder).Respond(&spaceKeys, initiator.Frame, nil, func() session.Boot {
		return session.Boot{ID: 3, Uptime: time.Hour, HasCounter: true, Secret: fleet.Key{4}, SoftwareVersion: "v1"}
	})
	established, _, _ := initiator.Finish(response)
	segment, _ := established.Seal(nil, buildSampleSegment())
	permit, _ := groundKeys.SealPermit(session.Permit{Fence: fence, End: 9, Contact: "contact"}, version, fleet.Key{4})
	staged, _ := permit.Channel.Seal(nil, []byte("staged"))
	station := relay.New(&relay.Counters{}, groundKeys.Entropy)
	station.SetConditions(time.Hour, relay.Conditions{Rates: rates, HasGateway: true, IsEnding: true, MayTransmit: true})
	station.ApplyUpdate(time.Hour, &segmentcache.Update{
		Grant: &segmentcache.Grant{Version: version, Permit: permit.Sealed, HopKey: permit.HopKey}, Entries: []segmentcache.Entry{{Pieces: []segmentcache.Piece{{End: 1}}, Segment: staged}},
	}, math.MaxInt)
	frames := [][]byte{initiator.Frame, response, noSessionHint, segment}
	for range 3 {
		frames = append(frames, station.AppendFrame(time.Hour, nil, math.MaxInt))
	}
	hello, _ := hop.ParseHello(bytes.Clone(frames[4]))
	acceptor, _ := hop.Accept(time.Hour, rates, &hop.Counters{}, spaceKeys.Entropy, hello, permit.HopKey)
	_ = acceptor.ReceiveFrame(time.Hour, bytes.Clone(frames[5]))
	acceptor.Send(hop.LaneControl, relay.Feedback{IsSelected: true, Progress: []segmentcache.Progress{{Stream: 2, Position: 9, IsPaused: true}}}.Encode())
	broadcast := hop.NewBroadcast(time.Hour, rates.Send, &hop.Counters{}, spaceKeys.Entropy, version, fleet.Key{1})
	broadcast.Send(hop.LaneBulk, []byte("broadcast"))
	frames = append(frames, acceptor.AppendFrame(time.Hour, nil), acceptor.AppendFrame(time.Hour, nil), broadcast.AppendFrame(time.Hour, nil), broadcast.AppendFrame(2*time.Hour, nil))
	var actual []byte
	for index, name := range strings.Fields("initiation response hint segment hello state staged welcome feedback broadcast parity") {
		actual = fmt.Appendf(actual, "%s %x\n", name, frames[index])
	}
	path := fmt.Sprintf("testdata/frames-%d.golden", version)
	if *updatesGolden {
		_ = os.WriteFile(path, actual, 0o644)
	}
	if expected, err := os.ReadFile(path); !bytes.Equal(actual, expected) {
		t.Errorf("the frames differ from %s (error %v):\n%s", path, err, actual)
	}
}

func TestSegmentsOfARevokedKeyAreStagedAgain(t *testing.T) {
	p, authorityKey := newConnectedPair(t), fleet.Key{9}
	p.spaceLink.config.Keys.Authority = &session.Authority{PublicKey: session.DeriveAuthorityPublicKey(authorityKey), SaveRevocation: func([]byte) {}}
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 2_000_000)
	p.scheduler.RunFor(2 * time.Second)
	keys := &p.groundLink.config.Keys
	keys.Private = fleet.Key{1: 7}
	keys.Public = pki.DerivePublicKey(keys.Private)
	keys.Certificate = session.Certificate{PublicKey: keys.Public, Serial: 1, MinSerial: 1}.Sign(authorityKey)
	p.changeLeader(6)
	p.waitUntilDrained(20 * time.Second)
}

func TestEpochStartsWithTheFirstUpdateAfterADisconnection(t *testing.T) {
	p := newConnectedPair(t)
	p.contacts[0].IsConnected = false
	p.scheduler.RunFor(time.Second)
	var numbers []uint64
	p.observeUpdate, p.contacts[0].IsConnected = func(update *segmentcache.Update) { numbers = append(numbers, update.Number) }, true
	if p.scheduler.RunFor(tickInterval); len(numbers) == 0 || numbers[0] != 0 {
		t.Errorf("the updates have numbers %v, expected 0 first", numbers)
	}
}
