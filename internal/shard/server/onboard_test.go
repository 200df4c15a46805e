package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestIngestThrottleSparesAStreamThatTheLinkWaitsFor(t *testing.T) {
	const savedBytes = ingestThrottleBytes + maxWindowBytes
	g := startGroundLeader(t)
	handle := g.requireOpen("")
	q := g.findQueueLeader(handle.GetInfo().ID.Spacecraft)
	getStream := func() custody.Stream { return *q.Queue.GetStream(handle.GetInfo().ID.Number) }
	for offset := 0; offset < savedBytes; {
		content := make([]byte, min(max(offset, minWindowBytes), protocol.MaxAppendBytes))
		handle.Write(uint64(offset), content)
		offset += len(content)
		g.RunFor(50 * time.Millisecond)
	}
	for sendLimit, expectedGrant := range map[uint64]int64{0: ingestBytesPerSecond / 10, savedBytes: maxWindowBytes} {
		stream := getStream()
		stream.Out.SendLimit = sendLimit
		if grant := newOnboardSide(q).limitGrant(&stream, maxWindowBytes); grant != expectedGrant {
			t.Errorf("the grant is %d with %d of %d bytes released, expected %d", grant, sendLimit, stream.Out.Saved, expectedGrant)
		}
	}
	file, side := getStream(), newOnboardSide(q)
	file.Spec.DeviceAddress = netip.AddrPortFrom(fleet.InboxAddress, 1)
	grantInGap := side.limitGrant(&file, maxWindowBytes)
	side.observeRelease(1)
	if grantInPass := side.limitGrant(&file, maxWindowBytes); grantInGap != maxWindowBytes || grantInPass != ingestBytesPerSecond/10 {
		t.Errorf("a file's grant is %d in a gap and %d in a pass, expected %d and %d", grantInGap, grantInPass, maxWindowBytes, ingestBytesPerSecond/10)
	}
}

func TestClosedStreamIsNeverOpenedAgain(t *testing.T) {
	g := startGroundLeader(t)
	side := newOnboardSide(g.findQueueLeader(g.requireOpen("").GetInfo().ID.Spacecraft))
	mayOpen := func(number uint64) bool {
		return side.authorizeReport(custody.Report{Number: number, Spec: &custody.Spec{}}).Spec != nil
	}
	const closedNumber, waitingNumber = 2, 4
	side.authorizeReport(custody.Report{Number: closedNumber, IsClosed: true})
	number := uint64(waitingNumber)
	for range 100_000 {
		number += 2
		side.authorizeReport(custody.Report{Number: number, IsClosed: true})
	}
	if mayOpen(closedNumber) || !mayOpen(waitingNumber) {
		t.Errorf("mayOpen is %t for the closed stream and %t for the waiting one, expected false and true", mayOpen(closedNumber), mayOpen(waitingNumber))
	}
	for range 1 << 19 { // More than the set's capacity.
		number += 128
		side.authorizeReport(custody.Report{Number: number, IsClosed: true})
	}
	if mayOpen(closedNumber) || mayOpen(number) || !mayOpen(number-2) || !mayOpen(number+2) {
		t.Errorf("after an eviction, stream %d or %d may be opened, or a neighbour of the latter may not", closedNumber, number)
	}
}
