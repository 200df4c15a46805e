package server

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestP3SYNIsRefusedWithoutQuorumOnlyWhileItsClientWaits(t *testing.T) {
	for _, doesClientReturn := range []bool{false, true} {
		f, isWaiting := startStreamLimitFixture(t, ""), false
		f.memory.Route = func(transport.Peer, transport.Peer, transport.Protocol, []byte) (time.Duration, bool) {
			return 0, false
		}
		var err error
		f.hosts["edge"].StartOpen(shard.OpenRequest{
			DeviceAddress: buildTestAddress(144, 1), PayloadAddress: buildTestAddress(128, 1), Key: "key", Connection: []byte("record"),
			IsClientWaiting: func() bool { return isWaiting },
		}, func(_ *client.Handle, openErr error) { err = openErr })
		if f.RunFor(time.Minute); err != nil {
			t.Fatalf("the open returned %v, expected it to wait for its client", err)
		}
		isWaiting = doesClientReturn
		f.RunFor(time.Minute)
		_, isRefused := errors.AsType[*shard.RefusalError](err)
		hasEvent := len(f.hosts["edge"].LocalEvents.Events) > 0
		if isRefused != doesClientReturn || hasEvent != doesClientReturn || !isRefused && !errors.Is(err, shard.ErrUnavailable) {
			t.Errorf("with doesClientReturn %t, the open returned %v and hasEvent is %t", doesClientReturn, err, hasEvent)
		}
	}
}

func TestP3PausesHaveTrueAndBoundedEventsApartFromRefusedSYNs(t *testing.T) {
	const streamCount = 10_000
	f := startStreamLimitFixture(t, "")
	stream := custody.StreamInfo{Spec: custody.Spec{DeviceAddress: buildTestAddress(144, 1), PayloadAddress: buildTestAddress(128, 1)}}
	for number := uint64(1); number <= streamCount; number++ {
		stream.ID = fleet.StreamID{Spacecraft: 1, Number: number}
		f.hosts["edge"].ReportRefusal(shard.BuildPause(&stream, 10*number))
		f.hosts["edge"].ReportRefusal(shard.Refusal{DeviceAddress: stream.Spec.DeviceAddress, PayloadAddress: stream.Spec.PayloadAddress, Reason: shard.ReasonOverloaded})
	}
	f.RunFor(3 * client.LocalEventCommitInterval)
	events, counts, namedCount := f.hosts["leader"].replicas[1].machine.GetRecentHistory().Events, map[string]uint64{}, 0
	for _, event := range events {
		if counts[event.Reason] += event.Count; event.Stream.Number != 0 {
			namedCount++
		}
		if event.SavedBytes != 10*event.Stream.Number || event.Stream.Number != 0 && event.Count != 1 {
			t.Errorf("the event is %+v, expected one stream with its saved bytes, or neither", event)
		}
	}
	if len(events) > 10 || namedCount == 0 || counts[shard.ReasonOverloadPause] != streamCount || counts[shard.ReasonOverloaded] != streamCount {
		t.Errorf("%d events, of which %d name a stream, have the counts %v, expected a few that count %d of each", len(events), namedCount, counts, streamCount)
	}
}

func TestP3OverloadRefusalIsOnDiskBeforeItIsAnswered(t *testing.T) {
	disk := vfs.NewMemory()
	l := startLocalLeader(0, disk)
	l.group.isDeposed = true
	service, savedCount := l.NewEdgeService(l.NewLoop()), uint64(0)
	for range 2 { // Only the first starts a write by itself.
		_ = l.LocalEvents.RefuseLocally(1, custody.Event{Kind: custody.EventRefused}, shard.ReasonOverloaded)
		l.RunFor(100 * time.Millisecond)
	}
	service.SaveRefusals(func() {
		events, _ := client.ReadRefusals(l.config.RefusalFile)
		for _, event := range events {
			savedCount += event.Count
		}
	})
	if l.RunFor(100 * time.Millisecond); savedCount != 2 {
		t.Errorf("the file counts %d refusals, expected 2", savedCount)
	}
}

func TestOverloadEventsAreCommittedLessOftenWhileThereAreMany(t *testing.T) {
	const portCount, roundCount = 1000, 40
	f := startStreamLimitFixture(t, "")
	var lastSequence, count uint64
	for round := range 2 * roundCount {
		for port := uint16(0); port < portCount && round < roundCount; port++ {
			payload := netip.AddrPortFrom(buildTestAddress(128, 1).Addr(), port)
			f.hosts["edge"].ReportRefusal(shard.Refusal{DeviceAddress: buildTestAddress(144, 1), PayloadAddress: payload, Reason: shard.ReasonOverloaded})
		}
		f.RunFor(time.Second / 2)
		for _, event := range f.hosts["leader"].replicas[1].machine.GetRecentHistory().Events {
			if event.Sequence > lastSequence {
				lastSequence, count = event.Sequence, count+event.Count
			}
		}
	}
	if lastSequence > 5*portCount || count != roundCount*portCount {
		t.Errorf("%d events count %d refusals, expected at most %d that count %d", lastSequence, count, 5*portCount, roundCount*portCount)
	}
}
