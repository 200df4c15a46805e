package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestCreditOfALostAttachmentIsNotGrantedAgain(t *testing.T) {
	const quotaBytes = 1 << 20
	for name, connection := range map[string][]byte{"API upload": nil, "TCP connection": {1}} {
		t.Run(name, func(t *testing.T) {
			g := startGroundLeader(t)
			g.config.GetRegistry().GetCustomer(1).Quota.QueueBytes, g.request.Connection = quotaBytes, connection
			lost, busy := g.requireOpen(""), g.requireOpen("")
			g.writeUpTo(lost, 100_000)
			for _, cancelCall := range lost.Calls { // The leader cancels the calls of a gateway that it does not hear.
				cancelCall()
			}
			g.RunFor(2 * watchGracePeriod)
			g.writeUpTo(busy, quotaBytes)
			if totalBytes := lost.PeekStatus().Credit + busy.PeekStatus().Credit; totalBytes > quotaBytes {
				t.Fatalf("the streams have %d bytes of credit, expected at most %d", totalBytes, quotaBytes)
			}
			earlierCredit := busy.PeekStatus().Credit
			if g.RunFor(reservationTimeout); busy.PeekStatus().Credit > earlierCredit != (connection == nil) {
				t.Errorf("after reservationTimeout the credit went from %d to %d, expected a rise only without a connection", earlierCredit, busy.PeekStatus().Credit)
			}
			callLocalLeader(g, protocol.MethodCommand, custody.Command{Stream: lost.GetInfo().ID, Operation: &custody.Detach{Stop: custody.StopReset}})
			g.RunFor(time.Second)
			if g.writeUpTo(busy, quotaBytes); lost.PeekStatus().Saved+busy.PeekStatus().Credit != quotaBytes {
				t.Errorf("the streams use %d and %d bytes, expected %d in all", lost.PeekStatus().Saved, busy.PeekStatus().Credit, quotaBytes)
			}
		})
	}
}

func TestClosedAttachmentReturnsOnlyItsOwnCredit(t *testing.T) {
	for name, test := range map[string]struct {
		connection                      []byte
		hasLostHandle, isExpectedToFree bool
	}{
		"API upload": {isExpectedToFree: true}, "TCP connection": {connection: []byte{1}}, "beside a lost attachment": {hasLostHandle: true},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroundLeader(t)
			g.request.Connection = test.connection
			handle := g.requireOpen("")
			if g.writeUpTo(handle, 100_000); test.hasLostHandle {
				for _, cancelCall := range handle.Calls {
					cancelCall()
				}
				g.RunFor(2 * watchGracePeriod)
				handle, _ = g.NewHandle(protocol.StreamReply{Info: new(handle.GetInfo())}, nil, 0)
				g.RunFor(time.Second)
			}
			handle.Close()
			g.RunFor(time.Second)
			if reservedBytes := g.totals.ReservedBytes.Load(); reservedBytes == 0 != test.isExpectedToFree {
				t.Errorf("%d bytes are reserved after the close, expected none: %t", reservedBytes, test.isExpectedToFree)
			}
		})
	}
}
