package client

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/bytepool"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// recordingHolders has one holder, and keeps the requests to it.
type recordingHolders struct {
	segment.Network
	requests    []*segment.Request
	isSaturated bool
}

func (*recordingHolders) ListHolders(fleet.SpacecraftID) []string { return []string{"gs-1"} }
func (n *recordingHolders) IsSaturated() bool                     { return n.isSaturated }

func (n *recordingHolders) SendRequest(_ string, request *segment.Request) {
	n.requests = append(n.requests, request)
}

// startDirectDownload returns a handle whose stream the holder sends from readableBytes on.
func startDirectDownload(readableBytes uint64) (*Handle, *recordingHolders) {
	const shardID = 4
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: shardID}}})
	scheduler, holders := loop.NewScheduler(1), &recordingHolders{}
	nodeLoop := scheduler.NewLoop()
	router := rpc.NewRouter(rpc.Config{Name: "gateway", Loop: nodeLoop, Random: scheduler.Random})
	host := NewNode(Config{Loop: nodeLoop, Router: router, Random: scheduler.Random, Holders: holders, GetRegistry: func() *fleet.Registry { return registry }}).GetHost(shardID)
	handle := &Handle{host: host, info: custody.StreamInfo{ID: fleet.StreamID{Spacecraft: 1, Number: 2}}}
	handle.applyDirect(shard.Status{Readable: readableBytes, Announced: 1 << 30, HasMore: true})
	r := handle.direct.buffer.receiver
	r.fetcher = segment.NewFetcher(segment.FetcherConfig{Network: holders, Consumer: r, Spacecraft: 1, ListStreams: func() []uint64 { return r.streams }})
	r.advanceFetcher()
	host.ReceiveDelivery("gs-1", &segment.Delivery{Spacecraft: 1, Epoch: holders.requests[0].Epoch})
	return handle, holders
}

func (n *recordingHolders) getLastPositions() []segment.Position {
	return n.requests[len(n.requests)-1].Positions
}

// Stalled clients can keep the budget overdrawn for any time after their pass.
func TestOverdrawnGatewayLeavesADownloadToItsLeader(t *testing.T) {
	handle, holders := startDirectDownload(0)
	r := handle.direct.buffer.receiver
	positionCount := len(holders.getLastPositions())
	r.memory.ChargeBytes(9, directMemoryBytes+maxDirectOverdraftBytes+1)
	r.ReceiveSegment(&segment.Delivery{}, &segment.Label{Range: segment.Range{Stream: 2, Start: 1, End: 1001}}, make([]byte, 1100), 40)
	if positions := holders.getLastPositions(); positionCount != 1 || len(positions) != 0 {
		t.Errorf("the subscription had %d streams, and now has %+v; expected 1, and none", positionCount, positions)
	}
}

func TestHolderIsRewoundWhenALeaderLosesBufferedBytes(t *testing.T) {
	handle, holders := startDirectDownload(5000)
	holders.requests = nil
	handle.applyDirect(shard.Status{Readable: 1000, Announced: 1 << 30, HasMore: true})
	handle.direct.buffer.receiver.sendRequests()
	if !slices.ContainsFunc(holders.requests, func(request *segment.Request) bool {
		return slices.Equal(request.Positions, []segment.Position{{Stream: 2, Committed: 1, Next: 1001, IsRewound: true}})
	}) {
		t.Errorf("none of %d requests rewinds the stream to offset 1000", len(holders.requests))
	}
}

func TestSegmentIsReusedOnlyAfterTheEdgeHasFinishedWithIt(t *testing.T) {
	const segmentBytes = 1000
	for _, test := range []struct {
		name                          string
		markedOffset, committedOffset uint64
		isReused                      bool
	}{
		{"acknowledged", segmentBytes, 0, true},
		{"partly acknowledged to another gateway", segmentBytes - 1, segmentBytes, false},
	} {
		handle, _ := startDirectDownload(0)
		buffer, data := handle.direct.buffer, bytes.Repeat([]byte{7}, segmentBytes)
		memory := bytepool.NewShared(data)
		buffer.addSegment(0, data, &heldMessage{Shared: memory})
		memory.Release()
		handle.progress.Offset, buffer.leaderStatus.Delivered = test.markedOffset, test.committedOffset
		buffer.releaseAckedSegments()
		if isReused := data[0] != 7; isReused != test.isReused || len(buffer.segments) != 0 {
			t.Errorf("%s: isReused is %t with %d segments left, expected %t with none", test.name, isReused, len(buffer.segments), test.isReused)
		}
	}
}

func TestSegmentIsChargedForItsWholeMessage(t *testing.T) {
	const messageBytes = 200_000
	handle, _ := startDirectDownload(0)
	buffer, data := handle.direct.buffer, make([]byte, messageBytes)
	message := &heldMessage{Shared: bytepool.NewShared(data)}
	buffer.addSegment(0, data[:100], message)
	buffer.addSegment(100, data[100:200], message)
	for _, step := range []struct{ ackedOffset, expectedBytes int64 }{{0, messageBytes}, {100, messageBytes}, {200, 0}} {
		handle.progress.Offset = uint64(step.ackedOffset)
		if buffer.releaseAckedSegments(); handle.host.CountDirectMemoryBytes() != step.expectedBytes {
			t.Errorf("%d bytes are charged after an ACK of %d, expected %d", handle.host.CountDirectMemoryBytes(), step.ackedOffset, step.expectedBytes)
		}
	}
}

// The leader may never fetch the bytes of a stalled client, and the other streams get no segment whose deadline would take them to the leader.
func TestStalledClientWithholdsNoCreditOfOtherDownloads(t *testing.T) {
	stalled, holders := startDirectDownload(0)
	waiting := &Handle{host: stalled.host, info: custody.StreamInfo{ID: fleet.StreamID{Spacecraft: 1, Number: 4}}}
	waiting.applyDirect(shard.Status{Announced: 1 << 30, HasMore: true})
	buffer, r := stalled.direct.buffer, stalled.direct.buffer.receiver
	holders.isSaturated = true
	r.memory.ChargeBytes(9, directMemoryBytes)
	buffer.addSegment(0, make([]byte, 1000), &heldMessage{})
	fetchingBytes := r.CountBacklogBytes()
	if buffer.fallBackToLeader(); fetchingBytes == 0 || r.CountBacklogBytes() != 0 {
		t.Errorf("the backlog is %d bytes with the stalled stream in the subscription, and %d without; expected some, and 0", fetchingBytes, r.CountBacklogBytes())
	}
}
