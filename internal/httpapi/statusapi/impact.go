package statusapi

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// deliveryForecast is what a plan does for a stream, from best to worst.
type deliveryForecast int

const (
	forecastOnTime deliveryForecast = iota
	// forecastBeyondHorizon: the plan lacks the volume, but ends before the deadline.
	forecastBeyondHorizon
	forecastLate
)

func forecastDelivery(contactPlan *plan.Plan, spacecraft string, stream *shard.BacklogStream, now fleet.Time) deliveryForecast {
	forecast := forecastOnTime
	for _, waiting := range stream.ListBytes() {
		switch arrival, _ := contactPlan.EstimateDelivery(spacecraft, now, waiting.Position); {
		case arrival == 0 && contactPlan.GetSpacecraftHorizon(spacecraft) < waiting.Deadline:
			forecast = max(forecast, forecastBeyondHorizon)
		case arrival == 0 || arrival > waiting.Deadline:
			forecast = forecastLate
		}
	}
	return forecast
}

// streamForecast is a stream's forecast, and the arrival of its last byte or 0.
type streamForecast struct {
	forecast deliveryForecast
	arrival  fleet.Time
}

// forecastBacklog returns, by stream number, the forecasts of one spacecraft's backlog, which is sorted by last position.
func forecastBacklog(contactPlan *plan.Plan, spacecraft string, backlog []shard.BacklogStream, now fleet.Time) map[uint64]streamForecast {
	forecasts, dependencies := map[uint64]streamForecast{}, map[uint64]uint64{}
	var expiringBytes uint64
	for _, stream := range backlog {
		pendingBytes := stream.Last.Position - stream.First.Position + 1
		stream.First.Position -= min(expiringBytes, stream.First.Position-1)
		stream.Last.Position = stream.First.Position + pendingBytes - 1
		arrival, _ := contactPlan.EstimateDelivery(spacecraft, now, stream.Last.Position)
		number := stream.Info.ID.Number
		forecasts[number], dependencies[number] = streamForecast{forecastDelivery(contactPlan, spacecraft, &stream, now), arrival}, stream.Dependency
		if volumeBytes, _ := contactPlan.GetUplinkVolume(spacecraft, now, stream.Last.Deadline); volumeBytes < stream.Last.Position {
			expiringBytes += min(stream.Last.Position-volumeBytes, pendingBytes)
		}
	}
	// A dependency has a lower number, and a lower position.
	for _, number := range slices.Sorted(maps.Keys(dependencies)) {
		if dependency := forecasts[dependencies[number]]; dependency.forecast > forecasts[number].forecast {
			forecasts[number] = streamForecast{forecast: dependency.forecast}
		}
	}
	return forecasts
}

// findSilentContacts returns a test for the contacts of any version of the plan that estimates omit.
// silentIDs are those of the current version, by the shard's leader. status decides for the other stations.
func findSilentContacts(current *plan.Plan, spacecraft string, silentIDs []fleet.ContactID, status *api.Status, now fleet.Time) func(*fleet.Contact) bool {
	isUnreachable := map[string]bool{}
	for _, station := range status.Stations {
		isUnreachable[station.Name] = !station.IsReachable
	}
	for _, contact := range current.ListSpacecraftContacts(spacecraft, now, plan.MaxTime) {
		if isSilent := slices.Contains(silentIDs, contact.ID); !isSilent || contact.Start > now {
			isUnreachable[contact.Station] = isSilent
		}
	}
	return func(contact *fleet.Contact) bool {
		return isUnreachable[contact.Station] || contact.Start <= now && slices.Contains(silentIDs, contact.ID) && isAtStation(current.GetContact(spacecraft, contact.ID), contact.Station)
	}
}

func isAtStation(contact *fleet.Contact, station string) bool {
	return contact != nil && contact.Station == station
}

func omitContacts(source *plan.Plan, spacecraft string, isOmitted func(*fleet.Contact) bool, now fleet.Time) *plan.Plan {
	var ids []fleet.ContactID
	for _, contact := range source.ListSpacecraftContacts(spacecraft, now, plan.MaxTime) {
		if isOmitted(contact) {
			ids = append(ids, contact.ID)
		}
	}
	return source.OmitContacts(spacecraft, ids)
}

// ListLateStreams returns the saved streams whose forecast is worse in the plan changed.
func ListLateStreams(r *call.Request, changed *plan.Plan) ([]api.LateStream, error) {
	now := r.Clock.Now()
	backlog, backlogErr := r.Shards.ListBacklog(r.Context)
	if backlogErr == nil && len(backlog) == 0 {
		return nil, nil
	}
	queues, queuesErr := r.Shards.ListQueues(r.Context, 0)
	status, statusErr := fetchStatus(r)
	if err := cmp.Or(backlogErr, queuesErr, statusErr); err != nil {
		return nil, fmt.Errorf("check the deadlines of saved streams: %w", err)
	}
	silentIDs, backlogs := map[fleet.SpacecraftID][]fleet.ContactID{}, map[fleet.SpacecraftID][]shard.BacklogStream{}
	for _, queue := range queues {
		silentIDs[queue.Spacecraft] = queue.SilentContacts
	}
	slices.SortStableFunc(backlog, func(a, b shard.BacklogStream) int { return cmp.Compare(a.Last.Position, b.Last.Position) })
	for _, stream := range backlog {
		backlogs[stream.Info.ID.Spacecraft] = append(backlogs[stream.Info.ID.Spacecraft], stream)
	}
	var late []api.LateStream
	for _, id := range slices.Sorted(maps.Keys(backlogs)) {
		name := r.GetSpacecraftName(id)
		isSilent := findSilentContacts(r.Plan, name, silentIDs[id], &status, now)
		before := forecastBacklog(omitContacts(r.Plan, name, isSilent, now), name, backlogs[id], now)
		after := forecastBacklog(omitContacts(changed, name, isSilent, now), name, backlogs[id], now)
		for _, stream := range backlogs[id] {
			if next := after[stream.Info.ID.Number]; next.forecast > before[stream.Info.ID.Number].forecast {
				stream.Info.EstimatedDelivery = next.arrival
				late = append(late, api.LateStream{Stream: r.ConvertStream(stream.Info), IsBeyondHorizon: next.forecast == forecastBeyondHorizon})
			}
		}
	}
	return late, nil
}

// IsPassCut reports whether a contact in progress loses its link, or a direction of it for some of the remaining time.
func IsPassCut(before, after *fleet.Contact, now fleet.Time) bool {
	if !before.ContainsTime(now) {
		return false
	}
	if !after.ContainsTime(now) || after.End < before.End || after.Station != before.Station || after.Spacecraft != before.Spacecraft {
		return true
	}
	return slices.ContainsFunc(slices.Concat(before.Rates, after.Rates), func(period fleet.RatePeriod) bool {
		at := max(period.Start, now)
		old, next := before.GetRate(at), after.GetRate(at)
		return at < before.End && (old.UplinkBPS > 0 && next.UplinkBPS == 0 || old.DownlinkBPS > 0 && next.DownlinkBPS == 0)
	})
}
