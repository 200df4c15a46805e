package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

func TestCrowdOfBlockedWritersIsPolledOnceASecond(t *testing.T) {
	const writerCount = 2000
	g := startGroundLeader(t)
	g.config.GetRegistry().GetSpacecraft(1).QueueLimitBytes = 48 << 20
	var handles []*client.Handle
	for index := range writerCount {
		g.request.Key = fmt.Sprint(index)
		g.StartOpen(g.request, func(handle *client.Handle, err error) {
			if err != nil {
				t.Fatal(err)
			}
			handles = append(handles, handle)
		})
	}
	hasCredit := func(handle *client.Handle) bool { return handle.PeekStatus().Credit > handle.PeekStatus().Saved }
	for g.RunFor(time.Second); slices.ContainsFunc(handles, hasCredit); g.RunFor(2 * crowdRetryInterval) {
		for _, handle := range handles {
			if status := handle.PeekStatus(); hasCredit(handle) {
				handle.Write(status.Saved, make([]byte, status.Credit-status.Saved))
			}
		}
	}

	clock, readCount := g.config.Clock, 0
	g.config.Clock = fleet.ClockFunc(func() fleet.Time {
		readCount++
		return clock.Now()
	})
	g.replicas[1].queues[1].writers.refreshWriter(handles[0].GetInfo().ID.Number)
	readsPerRefresh := readCount
	if g.RunFor(time.Second); readCount > 3*writerCount*readsPerRefresh {
		t.Errorf("the clock was read %d times in 1 s, and %d times in a refresh; expected at most 3 refreshes for each of %d writers", readCount, readsPerRefresh, writerCount)
	}

	for _, handle := range handles[writerCount/10:] {
		handle.SendCommand(custody.Command{Operation: &custody.Cancel{}}, func(error) {})
	}
	if g.RunFor(2 * crowdRetryInterval); slices.ContainsFunc(handles[:writerCount/10], func(handle *client.Handle) bool { return !hasCredit(handle) }) {
		t.Error("a writer has no credit although the queue has room")
	}
}
