// Package passobserver logs the state of a spacecraft's contacts for its pass records.
package passobserver

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// The backhaul of a locked pass is sampled when the pass's age has doubled, within these intervals.
const minBackhaulInterval, maxBackhaulInterval = 2 * time.Second, 10 * time.Second

// Cluster time can step, so the plan is compared with it at least this often.
const maxObservationInterval = time.Minute

// A pass without lock is sampled this often, because no route changes when its station is cut off.
const unlockedPassInterval = 500 * time.Millisecond

// Observer logs the state of a spacecraft's contacts.
type Observer struct {
	*leader.Context
	router        *rpc.Router
	isPlanCurrent func() bool
	timer         loop.Timer
	logged        []passlog.PassObservation
	hasObserved   bool
}

// New samples the backhaul with router. isPlanCurrent is false until the plan has caught up after a restart.
func New(context *leader.Context, router *rpc.Router, isPlanCurrent func() bool) *Observer {
	p := &Observer{Context: context, router: router, isPlanCurrent: isPlanCurrent}
	p.timer = p.Loop.NewTimer(p.ObservePasses)
	return p
}

// ObservePasses logs the contacts in progress if they changed, and waits for the next planned AOS or LOS.
func (p *Observer) ObservePasses() {
	routes := p.GetRoutes()
	if routes == nil {
		return
	}
	now := p.GetTime()
	next, locks := now.Add(maxObservationInterval), routes.ListLocks(p.Spacecraft.ID)
	if len(locks) == 0 && !p.isPlanCurrent() {
		return // An old plan would reopen a pass that a later plan ended. UpdateRegistry repeats the call.
	}
	passes := make([]passlog.PassObservation, len(locks))
	for _, contact := range p.GetPlan().ListSpacecraftContacts(p.Spacecraft.Name, now, next) {
		if contact.Start > now {
			next = min(next, contact.Start)
			break
		}
		next = min(next, contact.End)
		if index := slices.IndexFunc(locks, func(lock shard.Lock) bool { return lock.Contact == contact.ID }); index >= 0 {
			passes[index] = passlog.PassObservation{Contact: contact, IsLocked: true, IsStationReachable: true, UplinkBPS: locks[index].UplinkBPS}
			passes[index].Backhaul = shard.SummarizePath(p.router.GetPath(contact.Station))
			next = min(next, now.Add(min(max(now.Sub(contact.Start), minBackhaulInterval), maxBackhaulInterval)))
		} else {
			passes = append(passes, passlog.PassObservation{Contact: contact, IsStationReachable: routes.IsStationReachable(contact.Station)})
			next = min(next, now.Add(unlockedPassInterval))
		}
	}
	passes = slices.DeleteFunc(passes, func(pass passlog.PassObservation) bool { return pass.Contact == nil })
	p.observeSpools(passes)
	if !slices.Equal(passes, p.logged) || !p.hasObserved && p.Queue.HasOpenPass() {
		observation := &custody.ObservePasses{Passes: passes, IsNewLeader: !p.hasObserved, PlanVersion: p.GetPlan().GetVersion()}
		observation.UTCOffset = p.GetRegistry().UTCOffset
		p.ProposeCommand(0, custody.Command{Operation: observation}, nil, nil)
	}
	p.logged, p.hasObserved = passes, true
	p.timer.Reset(next.Sub(now))
}

func (p *Observer) observeSpools(passes []passlog.PassObservation) {
	spools := p.ListSpools(fleet.StreamID{Spacecraft: p.Spacecraft.ID})
	for index := range passes {
		pass := &passes[index]
		pass.IsCutOff = !pass.IsStationReachable
		for _, spool := range spools {
			if spool.Contact == pass.Contact.ID && spool.Station == pass.Contact.Station {
				pass.StagedBytes, pass.IsCutOff = spool.Bytes, spool.IsCutOff && !pass.IsLocked
			}
		}
	}
}

// FindUnobservedContact returns the contact of tally if it has ended without a pass record, and is still in the plan.
func FindUnobservedContact(c *leader.Context, tally passlog.Tally) *fleet.Contact {
	if c.Queue.HasPassRecord(tally) {
		return nil
	}
	now := c.GetTime()
	for _, contact := range c.GetPlan().ListSpacecraftContacts(c.Spacecraft.Name, 0, now) {
		if contact.End <= now && tally.MatchesContact(contact) {
			return contact
		}
	}
	return nil
}
