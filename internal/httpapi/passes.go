package httpapi

import (
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func (r *request) listPasses() (any, error) {
	selected, limit, now := r.parseSpacecraftFilter(), r.parseLimit(), r.Clock.Now()
	spacecraftLimit, isSilentOnly := limit+1, r.parseBool("silent", false)
	if r.parseBool("next", false) {
		spacecraftLimit = 1
	} else if isSilentOnly {
		spacecraftLimit = math.MaxInt
	}
	if r.parameterErr != nil {
		return nil, r.parameterErr
	}
	queues, err := r.Shards.ListQueues(r.ctx, r.account.Customer)
	if err != nil {
		return nil, err
	}
	bySpacecraft := map[fleet.SpacecraftID]shard.QueueInfo{}
	for _, queue := range queues {
		bySpacecraft[queue.Spacecraft] = queue
	}
	passes := []api.Pass{}
	for _, spacecraft := range r.registry.Spacecraft {
		queue := bySpacecraft[spacecraft.ID]
		if (selected == 0 || selected == spacecraft.ID) && r.canSeeSpacecraft(&spacecraft) && (!isSilentOnly || len(queue.SilentContacts) > 0) {
			passes = append(passes, r.buildPasses(spacecraft.Name, now, r.countVisibleBacklog(queue), queue.SilentContacts, spacecraftLimit)...)
		}
	}
	passes = slices.DeleteFunc(passes, func(pass api.Pass) bool { return isSilentOnly && len(pass.SilentStations) == 0 })
	slices.SortStableFunc(passes, func(a, b api.Pass) int { return a.Start.Compare(b.Start) })
	return api.PassList{Time: r.convertTime(now), Passes: passes[:min(limit, len(passes))], IsTruncated: len(passes) > limit, UTCOffset: r.registry.UTCOffset}, nil
}

// countVisibleBacklog counts another customer's bytes only as far as they share the link with
// the caller's. That is what a delivery estimate implies, and it hides the size of their backlog.
func (r *request) countVisibleBacklog(queue shard.QueueInfo) (byteCount uint64) {
	var ownBytes uint64
	for _, usage := range queue.Customers {
		if r.canSeeCustomer(usage.Customer) {
			ownBytes += usage.PendingBytes
		}
	}
	for _, usage := range queue.Customers {
		byteCount += min(usage.PendingBytes, ownBytes)
	}
	return byteCount
}

// buildPasses joins a spacecraft's overlapping contacts, and charges backlogBytes to the earliest passes. A silent contact has no free volume.
func (r *request) buildPasses(spacecraft string, now fleet.Time, backlogBytes uint64, silent []fleet.ContactID, limit int) []api.Pass {
	var passes []api.Pass
	usablePlan := r.plan.OmitContacts(spacecraft, silent)
	contacts := r.plan.ListSpacecraftContacts(spacecraft, now, plan.MaxTime)
	for len(contacts) > 0 && len(passes) < limit {
		start, end := contacts[0].Start, contacts[0].End
		var stations, silentStations []string
		for ; len(contacts) > 0 && contacts[0].Start <= end; contacts = contacts[1:] {
			end, stations = max(end, contacts[0].End), append(stations, contacts[0].Station)
			if slices.Contains(silent, contacts[0].ID) {
				silentStations = append(silentStations, contacts[0].Station)
			}
		}
		volumeBytes, _ := r.plan.GetUplinkVolume(spacecraft, max(start, now), end)
		usableBytes, _ := usablePlan.GetUplinkVolume(spacecraft, max(start, now), end)
		usedBytes := min(usableBytes, backlogBytes)
		backlogBytes -= usedBytes
		passes = append(passes, api.Pass{
			Spacecraft: spacecraft, Stations: stations, Start: r.convertTime(start), End: r.convertTime(end),
			UplinkBytes: volumeBytes, FreeUplinkBytes: usableBytes - usedBytes, SilentStations: silentStations,
		})
	}
	return passes
}
