package server

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

func TestP3KnownLengthIsReservedWholeAcrossLeaders(t *testing.T) {
	const length = 1_000_000
	g := startGroundLeader(t)
	g.config.GetRegistry().GetCustomer(1).Quota.QueueBytes, g.request.ExpectedBytes = 3_400_000, length
	var handles []*client.Handle
	for range 6 {
		g.StartOpen(g.request, func(handle *client.Handle, err error) {
			if err == nil {
				handles = append(handles, handle)
			}
		})
	}
	g.RunFor(time.Second)
	g.restartFromSnapshot()
	_, err := g.openWithKey("")
	if refusal, isRefusal := errors.AsType[*shard.RefusalError](err); len(handles) != 3 || !isRefusal || refusal.RetryAt == 0 {
		t.Fatalf("%d streams were admitted and a later one got %v, expected 3 and a refusal with a retry time", len(handles), err)
	}
	g.request.ExpectedBytes = 0
	for index, handle := range append([]*client.Handle{g.requireOpen("")}, handles...) {
		for status := handle.PeekStatus(); min(status.Credit, length) > status.Saved; status = handle.PeekStatus() {
			handle.Write(status.Saved, make([]byte, min(status.Credit, length)-status.Saved))
			g.RunFor(100 * time.Millisecond)
		}
		if isReserved := index > 0; (handle.PeekStatus().Saved == length) != isReserved {
			t.Errorf("with isReserved %t, the stream has %+v", isReserved, handle.PeekStatus())
		}
	}
}

func TestIdleReservationEndsAndItsRemainderIsAdmittedWhole(t *testing.T) {
	g := startGroundLeader(t)
	g.config.GetRegistry().GetCustomer(1).Quota.QueueBytes, g.request.ExpectedBytes = 1_500_000, 1_000_000
	idle := g.requireOpen("")
	g.RunFor(reservationTimeout)
	g.requireOpen("")
	idle.Write(0, make([]byte, idle.PeekStatus().Credit))
	if g.RunFor(time.Second); idle.PeekStatus().Refusal == nil {
		t.Errorf("the idle stream has %+v, expected a refusal of its remainder", idle.PeekStatus())
	}
}

func TestP3RepeatOfAnUncommittedOpenIsNotRefused(t *testing.T) {
	g := startGroundLeader(t)
	g.config.GetRegistry().GetCustomer(1).Quota.QueueBytes, g.request.ExpectedBytes, g.request.Key = 1_500_000, 1_000_000, "api:key"
	var numbers []uint64
	for range 2 {
		g.StartOpen(g.request, func(handle *client.Handle, err error) {
			if err != nil {
				t.Fatalf("an open returned %v, expected the stream of its key", err)
			}
			numbers = append(numbers, handle.GetInfo().ID.Number)
		})
	}
	if g.RunFor(time.Second); len(numbers) != 2 || numbers[0] != numbers[1] {
		t.Errorf("the stream numbers are %v, expected the same one twice", numbers)
	}
}
