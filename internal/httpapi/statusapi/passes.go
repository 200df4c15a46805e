package statusapi

import (
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func ListPasses(r *call.Request) (any, error) {
	selected, limit, now := r.ParseSpacecraftFilter(), r.ParseLimit(), r.Clock.Now()
	spacecraftLimit, isSilentOnly := limit+1, r.ParseBool("silent", false)
	if r.ParseBool("next", false) {
		spacecraftLimit = 1
	} else if isSilentOnly {
		spacecraftLimit = math.MaxInt
	}
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	}
	queues, err := r.Shards.ListQueues(r.Context, r.Account.Customer)
	if err != nil {
		return nil, err
	}
	bySpacecraft := map[fleet.SpacecraftID]shard.QueueInfo{}
	for _, queue := range queues {
		bySpacecraft[queue.Spacecraft] = queue
	}
	passes := []api.Pass{}
	for _, spacecraft := range r.Registry.Spacecraft {
		queue := bySpacecraft[spacecraft.ID]
		if (selected == 0 || selected == spacecraft.ID) && r.CanSeeSpacecraft(&spacecraft) && (!isSilentOnly || len(queue.SilentContacts) > 0) {
			passes = append(passes, buildPasses(r, spacecraft.Name, now, countVisibleBacklog(r, queue), queue.SilentContacts, spacecraftLimit)...)
		}
	}
	passes = slices.DeleteFunc(passes, func(pass api.Pass) bool { return isSilentOnly && len(pass.SilentStations) == 0 })
	slices.SortStableFunc(passes, func(a, b api.Pass) int { return a.Start.Compare(b.Start) })
	return api.PassList{Time: r.ConvertTime(now), Passes: passes[:min(limit, len(passes))], IsTruncated: len(passes) > limit, UTCOffset: r.Registry.UTCOffset}, nil
}

// countVisibleBacklog counts another customer's bytes only as far as they share the link with
// the caller's. That is what a delivery estimate implies, and it hides the size of their backlog.
func countVisibleBacklog(r *call.Request, queue shard.QueueInfo) (byteCount uint64) {
	var ownBytes uint64
	for _, usage := range queue.Customers {
		if r.CanSeeCustomer(usage.Customer) {
			ownBytes += usage.PendingBytes
		}
	}
	for _, usage := range queue.Customers {
		byteCount += min(usage.PendingBytes, ownBytes)
	}
	return byteCount
}

// buildPasses joins a spacecraft's overlapping contacts, and charges backlogBytes to the earliest passes. A silent contact has no free volume.
func buildPasses(r *call.Request, spacecraft string, now fleet.Time, backlogBytes uint64, silent []fleet.ContactID, limit int) []api.Pass {
	var passes []api.Pass
	usablePlan := r.Plan.OmitContacts(spacecraft, silent)
	contacts := r.Plan.ListSpacecraftContacts(spacecraft, now, plan.MaxTime)
	for len(contacts) > 0 && len(passes) < limit {
		start, end := contacts[0].Start, contacts[0].End
		var stations, silentStations []string
		for ; len(contacts) > 0 && contacts[0].Start <= end; contacts = contacts[1:] {
			end, stations = max(end, contacts[0].End), append(stations, contacts[0].Station)
			if slices.Contains(silent, contacts[0].ID) {
				silentStations = append(silentStations, contacts[0].Station)
			}
		}
		volumeBytes, _ := r.Plan.GetUplinkVolume(spacecraft, max(start, now), end)
		usableBytes, _ := usablePlan.GetUplinkVolume(spacecraft, max(start, now), end)
		usedBytes := min(usableBytes, backlogBytes)
		backlogBytes -= usedBytes
		passes = append(passes, api.Pass{
			Spacecraft: spacecraft, Stations: stations, Start: r.ConvertTime(start), End: r.ConvertTime(end),
			UplinkBytes: volumeBytes, FreeUplinkBytes: usableBytes - usedBytes, SilentStations: silentStations,
		})
	}
	return passes
}
