package station

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// plannedReplicas caches the result of listPlannedReplicas for one plan and registry.
type plannedReplicas struct {
	plan     *plan.Plan
	registry *fleet.Registry
	gateways []string
}

// listPlannedReplicas returns the gateways that may lead a spacecraft with a future contact here. Their estimates depend on hearing this station.
func (c *Core) listPlannedReplicas(now fleet.Time) []string {
	schedule, registry := c.config.Control.GetPlan(), c.config.Control.GetRegistry()
	if c.planned.plan == schedule && c.planned.registry == registry {
		return c.planned.gateways
	}
	var gateways []string
	isListed := map[fleet.GroupID]bool{}
	for _, contact := range schedule.ListStationContacts(c.config.Name, now, plan.MaxTime) {
		spacecraft := registry.GetSpacecraftByName(contact.Spacecraft)
		if spacecraft == nil || isListed[spacecraft.Shard] {
			continue
		}
		if placement := registry.GetPlacement(spacecraft.Shard); placement != nil {
			isListed[spacecraft.Shard], gateways = true, append(gateways, placement.Replicas...)
		}
	}
	slices.Sort(gateways)
	c.planned = plannedReplicas{schedule, registry, slices.Compact(gateways)}
	return c.planned.gateways
}
