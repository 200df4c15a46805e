package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

// writeUpTo uses the handle's credit until endOffset is saved or the credit ends.
func (g *groundLeader) writeUpTo(handle *client.Handle, endOffset uint64) {
	for status := handle.PeekStatus(); min(status.Credit, endOffset) > status.Saved; status = handle.PeekStatus() {
		handle.Write(status.Saved, make([]byte, min(status.Credit, endOffset)-status.Saved))
		g.RunFor(200 * time.Millisecond)
	}
}

func TestUploadIsRefusedOnlyOnceItHasAByteWithoutCredit(t *testing.T) {
	const length = 100_000
	for _, expectedBytes := range []uint64{length, 0} {
		g := startGroundLeader(t)
		g.config.GetRegistry().GetCustomer(1).Quota.QueueBytes, g.request.ExpectedBytes = length, expectedBytes
		g.request.DeviceAddress = netip.AddrPortFrom(g.request.DeviceAddress.Addr(), 0)
		handle, cursor := g.requireOpen(""), uint64(0)
		g.writeUpTo(handle, length)
		g.RunFor(2 * time.Second)
		if count := g.countEvents(custody.EventRefused, &cursor); count != 0 || handle.PeekStatus().Saved != length {
			t.Fatalf("with expectedBytes %d, the upload has %d refusals and %+v, expected none and %d saved bytes", expectedBytes, count, handle.PeekStatus(), length)
		}
		handle.ReportBlockedByte(length)
		g.RunFor(2 * time.Second)
		if count := g.countEvents(custody.EventRefused, &cursor); count != 1 || handle.PeekStatus().Refusal == nil {
			t.Errorf("with expectedBytes %d, the next byte has %d refusals and %+v, expected 1", expectedBytes, count, handle.PeekStatus())
		}
	}
}

func TestNewLeaderDoesNotGrantTheSpaceOfUnreportedCredit(t *testing.T) {
	const quotaBytes = 1 << 20
	g := startGroundLeader(t)
	g.config.GetRegistry().GetCustomer(1).Quota.QueueBytes = quotaBytes
	idle, busy := g.requireOpen(""), g.requireOpen("")
	g.writeUpTo(idle, 100_000)
	g.writeUpTo(busy, quotaBytes)
	for _, cancelCall := range idle.Calls { // Its gateway is slow to find the new leader.
		g.group.machine.StopLeading()
		cancelCall()
	}
	g.group.machine.StartLeading(fleet.Fence{Term: 2})
	g.RunFor(time.Second)
	g.writeUpTo(busy, quotaBytes)
	if totalBytes := idle.PeekStatus().Credit + busy.PeekStatus().Credit; totalBytes > quotaBytes {
		t.Fatalf("the streams have %d bytes of credit, expected at most %d", totalBytes, quotaBytes)
	}
	earlierCredit := busy.PeekStatus().Credit
	if g.RunFor(watchGracePeriod); busy.PeekStatus().Credit == earlierCredit {
		t.Error("the credit of an attachment that has gone is never granted again")
	}
}

func TestNewLeaderLearnsTheCreditThatAppendsWereGiven(t *testing.T) {
	const quotaBytes = 1 << 20
	g := startGroundLeader(t)
	g.config.GetRegistry().GetCustomer(1).Quota.QueueBytes = quotaBytes
	idle, busy := g.requireOpen(""), g.requireOpen("")
	g.writeUpTo(idle, 100_000)
	g.writeUpTo(busy, quotaBytes)
	g.restartLeadership()
	for range 5 {
		g.RunFor(time.Second)
		g.writeUpTo(busy, quotaBytes)
	}
	if totalBytes := idle.PeekStatus().Credit + busy.PeekStatus().Credit; totalBytes > quotaBytes {
		t.Errorf("the streams have %d bytes of credit, expected at most %d", totalBytes, quotaBytes)
	}
}

func TestBurstOfDatagramsStopsAtTheLimit(t *testing.T) {
	g := startGroundLeader(t)
	usage := g.replicas[1].queues[1].Queue.GetCustomerUsage(1)
	usage.DatagramCount = admission.MaxDatagramCount - 3
	for range 10 {
		g.SendDatagram(shard.Datagram{DeviceAddress: g.request.DeviceAddress, PayloadAddress: g.request.PayloadAddress, Packet: []byte{1}}, func(error) {})
	}
	if g.RunFor(time.Second); usage.DatagramCount != admission.MaxDatagramCount {
		t.Errorf("%d datagrams wait, expected %d", usage.DatagramCount, admission.MaxDatagramCount)
	}
}
