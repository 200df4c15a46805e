package backhaul

import (
	"context"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// This file describes the recorders to people. Its exported methods are called off the loop.

// RecorderState is the last report of a recorder.
type RecorderState struct {
	segment.Report
	ReportedAt  fleet.Time
	IsReachable bool
}

// streamQuery waits for the inventories of one stream.
type streamQuery struct {
	awaited   []string
	heldBytes map[string]uint64
	finished  chan struct{}
}

// ListRecorders returns, by name, the recorders that this gateway has heard. The caller must not modify their slices.
func (b *Backhaul) ListRecorders() map[string]RecorderState {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.holders.recorders)
}

// recordReport runs with the mutex held. offer is nil if the holder has become unreachable.
func (b *Backhaul) recordReport(holder string, offer *segment.Offer) {
	state := b.holders.recorders[holder]
	if state.IsReachable = offer != nil && offer.Report != nil; state.IsReachable {
		state.Report, state.ReportedAt = *offer.Report, b.config.Clock.Now()
	}
	if b.holders.recorders[holder] = state; b.config.Control.GetRegistry().GetRecorder(holder) == nil {
		delete(b.holders.recorders, holder)
	}
}

// FetchRecordedBytes returns how much of a stream each recorder holds. It omits those that have not answered when ctx ends.
func (b *Backhaul) FetchRecordedBytes(ctx context.Context, stream fleet.StreamID) map[string]uint64 {
	query := &streamQuery{heldBytes: map[string]uint64{}, finished: make(chan struct{})}
	b.mutex.Lock()
	recorders := slices.DeleteFunc(slices.Clone(b.holders.bySpacecraft[stream.Spacecraft]), func(name string) bool { return !b.holders.recorders[name].IsReachable })
	b.holders.lastQueryID++
	id := b.holders.lastQueryID
	query.awaited, b.holders.queries[id] = slices.Clone(recorders), query
	b.mutex.Unlock()
	if len(recorders) > 0 {
		b.config.Loop.Post(func() {
			for _, name := range recorders {
				b.SendQuery(name, &segment.Query{Spacecraft: stream.Spacecraft, ID: id, Ranges: []segment.Range{{Stream: stream.Number, End: segment.Finished}}})
			}
		})
		select {
		case <-query.finished:
		case <-ctx.Done():
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.holders.queries, id)
	return query.heldBytes
}

func (b *Backhaul) answerQuery(holder string, inventory *segment.Inventory) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	query := b.holders.queries[inventory.QueryID]
	if query == nil || !slices.Contains(query.awaited, holder) {
		return
	}
	for _, held := range segment.NewRangeSet(inventory.Ranges) {
		query.heldBytes[holder] += held.End - held.Start
	}
	if query.awaited = slices.DeleteFunc(query.awaited, func(name string) bool { return name == holder }); len(query.awaited) == 0 {
		close(query.finished)
	}
}
