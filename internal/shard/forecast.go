package shard

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

const (
	// AcquisitionTimeout is how long a contact has after AOS to get carrier lock and an acknowledgement.
	AcquisitionTimeout = 3 * time.Second
	forecastCacheTime  = 100 * time.Millisecond
)

// forecast has the contacts of one spacecraft that are expected to carry traffic. It is immutable.
type forecast struct {
	plan       *plan.Plan
	spacecraft string
	now        fleet.Time
	// Stations that are cut off are expected to deliver autonomousBytes from their spools. Of those,
	// unreportedBytes were in passes that have ended, and the rest are in the contacts of autonomousPlan from autonomousStart on.
	autonomousBytes, unreportedBytes uint64
	autonomousPlan                   *plan.Plan
	autonomousStart                  fleet.Time
	// isLowerBound omits the time that the report of a delivery needs before LOS.
	isLowerBound bool
}

// estimateDelivery returns when the contacts have carried and confirmed byteCount more uplink bytes, or zeros.
func (f forecast) estimateDelivery(byteCount uint64) (arrival, passEnd fleet.Time) {
	if f.isLowerBound {
		return f.plan.EstimateDelivery(f.spacecraft, f.now, max(byteCount, 1))
	}
	return f.plan.EstimateOutcome(f.spacecraft, f.now, max(byteCount, 1))
}

// estimateQueued is estimateDelivery for the first byteCount bytes of the queue, of which unreleasedBytes are in no spool.
func (f forecast) estimateQueued(byteCount, unreleasedBytes uint64) (arrival, passEnd fleet.Time) {
	if unreleasedBytes > 0 || byteCount > f.autonomousBytes || byteCount <= f.unreportedBytes {
		return f.estimateDelivery(max(byteCount-min(byteCount, f.autonomousBytes), min(byteCount, unreleasedBytes)))
	}
	arrival, passEnd = f.autonomousPlan.EstimateDelivery(f.spacecraft, f.autonomousStart, byteCount-f.unreportedBytes)
	if arrival != 0 {
		arrival = max(arrival, f.now)
	}
	return arrival, passEnd
}

// forecaster finds, on the ground, a spacecraft's silent contacts: those of an
// unreachable station, and those in progress without a lock or an acknowledgement.
type forecaster struct {
	config     *Config
	spacecraft *fleet.Spacecraft
	queue      *custody.Queue

	// silent and usable were derived from source, and are valid until expiry.
	source, usable *plan.Plan
	silent         []fleet.ContactID
	expiry         time.Duration
	// sampled is silent at the latest sampleLastingForecast.
	sampled []fleet.ContactID
}

func (f *forecaster) getForecast() forecast {
	silent := f.listSilentContacts()
	return f.buildForecast(f.usable, silent)
}

// buildForecast takes the plan without the silent contacts.
func (f *forecaster) buildForecast(usable *plan.Plan, silent []fleet.ContactID) forecast {
	name, now, unreportedBytes := f.spacecraft.Name, f.config.Clock.Now(), f.queue.CountUnheardBytes()
	result := forecast{plan: usable, spacecraft: name, now: now, autonomousBytes: unreportedBytes, unreportedBytes: unreportedBytes, autonomousStart: now}
	for _, spool := range f.config.listSpools(fleet.StreamID{Spacecraft: f.spacecraft.ID}) {
		if !spool.IsCutOff || spool.Bytes == 0 || !slices.Contains(silent, spool.Contact) {
			continue
		}
		contact := f.source.GetContact(name, spool.Contact)
		start := f.queue.GetLastLockTime(contact)
		volumeBytes, _ := f.source.GetUplinkVolume(name, start, contact.End)
		silent = slices.DeleteFunc(slices.Clone(silent), func(id fleet.ContactID) bool { return id == contact.ID })
		result.autonomousBytes += min(spool.Bytes, volumeBytes)
		result.autonomousPlan, result.autonomousStart = f.source.OmitContacts(name, silent), min(result.autonomousStart, start)
	}
	return result
}

func (f *forecaster) estimateDelivery(byteCount uint64) (arrival, passEnd fleet.Time) {
	return f.getForecast().estimateDelivery(byteCount)
}

// sampleLastingForecast omits only the contacts that were silent in the previous call too, so that a fade causes no event.
func (f *forecaster) sampleLastingForecast() forecast {
	lasting := slices.DeleteFunc(slices.Clone(f.listSilentContacts()), func(id fleet.ContactID) bool { return !slices.Contains(f.sampled, id) })
	f.sampled = f.silent
	return f.buildForecast(f.source.OmitContacts(f.spacecraft.Name, lasting), lasting)
}

func (f *forecaster) listSilentContacts() []fleet.ContactID {
	if source, now := f.config.GetPlan(), f.config.Loop.Now(); source != f.source || now >= f.expiry {
		f.source, f.expiry = source, now+forecastCacheTime
		f.silent = f.findSilentContacts()
		f.usable = source.OmitContacts(f.spacecraft.Name, f.silent)
	}
	return f.silent
}

func (f *forecaster) findSilentContacts() (silent []fleet.ContactID) {
	routes, now := f.config.Routes, f.config.Clock.Now()
	if routes == nil {
		return nil
	}
	isReachable := map[string]bool{}
	for _, contact := range f.source.ListSpacecraftContacts(f.spacecraft.Name, now, plan.MaxTime) {
		if _, isKnown := isReachable[contact.Station]; !isKnown {
			isReachable[contact.Station] = routes.IsStationReachable(contact.Station)
		}
		if !isReachable[contact.Station] || now.Sub(contact.Start) > AcquisitionTimeout && !f.isAnswering(contact, now) {
			silent = append(silent, contact.ID)
		}
	}
	return silent
}

func (f *forecaster) isAnswering(contact *fleet.Contact, now fleet.Time) bool {
	hasLock := slices.ContainsFunc(f.config.Routes.ListLocks(f.spacecraft.ID), func(lock Lock) bool { return lock.Contact == contact.ID })
	rate := contact.GetRate(now)
	return hasLock && (min(rate.UplinkBPS, rate.DownlinkBPS) == 0 || f.config.Routes.IsLinkConfirmed(f.spacecraft.ID))
}
