package runner

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	spareStation        = "drain-station"
	drainLeadSeconds    = 1
	drainContactSeconds = 6
	// A round has at most this many contacts for each core, because hundreds at once overload one machine.
	drainContactsPerCore = 6
	minDrainContactCount = 16
	// The drain's contacts share drainBPSPerCore for each core, and at least minTotalDrainBPS,
	// by backlog. None needs to finish within minDrainSeconds.
	drainBPSPerCore          = 75_000_000
	minTotalDrainBPS         = 600_000_000
	minDrainSeconds          = 3
	minDrainBPS, maxDrainBPS = 2_000_000, 400_000_000

	drainPollInterval = 250 * time.Millisecond
	drainStallTimeout = 30 * time.Second
	maxLateRoundCount = 20
	// rollbackResetDelay is the longest time from a spacecraft's rollback until it resets the connections that lost bytes (docs/internals/edge.md).
	rollbackResetDelay = 200 * time.Second
	// drainSettleTime lets the last datagrams, events and any duplicates arrive.
	drainSettleTime = 3 * time.Second
	maxListedCount  = 50_000
)

// drainQueues accounts for every saved byte.
func (r *runner) drainQueues(ctx context.Context) {
	r.recordAllUsage()
	r.recordNow(history.Record{Type: history.TypeDrain})
	r.Logger.Info("draining the queues")
	if err := r.runDrainRounds(ctx); err != nil {
		r.recordInvalid(nil, fmt.Errorf("add the drain's contacts: %w", err))
	}
	if sleep.For(ctx, drainSettleTime) != nil {
		return
	}
	r.recordInvalid(nil, r.cluster.CheckNodes())
	r.recordInvalid(nil, r.recordStreams(ctx))
	r.recordAllUsage()
	r.saveDiagnostics(ctx)
}

func (r *runner) mayAwaitRollbackReset(now float64) bool {
	_, spacecraft := r.Workload.ListNodes()
	return slices.ContainsFunc(r.Workload.Faults, func(fault workload.Fault) bool {
		return faultActions[fault.Action].damageDisk != nil && slices.Contains(spacecraft, fault.Target) && now < fault.At+fault.Duration+rollbackResetDelay.Seconds()
	})
}

// runDrainRounds adds rounds of contacts until no row is pending and no datagram is queued, or until
// drainStallTimeout and a contact for each waiting spacecraft have brought no progress.
func (r *runner) runDrainRounds(ctx context.Context) error {
	planner := newDrainPlanner(r.Workload, r.rows.byStart, runtime.GOMAXPROCS(0))
	lastCount, lastProgressAt, roundEnd, lateRoundCount := r.observationCount.Load(), r.readClock(), 0.0, 0
	for isRunning := true; isRunning; isRunning = sleep.For(ctx, drainPollInterval) == nil {
		now, waiting := r.readClock(), planner.listWaitingSpacecraft()
		if len(waiting) == 0 { // A datagram's client cannot tell whether it is lost or still queued.
			list, err := r.cluster.GetOperatorClient().ListQueues(ctx)
			if err != nil && now-lastProgressAt <= drainStallTimeout.Seconds() {
				continue
			} else if err != nil {
				return fmt.Errorf("list the queues: %w", err)
			}
			waiting = planner.listDatagramBacklogs(list.Queues)
		}
		if count := r.observationCount.Load(); count != lastCount {
			lastCount, lastProgressAt = count, now
		}
		switch {
		case len(waiting) == 0:
			return nil
		case now < roundEnd:
			continue
		case now-lastProgressAt > drainStallTimeout.Seconds() && !r.mayAwaitRollbackReset(now) && planner.servedAt[waiting[0].name] > lastProgressAt:
			r.Logger.Warn("ending the drain without progress", "waiting_spacecraft", len(waiting))
			return nil
		}
		contacts := planner.planRound(waiting, now)
		if err := r.addContacts(ctx, contacts); err != nil {
			return err
		}
		if roundEnd = contacts[0].End; r.readClock() > roundEnd {
			// A round that never took place shows no stall.
			if lateRoundCount, lastProgressAt = lateRoundCount+1, r.readClock(); lateRoundCount > maxLateRoundCount {
				return fmt.Errorf("%d rounds were committed only after their end", lateRoundCount)
			}
		}
	}
	return nil
}

func (r *runner) addContacts(ctx context.Context, rows []workload.Contact) error {
	var contacts []api.Contact
	for _, contact := range rows {
		r.writer.Write(history.Record{Type: history.TypeContact, Contact: &contact})
		contacts = append(contacts, api.Contact{
			Station: contact.Station, Spacecraft: contact.Spacecraft, Start: r.toTime(contact.Start), End: r.toTime(contact.End),
			UplinkBPS: uint64(contact.UplinkBPS), DownlinkBPS: uint64(contact.DownlinkBPS),
		})
	}
	return r.cluster.AddContacts(ctx, contacts...)
}

type drainPlanner struct {
	rows            []*row
	stations        []string
	contactSeconds  float64
	maxContactCount int
	totalBPS        float64
	// servedAt is the start of each spacecraft's latest drain contact.
	servedAt map[string]float64
}

type spacecraftBacklog struct {
	name                       string
	uplinkBytes, downlinkBytes int64
}

func newDrainPlanner(source *workload.Workload, rows []*row, coreCount int) *drainPlanner {
	const backhaulTripCount = 10
	stations, _ := source.ListNodes()
	planner := &drainPlanner{
		rows: rows, stations: stations, servedAt: map[string]float64{},
		contactSeconds:  drainContactSeconds + math.Floor(backhaulTripCount*source.BackhaulDelayMS/1000),
		maxContactCount: max(minDrainContactCount, drainContactsPerCore*coreCount),
		totalBPS:        max(minTotalDrainBPS, drainBPSPerCore*float64(coreCount)),
	}
	if needsSpareStation(source) {
		planner.stations = []string{spareStation}
	}
	return planner
}

// listWaitingSpacecraft returns the spacecraft that need a contact, the one served longest ago first.
// A datagram may be lost, so it counts only until the first.
func (p *drainPlanner) listWaitingSpacecraft() []spacecraftBacklog {
	backlogs := map[string]spacecraftBacklog{}
	for _, row := range p.rows {
		if backlog := backlogs[row.Spacecraft]; row.isPending() || row.isDatagram() && p.servedAt[row.Spacecraft] == 0 {
			backlog.name = row.Spacecraft
			backlog.uplinkBytes += row.getUplinkBytes() - row.deliveredBytes.Load()
			backlog.downlinkBytes += row.getReplyBytes() - row.receivedBytes.Load()
			backlogs[row.Spacecraft] = backlog
		}
	}
	return p.sortBacklogs(backlogs)
}

// listDatagramBacklogs returns the spacecraft of this runner that have had a contact, but whose queue still has datagrams.
func (p *drainPlanner) listDatagramBacklogs(queues []api.Queue) []spacecraftBacklog {
	backlogs := map[string]spacecraftBacklog{}
	for _, queue := range queues {
		if p.servedAt[queue.Spacecraft] != 0 && slices.ContainsFunc(queue.Customers, func(usage api.QueueUsage) bool { return usage.DatagramCount > 0 }) {
			backlogs[queue.Spacecraft] = spacecraftBacklog{name: queue.Spacecraft, uplinkBytes: int64(queue.UplinkBytes)}
		}
	}
	return p.sortBacklogs(backlogs)
}

func (p *drainPlanner) sortBacklogs(backlogs map[string]spacecraftBacklog) []spacecraftBacklog {
	return slices.SortedFunc(maps.Values(backlogs), func(a, b spacecraftBacklog) int {
		return cmp.Or(cmp.Compare(p.servedAt[a.name], p.servedAt[b.name]), cmp.Compare(a.name, b.name))
	})
}

// planRound returns simultaneous contacts for the first spacecraft of waiting.
func (p *drainPlanner) planRound(waiting []spacecraftBacklog, now float64) (contacts []workload.Contact) {
	waiting = waiting[:min(len(waiting), p.maxContactCount)]
	computeDemand := func(backlogBytes int64) float64 { return min(float64(backlogBytes)*8/minDrainSeconds, maxDrainBPS) }
	var demandBPS float64
	for _, backlog := range waiting {
		demandBPS += computeDemand(backlog.uplinkBytes) + computeDemand(backlog.downlinkBytes)
	}
	selectRate := func(backlogBytes int64) int64 {
		return max(int64(computeDemand(backlogBytes)*p.totalBPS/max(demandBPS, p.totalBPS)), minDrainBPS)
	}
	start := math.Ceil(now*1000)/1000 + drainLeadSeconds // The plan has milliseconds.
	for index, backlog := range waiting {
		p.servedAt[backlog.name] = start
		contacts = append(contacts, workload.Contact{
			Station: p.stations[index%len(p.stations)], Spacecraft: backlog.name, Start: start, End: start + p.contactSeconds,
			UplinkBPS: selectRate(backlog.uplinkBytes), DownlinkBPS: selectRate(backlog.downlinkBytes),
		})
	}
	return contacts
}

// needsSpareStation reports whether the workload's own stations may not be free at its end.
func needsSpareStation(source *workload.Workload) bool {
	stations, _ := source.ListNodes()
	return len(stations) == 0 ||
		slices.ContainsFunc(source.Contacts, func(contact workload.Contact) bool { return contact.End > source.Duration }) ||
		slices.ContainsFunc(source.Radio, func(condition workload.Radio) bool { return condition.End > source.Duration })
}

func (r *runner) followEvents(ctx context.Context) {
	_, spacecraft := r.Workload.ListNodes()
	err := r.cluster.GetOperatorClient().FollowEvents(ctx, client.EventFilter{}, func(event api.Event) error {
		if _, isLocal := slices.BinarySearch(spacecraft, event.Spacecraft); !isLocal && r.Part != nil {
			return nil
		}
		row := r.rows.findRow(event.DeviceAddress)
		notice := &history.Notice{
			Kind: event.Kind, Reason: event.Reason, StreamID: event.StreamID, Spacecraft: event.Spacecraft, Engineer: event.Engineer,
			SavedBytes: int64(event.SavedBytes), DeliveredBytes: int64(event.DeliveredBytes), InDoubtBytes: int64(event.InDoubtBytes),
			IsDatagram: event.IsDatagram, IsPause: event.IsPause, Count: int64(event.Count),
		}
		if event.Kind == "refused" {
			notice.Customer, notice.OccurredAt = event.Customer, r.toSeconds(event.Time)
		}
		r.recordNow(history.Record{Type: history.TypeEvent, Row: row.getNumber(), Notice: notice})
		isOutcome := slices.Contains([]api.State{api.StateDelivered, api.StateTruncated, api.StateExpired, api.StateCancelled, api.StateFailed}, api.State(event.Kind))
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
