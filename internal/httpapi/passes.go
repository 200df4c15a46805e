package httpapi

import (
	"cmp"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/admission"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// maxPushBytes keeps the sums of the link model from overflowing.
const maxPushBytes = 1 << 50

func (r *request) listPasses() (any, error) {
	selected, limit, now := r.parseSpacecraftFilter(), r.parseLimit(), r.Clock.Now()
	spacecraftLimit, isSilentOnly := limit+1, r.parseBool("silent", false)
	if r.parseBool("next", false) {
		spacecraftLimit = 1
	} else if isSilentOnly {
		spacecraftLimit = math.MaxInt
	}
	pushBytes := int64(r.parseUint("push_bytes", maxPushBytes))
	priority, err := r.parsePushPriority()
	if err := cmp.Or(r.parameterErr, err); err != nil {
		return nil, err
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
			backlogBytes := r.countVisibleBacklog(queue)
			if pushBytes > 0 {
				backlogBytes = countBytesBeforePush(queue, custody.Class{Customer: r.account.Customer, Priority: priority}, pushBytes)
			}
			passes = append(passes, buildPasses(r.plan, spacecraft.Name, now, backlogBytes, queue.SilentContacts, spacecraftLimit)...)
		}
	}
	passes = slices.DeleteFunc(passes, func(pass api.Pass) bool { return isSilentOnly && len(pass.SilentStations) == 0 })
	slices.SortStableFunc(passes, func(a, b api.Pass) int { return a.Start.Compare(b.Start) })
	return api.PassList{Time: now.ToTime(), Passes: passes[:min(limit, len(passes))], IsTruncated: len(passes) > limit}, nil
}

// parsePushPriority defaults to the caller's port rule for the file agent.
func (r *request) parsePushPriority() (fleet.Priority, error) {
	if r.query.Has("push_priority") {
		return parsePriority(r.query.Get("push_priority"))
	}
	if customer := r.registry.GetCustomer(r.account.Customer); customer != nil {
		return customer.GetPortRule(protocol.Port).Priority, nil
	}
	return fleet.PriorityNormal, nil
}

// countBytesBeforePush returns how much of the backlog the scheduler sends before the last of pushBytes.
func countBytesBeforePush(queue shard.QueueInfo, class custody.Class, pushBytes int64) uint64 {
	usage := map[fleet.CustomerID]*admission.Usage{class.Customer: {}}
	for _, queued := range queue.Customers {
		usage[queued.Customer] = &admission.Usage{}
		for priority, byteCount := range queued.PriorityBytes {
			usage[queued.Customer].AddPending(priority, byteCount)
		}
	}
	return uint64(admission.CountLinkBytes(usage, class.Customer, class.Priority, usage[class.Customer].GetPending(class.Priority)+pushBytes) - pushBytes)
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
func buildPasses(contactPlan *plan.Plan, spacecraft string, now fleet.Time, backlogBytes uint64, silent []fleet.ContactID, limit int) []api.Pass {
	var passes []api.Pass
	usablePlan := contactPlan.OmitContacts(spacecraft, silent)
	contacts := contactPlan.ListSpacecraftContacts(spacecraft, now, plan.MaxTime)
	for len(contacts) > 0 && len(passes) < limit {
		start, end := contacts[0].Start, contacts[0].End
		var stations, silentStations []string
		for ; len(contacts) > 0 && contacts[0].Start <= end; contacts = contacts[1:] {
			end, stations = max(end, contacts[0].End), append(stations, contacts[0].Station)
			if slices.Contains(silent, contacts[0].ID) {
				silentStations = append(silentStations, contacts[0].Station)
			}
		}
		volumeBytes, _ := contactPlan.GetUplinkVolume(spacecraft, max(start, now), end)
		usableBytes, _ := usablePlan.GetUplinkVolume(spacecraft, max(start, now), end)
		usedBytes := min(usableBytes, backlogBytes)
		backlogBytes -= usedBytes
		passes = append(passes, api.Pass{
			Spacecraft: spacecraft, Stations: stations, Start: start.ToTime(), End: end.ToTime(),
			UplinkBytes: volumeBytes, FreeUplinkBytes: usableBytes - usedBytes, SilentStations: silentStations,
		})
	}
	return passes
}
