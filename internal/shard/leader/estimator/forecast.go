package estimator

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const forecastCacheTime = 100 * time.Millisecond

// forecaster finds, on the ground, a spacecraft's silent contacts: those of an
// unreachable station, and those in progress without a lock or an acknowledgement.
type forecaster struct {
	*leader.Context

	// silent and usable were derived from source, and are valid until expiry.
	source, usable *plan.Plan
	silent         []fleet.ContactID
	expiry         time.Duration
	// sampled is silent at the latest sampleLastingForecast.
	sampled []fleet.ContactID
}

func (f *forecaster) getForecast() estimate.Forecast {
	silent := f.listSilentContacts()
	return f.buildForecast(f.usable, silent)
}

// buildForecast takes the plan without the silent contacts.
func (f *forecaster) buildForecast(usable *plan.Plan, silent []fleet.ContactID) estimate.Forecast {
	name, now := f.Spacecraft.Name, f.GetTime()
	// The link's table has the passes that ended earlier.
	unreportedBytes := f.Queue.CountUnheardBytesOf(func(contact *fleet.Contact) bool { return contact.End > f.Queue.GetOneWayProgressUntil() })
	result := estimate.Forecast{Plan: usable, Spacecraft: name, Now: now, AutonomousBytes: unreportedBytes, UnreportedBytes: unreportedBytes, AutonomousStart: now}
	for _, spool := range f.ListSpools(fleet.StreamID{Spacecraft: f.Spacecraft.ID}) {
		if !spool.IsCutOff || spool.Bytes == 0 || !slices.Contains(silent, spool.Contact) || f.source.GetContact(name, spool.Contact).Station != spool.Station {
			continue
		}
		contact := f.source.GetContact(name, spool.Contact)
		start := f.Queue.GetLastLockTime(contact)
		volumeBytes, _ := f.source.GetUplinkVolume(name, start, contact.End)
		silent = slices.DeleteFunc(slices.Clone(silent), func(id fleet.ContactID) bool { return id == contact.ID })
		result.AutonomousBytes += min(spool.Bytes, volumeBytes)
		result.AutonomousPlan, result.AutonomousStart = f.source.OmitContacts(name, silent), min(result.AutonomousStart, start)
	}
	return result
}

// sampleLastingForecast omits only the contacts that were silent in the previous call too, so that a fade causes no event.
func (f *forecaster) sampleLastingForecast() estimate.Forecast {
	lasting := slices.DeleteFunc(slices.Clone(f.listSilentContacts()), func(id fleet.ContactID) bool { return !slices.Contains(f.sampled, id) })
	f.sampled = f.silent
	return f.buildForecast(f.source.OmitContacts(f.Spacecraft.Name, lasting), lasting)
}

func (f *forecaster) listSilentContacts() []fleet.ContactID {
	if source, now := f.GetPlan(), f.Loop.Now(); source != f.source || now >= f.expiry {
		f.source, f.expiry = source, now+forecastCacheTime
		f.silent = f.findSilentContacts()
		f.usable = source.OmitContacts(f.Spacecraft.Name, f.silent)
	}
	return f.silent
}

func (f *forecaster) findSilentContacts() (silent []fleet.ContactID) {
	routes, now := f.GetRoutes(), f.GetTime()
	if routes == nil {
		return nil
	}
	isReachable := map[string]bool{}
	for _, contact := range f.source.ListSpacecraftContacts(f.Spacecraft.Name, now, plan.MaxTime) {
		if _, isKnown := isReachable[contact.Station]; !isKnown {
			isReachable[contact.Station] = routes.IsStationReachable(contact.Station)
		}
		if !isReachable[contact.Station] || now.Sub(contact.Start) > shard.AcquisitionTimeout && !f.isAnswering(contact, now) {
			silent = append(silent, contact.ID)
		}
	}
	return silent
}

func (f *forecaster) isAnswering(contact *fleet.Contact, now fleet.Time) bool {
	hasLock := slices.ContainsFunc(f.GetRoutes().ListLocks(f.Spacecraft.ID), func(lock shard.Lock) bool { return lock.Contact == contact.ID })
	rate := contact.GetRate(now)
	return hasLock && (min(rate.UplinkBPS, rate.DownlinkBPS) == 0 || f.GetRoutes().IsLinkConfirmed(f.Spacecraft.ID))
}
