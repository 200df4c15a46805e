package runner

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"passvpn/api"
	"passvpn/client"
	"passvpn/internal/bench/history"
	"passvpn/internal/sim/workload"
)

const (
	drainLeadSeconds    = 1
	drainContactSeconds = 6 * 3600
	// The drain's contacts share totalDrainBPS by backlog, but none needs to finish within minDrainSeconds.
	totalDrainBPS            = 600_000_000
	minDrainSeconds          = 3
	minDrainBPS, maxDrainBPS = 2_000_000, 400_000_000

	drainPollInterval = 250 * time.Millisecond
	drainStallTimeout = 30 * time.Second
	// drainSettleTime lets the last datagrams, events and any duplicates arrive.
	drainSettleTime = 3 * time.Second
	maxListedCount  = 50_000
)

// drainQueues accounts for every saved byte.
func (r *runner) drainQueues(ctx context.Context) {
	r.recordAllUsage()
	r.recordNow(history.Record{Type: history.TypeDrain})
	r.Logger.Info("draining the queues")
	if err := r.addDrainContacts(ctx); err != nil {
		r.recordInvalid(nil, fmt.Errorf("add the drain's contacts: %w", err))
	}
	lastCount, lastProgressAt := r.observationCount.Load(), time.Now()
	for slices.ContainsFunc(r.rows.byStart, (*row).isPending) && sleepFor(ctx, drainPollInterval) {
		if count := r.observationCount.Load(); count != lastCount {
			lastCount, lastProgressAt = count, time.Now()
		} else if time.Since(lastProgressAt) > drainStallTimeout {
			r.Logger.Warn("ending the drain without progress", "timeout", drainStallTimeout)
			break
		}
	}
	if !sleepFor(ctx, drainSettleTime) {
		return
	}
	r.recordInvalid(nil, r.cluster.CheckNodes())
	r.recordInvalid(nil, r.recordStreams(ctx))
	r.recordAllUsage()
	r.saveDiagnostics(ctx)
}

func (r *runner) addDrainContacts(ctx context.Context) error {
	var contacts []api.Contact
	for _, contact := range planDrain(r.Workload, r.rows.byStart, math.Ceil(r.readClock())) {
		r.writer.Write(history.Record{Type: history.TypeContact, Contact: &contact})
		contacts = append(contacts, api.Contact{
			Station: contact.Station, Spacecraft: contact.Spacecraft, Start: r.toTime(contact.Start), End: r.toTime(contact.End),
			UplinkBPS: uint64(contact.UplinkBPS), DownlinkBPS: uint64(contact.DownlinkBPS),
		})
	}
	if len(contacts) == 0 {
		return nil
	}
	return r.cluster.AddContacts(ctx, contacts...)
}

// planDrain gives each spacecraft with traffic a contact after now, on the link that the workload stops using first.
func planDrain(source *workload.Workload, rows []*row, now float64) (contacts []workload.Contact) {
	type link struct{ station, spacecraft string }
	busyUntil := map[link]float64{}
	for _, contact := range source.Contacts {
		key := link{contact.Station, contact.Spacecraft}
		busyUntil[key] = max(busyUntil[key], contact.End)
	}
	for _, condition := range source.Radio {
		key := link{condition.Station, condition.Spacecraft}
		busyUntil[key] = max(busyUntil[key], condition.End)
	}
	uplinkBacklog, downlinkBacklog := map[string]int64{}, map[string]int64{}
	var totalBytes int64
	for _, row := range rows {
		var uplinkBytes, downlinkBytes int64
		if row.isPending() {
			uplinkBytes, downlinkBytes = row.getUplinkBytes()-row.deliveredBytes.Load(), row.getReplyBytes()-row.receivedBytes.Load()
		}
		uplinkBacklog[row.Spacecraft] += uplinkBytes
		downlinkBacklog[row.Spacecraft] += downlinkBytes
		totalBytes += uplinkBytes + downlinkBytes
	}
	seconds := max(minDrainSeconds, totalBytes/(totalDrainBPS/8))
	selectRate := func(backlogBytes int64) int64 { return min(max(backlogBytes/seconds*8, minDrainBPS), maxDrainBPS) }
	stations := listDrainStations(source)
	for index, spacecraft := range slices.Sorted(maps.Keys(uplinkBacklog)) {
		contact := workload.Contact{
			Spacecraft: spacecraft, Start: math.Inf(1),
			UplinkBPS: selectRate(uplinkBacklog[spacecraft]), DownlinkBPS: selectRate(downlinkBacklog[spacecraft]),
		}
		for offset := range stations {
			station := stations[(index+offset)%len(stations)]
			if start := max(now, math.Ceil(busyUntil[link{station, spacecraft}])) + drainLeadSeconds; start < contact.Start {
				contact.Station, contact.Start, contact.End = station, start, start+drainContactSeconds
			}
		}
		contacts = append(contacts, contact)
	}
	return contacts
}

// listDrainStations returns the workload's stations, and a spare one if they may not be free at its end.
func listDrainStations(source *workload.Workload) []string {
	stations, _ := source.ListNodes()
	if len(stations) == 0 ||
		slices.ContainsFunc(source.Contacts, func(contact workload.Contact) bool { return contact.End > source.Duration }) ||
		slices.ContainsFunc(source.Radio, func(condition workload.Radio) bool { return condition.End > source.Duration }) {
		return append(stations, "drain-station")
	}
	return stations
}

func (r *runner) followEvents(ctx context.Context) {
	_, spacecraft := r.Workload.ListNodes()
	err := r.cluster.GetOperatorClient().FollowEvents(ctx, client.EventFilter{}, func(event api.Event) error {
		if _, isLocal := slices.BinarySearch(spacecraft, event.Spacecraft); !isLocal && r.Part != nil {
			return nil
		}
		row := r.rows.findRow(event.DeviceAddress)
		r.recordNow(history.Record{Type: history.TypeEvent, Row: row.getNumber(), Notice: &history.Notice{
			Kind: event.Kind, Reason: event.Reason, StreamID: event.StreamID, Spacecraft: event.Spacecraft, Engineer: event.Engineer,
			SavedBytes: int64(event.SavedBytes), DeliveredBytes: int64(event.DeliveredBytes), InDoubtBytes: int64(event.InDoubtBytes),
			IsDatagram: event.IsDatagram, Count: int64(event.Count),
		}})
		isOutcome := slices.Contains([]api.State{api.StateDelivered, api.StateExpired, api.StateCancelled, api.StateFailed}, api.State(event.Kind))
		if row != nil && isOutcome && !row.hasOutcome.Swap(true) {
			r.observationCount.Add(1)
		}
		return nil
	})
	if ctx.Err() == nil {
		r.recordInvalid(nil, fmt.Errorf("follow events: %w", err))
	}
}

// recordStreams lists by spacecraft, because one list cannot hold the streams of a large fleet.
func (r *runner) recordStreams(ctx context.Context) error {
	_, names := r.Workload.ListNodes()
	for _, spacecraft := range names {
		list, err := r.cluster.GetOperatorClient().ListStreams(ctx, client.StreamFilter{Target: spacecraft, Limit: maxListedCount})
		if err != nil {
			return fmt.Errorf("list the streams of %s: %w", spacecraft, err)
		} else if list.IsTruncated {
			return fmt.Errorf("%s has more than %d streams", spacecraft, maxListedCount)
		}
		for _, stream := range list.Streams {
			r.recordNow(history.Record{Type: history.TypeStream, Notice: &history.Notice{
				Kind: string(stream.State), Reason: stream.Reason, StreamID: stream.ID, Spacecraft: stream.Spacecraft, Engineer: stream.Engineer,
				SavedBytes: int64(stream.SavedBytes), DeliveredBytes: int64(stream.DeliveredBytes), InDoubtBytes: int64(stream.InDoubtBytes),
			}})
		}
	}
	return nil
}
