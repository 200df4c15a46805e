package server

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// The backhaul of a locked pass is sampled when the pass's age has doubled, within these intervals.
const minBackhaulInterval, maxBackhaulInterval = 2 * time.Second, 10 * time.Second

// A pass without lock is sampled this often, because no route changes when its station is cut off.
const unlockedPassInterval = 500 * time.Millisecond

// passObserver logs the state of a spacecraft's contacts.
type passObserver struct {
	*queueContext
	timer       loop.Timer
	logged      []passlog.PassObservation
	hasObserved bool
}

func newPassObserver(context *queueContext) *passObserver {
	p := &passObserver{queueContext: context}
	p.timer = p.loop.NewTimer(p.observePasses)
	return p
}

// ObserveRoutes updates the pass records after a change of a spacecraft's routes. It runs on the loop.
func (h *Host) ObserveRoutes(spacecraft fleet.SpacecraftID) {
	if q := h.findQueueLeader(spacecraft); q != nil {
		q.side.observeContacts()
	}
}

// observePasses logs the contacts in progress if they changed, and waits for the next planned AOS or LOS.
func (p *passObserver) observePasses() {
	config := &p.host.config
	if config.Routes == nil {
		return
	}
	now := config.Clock.Now()
	next, locks := now.Add(maxExpiryInterval), config.Routes.ListLocks(p.spacecraft.ID)
	if len(locks) == 0 && !config.IsPlanCurrent() {
		return // An old plan would reopen a pass that a later plan ended. UpdateRegistry repeats the call.
	}
	passes := make([]passlog.PassObservation, len(locks))
	for _, contact := range config.GetPlan().ListSpacecraftContacts(p.spacecraft.Name, now, next) {
		if contact.Start > now {
			next = min(next, contact.Start)
			break
		}
		next = min(next, contact.End)
		if index := slices.IndexFunc(locks, func(lock shard.Lock) bool { return lock.Contact == contact.ID }); index >= 0 {
			passes[index] = passlog.PassObservation{Contact: contact, IsLocked: true, IsStationReachable: true, UplinkBPS: locks[index].UplinkBPS}
			passes[index].Backhaul = shard.SummarizePath(p.host.router.GetPath(contact.Station))
			next = min(next, now.Add(min(max(now.Sub(contact.Start), minBackhaulInterval), maxBackhaulInterval)))
		} else {
			passes = append(passes, passlog.PassObservation{Contact: contact, IsStationReachable: config.Routes.IsStationReachable(contact.Station)})
			next = min(next, now.Add(unlockedPassInterval))
		}
	}
	passes = slices.DeleteFunc(passes, func(pass passlog.PassObservation) bool { return pass.Contact == nil })
	p.observeSpools(passes)
	if !slices.Equal(passes, p.logged) || !p.hasObserved && p.queue.HasOpenPass() {
		observation := &custody.ObservePasses{Passes: passes, IsNewLeader: !p.hasObserved, PlanVersion: config.GetPlan().GetVersion()}
		observation.UTCOffset = config.GetRegistry().UTCOffset
		p.proposeCommand(0, custody.Command{Operation: observation}, nil, nil)
	}
	p.logged, p.hasObserved = passes, true
	p.timer.Reset(next.Sub(now))
}

func (p *passObserver) observeSpools(passes []passlog.PassObservation) {
	spools := p.host.config.listSpools(fleet.StreamID{Spacecraft: p.spacecraft.ID})
	for index := range passes {
		pass := &passes[index]
		pass.IsCutOff = !pass.IsStationReachable
		for _, spool := range spools {
			if spool.Contact == pass.Contact.ID {
				pass.StagedBytes, pass.IsCutOff = spool.Bytes, spool.IsCutOff && !pass.IsLocked
			}
		}
	}
}

// findUnobservedContact returns the contact of tally if it has ended without a pass record, and is still in the plan.
func (c *queueContext) findUnobservedContact(tally passlog.Tally) *fleet.Contact {
	if c.queue.HasPassRecord(tally) {
		return nil
	}
	now := c.host.config.Clock.Now()
	for _, contact := range c.host.config.GetPlan().ListSpacecraftContacts(c.spacecraft.Name, 0, now) {
		if contact.End <= now && tally.MatchesContact(contact) {
			return contact
		}
	}
	return nil
}

func (c *Config) listSpools(stream fleet.StreamID) []custody.SpoolInfo {
	if c.Routes == nil {
		return nil
	}
	return c.Routes.ListSpools(stream)
}
