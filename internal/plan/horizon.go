package plan

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// isHorizonStated reports whether the horizon was chosen for the whole fleet, and is not just the latest end of a contact.
func (p *Plan) isHorizonStated() bool { return p.horizon != p.latestEnd }

// GetSpacecraftHorizon returns the time up to which a spacecraft's contacts are known to be complete, or 0.
func (p *Plan) GetSpacecraftHorizon(spacecraft string) fleet.Time {
	switch line := p.bySpacecraft[spacecraft]; {
	case p.isHorizonStated():
		return p.horizon
	case len(line.listAll()) == 0:
		return 0
	default:
		return line.getLatestEnd()
	}
}

func findLatestEnd(contacts []*fleet.Contact) (end fleet.Time) {
	for _, contact := range contacts {
		end = max(end, contact.End)
	}
	return end
}

func (t *timeline) getLatestEnd() fleet.Time {
	return findLatestEnd(t.listCandidates(t.contacts[len(t.contacts)-1].Start))
}

// computeDefaultHorizon returns the horizon after an edit that states none, and gives the spacecraft of targets those contacts.
func (p *Plan) computeDefaultHorizon(targets map[string][]*fleet.Contact, isMerge bool) (horizon fleet.Time) {
	if isMerge && p.isHorizonStated() && !p.addsContactAfterHorizon(targets) {
		return p.horizon
	}
	for name, line := range p.bySpacecraft {
		if _, isChanged := targets[name]; !isChanged {
			horizon = max(horizon, line.getLatestEnd())
		}
	}
	for _, contacts := range targets {
		horizon = max(horizon, findLatestEnd(contacts))
	}
	return horizon
}

// addsContactAfterHorizon reports whether a contact of targets is new or extended, and ends after the horizon.
func (p *Plan) addsContactAfterHorizon(targets map[string][]*fleet.Contact) bool {
	byID := map[fleet.ContactID]*fleet.Contact{}
	for name, contacts := range targets {
		indexByID(byID, p.bySpacecraft[name].listCandidates(p.horizon))
		for _, contact := range contacts {
			if existing := byID[contact.ID]; contact.End > p.horizon && (existing == nil || contact.End > existing.End) {
				return true
			}
		}
	}
	return false
}

// GetStatedHorizon returns the horizon if it holds for the whole fleet, and otherwise 0.
func (p *Plan) GetStatedHorizon() fleet.Time {
	if p.isHorizonStated() {
		return p.horizon
	}
	return 0
}

// findStatedHorizon returns GetStatedHorizon of the version that diff creates.
func (p *Plan) findStatedHorizon(diff Diff) fleet.Time {
	var latestEnd fleet.Time
	removedIDs := make(map[string][]fleet.ContactID, len(diff.Changes))
	for _, change := range diff.Changes {
		latestEnd, removedIDs[change.Spacecraft] = max(latestEnd, findLatestEnd(change.Added)), change.Removed
	}
	byID := map[fleet.ContactID]*fleet.Contact{}
	for name, line := range p.bySpacecraft {
		indexByID(byID, line.listCandidates(latestEnd))
		for _, id := range removedIDs[name] {
			delete(byID, id)
		}
		for _, contact := range byID {
			latestEnd = max(latestEnd, contact.End)
		}
	}
	if diff.Horizon == latestEnd {
		return 0
	}
	return diff.Horizon
}
