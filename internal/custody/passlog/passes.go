// Package passlog records what happened in each contact of one spacecraft, and its customers' daily usage.
// Both derive from the custody commands that move bytes, so every replica has the same figures,
// and a change of leader neither loses nor repeats a byte.
package passlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxPassCount limits the pass records of one spacecraft.
	MaxPassCount = 64
	// UsageRetention is how long a UsageRecord is kept after the start of its day.
	UsageRetention = 62 * DayLength

	DayLength = 24 * time.Hour
	// maxLockCount limits PassRecord.Locks and Outages. Further ones extend the last interval.
	maxLockCount = 32
	// maxSaveDelay is how long downlink bytes can wait in a leader's memory.
	maxSaveDelay = 3 * time.Second
)

// Observation gives a spacecraft's planned contacts in progress, preferred route first.
type Observation struct {
	Passes []PassObservation
	// IsNewLeader says that the routes were not observed since the previous command.
	IsNewLeader bool   `cbor:",omitempty"`
	PlanVersion uint64 `cbor:",omitempty"`
	// UTCOffset is that of the registry.
	UTCOffset time.Duration `cbor:",omitempty"`
}

// PassObservation is the state of one contact. UplinkBPS is the radio's rate while locked.
type PassObservation struct {
	Contact                      *fleet.Contact
	IsLocked, IsStationReachable bool
	UplinkBPS                    uint64
	Backhaul                     Backhaul `cbor:",omitzero"`
	// StagedBytes wait in the station's spool. A PassRecord has the highest observation.
	StagedBytes uint64 `cbor:",omitempty"`
	// IsCutOff says that the leader cannot know whether the station has lock.
	IsCutOff bool `cbor:",omitempty"`
}

// Interval is the time from Start to End.
type Interval struct{ Start, End fleet.Time }

// Traffic counts a customer's bytes that the far side of the link has saved, and its uplink datagrams.
type Traffic struct {
	Customer                   fleet.CustomerID
	UplinkBytes, DownlinkBytes uint64
}

// PassRecord is what happened in one contact, up to AccountedAt.
type PassRecord struct {
	PassObservation
	FirstObservedAt, AccountedAt fleet.Time
	IsEnded                      bool       `cbor:",omitempty"`
	Locks                        []Interval `cbor:",omitempty"`
	Traffic                      []Traffic  `cbor:",omitempty"`
	LeaderChangeCount            int        `cbor:",omitempty"`
	// PlanVersion is that of the command that ended the pass. An older plan cannot reopen it.
	PlanVersion uint64 `cbor:",omitempty"`
	// The uplink volume that was not used during lock, by cause.
	ReducedRateBits, StandbyBits, IdleBits, LeaderChangeBits, BackhaulBits uint64 `cbor:",omitempty"`
	// DownlinkLimitedFor is the time of lock during which the backhaul from the station was saturated.
	DownlinkLimitedFor time.Duration `cbor:",omitempty"`
	// Outages are the periods with IsCutOff.
	Outages  []Interval     `cbor:",omitempty"`
	Balances []TallyBalance `cbor:",omitempty"`
	// IsAutonomous is that of any Tally. IsUnheard says that bytes were staged in an outage, and no report has come since.
	IsAutonomous, IsUnheard bool `cbor:",omitempty"`
	// UntalliedBytes is the most that the pass may have carried, unreported, to a process that has since lost its tallies.
	UntalliedBytes uint64 `cbor:",omitempty"`
	// ReportedContact, unless nil, is Contact with the start and the elapsed rates that a change of the plan has replaced.
	ReportedContact *fleet.Contact `cbor:",omitempty"`
}

// IsOfContact reports whether the record describes contact, and not an earlier booking with its ID.
func (p *PassRecord) IsOfContact(contact *fleet.Contact) bool {
	return p.overlapsContact(contact) && !p.endedBeforeRebooking(contact)
}

// endedBeforeRebooking reports whether the pass may have carried bytes, and ended before contact starts.
func (p *PassRecord) endedBeforeRebooking(contact *fleet.Contact) bool {
	return p.IsEnded && p.mayHaveCarriedBytes() && p.AccountedAt < contact.Start
}

func (p *PassRecord) mayHaveCarriedBytes() bool { return len(p.Locks)+len(p.Outages) > 0 }

// keepElapsedPlan returns a copy of replanned that has the record's start, and its rates before AccountedAt, to which the counters refer.
// Any time between AccountedAt and replanned.Start has no rate. It returns nil if the copy would equal replanned.
func (p *PassRecord) keepElapsedPlan(replanned *fleet.Contact) *fleet.Contact {
	merged, own := *replanned, cmp.Or(p.ReportedContact, p.Contact)
	merged.Start, merged.Rates = own.Start, nil
	appendRates := func(rates []fleet.RatePeriod, from, to fleet.Time) {
		for index, period := range rates {
			if period.Start = max(period.Start, from); period.Start < to && (index+1 == len(rates) || rates[index+1].Start > from) {
				merged.Rates = append(merged.Rates, period)
			}
		}
	}
	changedAt := max(p.AccountedAt, merged.Start)
	appendRates(own.Rates, merged.Start, min(changedAt, merged.End))
	appendRates([]fleet.RatePeriod{{}}, changedAt, replanned.Start)
	appendRates(replanned.Rates, changedAt, merged.End)
	merged.Rates = slices.CompactFunc(merged.Rates, func(a, b fleet.RatePeriod) bool { return a.UplinkBPS == b.UplinkBPS && a.DownlinkBPS == b.DownlinkBPS })
	if slices.Equal(merged.Rates, replanned.Rates) {
		return nil
	}
	return &merged
}

func (p *PassRecord) overlapsContact(contact *fleet.Contact) bool {
	own := p.Contact
	return own.ID == contact.ID && own.Spacecraft == contact.Spacecraft && own.Station == contact.Station && own.Start < contact.End && contact.Start < own.End
}

// UsageRecord is a customer's traffic through one station in the UTC day that starts at Day.
type UsageRecord struct {
	Day     fleet.Time
	Station string
	Traffic
}

// Log holds one spacecraft's records, oldest first.
type Log struct {
	Passes []PassRecord  `cbor:",omitempty"`
	Usage  []UsageRecord `cbor:",omitempty"`
	// Selected is the latest preferred route. Commits that follow its LOS still count toward it.
	Selected  fleet.ContactID `cbor:",omitempty"`
	OpenCount int             `cbor:",omitempty"`
	// DownlinkSource is the contact that forwarded the latest new segment from the spacecraft.
	DownlinkSource fleet.ContactID `cbor:",omitempty"`
	// UTCOffset is that of the latest Observation.
	UTCOffset time.Duration `cbor:",omitempty"`
}

func (l *Log) Clone() Log {
	return Log{l.listPasses(func(*fleet.Contact) bool { return true }), slices.Clone(l.Usage), l.Selected, l.OpenCount, l.DownlinkSource, l.UTCOffset}
}

func (l *Log) listPasses(isSelected func(*fleet.Contact) bool) (passes []PassRecord) {
	for _, pass := range l.Passes {
		if isSelected(pass.Contact) {
			pass.Locks, pass.Traffic = slices.Clone(pass.Locks), slices.Clone(pass.Traffic)
			pass.Outages, pass.Balances = slices.Clone(pass.Outages), slices.Clone(pass.Balances)
			passes = append(passes, pass)
		}
	}
	return passes
}

// FindPass returns the latest record with id, or nil.
func (l *Log) FindPass(id fleet.ContactID) *PassRecord {
	for index := len(l.Passes) - 1; index >= 0; index-- {
		if l.Passes[index].Contact.ID == id {
			return &l.Passes[index]
		}
	}
	return nil
}

// ListAccountedPasses returns copies of the records with End > from and Start < to, accounted up to now.
func (l *Log) ListAccountedPasses(from, to, now fleet.Time, hasPendingBytes func() bool) []PassRecord {
	passes := l.listPasses(func(contact *fleet.Contact) bool { return contact.End > from && contact.Start < to })
	for index := range passes {
		l.advancePass(&passes[index], now, false, hasPendingBytes)
	}
	return passes
}

// AdvanceOpenPasses accounts the time up to now. hasPendingBytes describes the queue since the previous call.
func (l *Log) AdvanceOpenPasses(now fleet.Time, isNewLeader bool, hasPendingBytes func() bool) {
	for index, openCount := len(l.Passes)-1, l.OpenCount; index >= 0 && openCount > 0; index-- {
		if pass := &l.Passes[index]; !pass.IsEnded {
			l.advancePass(pass, now, isNewLeader, hasPendingBytes)
			openCount--
		}
	}
}

func (l *Log) advancePass(pass *PassRecord, now fleet.Time, isNewLeader bool, hasPendingBytes func() bool) {
	from, to := pass.AccountedAt, min(now, pass.Contact.End)
	if pass.IsEnded || to <= from {
		return
	}
	if pass.IsCutOff {
		pass.addOutage(from, to)
		if selected := l.FindPass(l.Selected); selected != nil && selected.IsLocked && !selected.IsEnded {
			pass.StandbyBits += CountPlannedBits(pass.Contact, from, to)
		}
	}
	if pass.AccountedAt = to; !pass.IsLocked {
		return
	}
	pass.Locks[len(pass.Locks)-1].End = to
	plannedBits := CountPlannedBits(pass.Contact, from, to)
	availableBits := min(countBits(pass.UplinkBPS, to.Sub(from)), plannedBits)
	pass.ReducedRateBits += plannedBits - availableBits
	availableBits = pass.accountBackhaul(to.Sub(from), availableBits)
	switch {
	case pass.Contact.ID != l.Selected:
		pass.StandbyBits += availableBits
	case !hasPendingBytes():
		pass.IdleBits += availableBits
	case isNewLeader:
		pass.LeaderChangeBits += availableBits
	}
}

func (p *PassRecord) addOutage(from, to fleet.Time) {
	if count := len(p.Outages); count == 0 || count < maxLockCount && p.Outages[count-1].End < from {
		p.Outages = append(p.Outages, Interval{Start: from})
	}
	p.Outages[len(p.Outages)-1].End = to
}

func countBits(rateBPS uint64, duration time.Duration) uint64 {
	return uint64(float64(rateBPS) * max(duration, 0).Seconds())
}

// CountPlannedBits returns a contact's planned uplink volume between from and to.
func CountPlannedBits(contact *fleet.Contact, from, to fleet.Time) uint64 {
	return countRateBits(contact, from, to, func(period fleet.RatePeriod) uint64 { return period.UplinkBPS })
}

func countRateBits(contact *fleet.Contact, from, to fleet.Time, getRate func(fleet.RatePeriod) uint64) (bitCount uint64) {
	to = min(to, contact.End)
	for _, period := range slices.Backward(contact.Rates) {
		bitCount += countBits(getRate(period), to.Sub(max(from, period.Start)))
		to = min(to, period.Start)
	}
	return bitCount
}

// RecordObservation ends the open passes that command omits, and opens or updates the others.
func (l *Log) RecordObservation(command *Observation, now fleet.Time) {
	wasOpen := map[fleet.ContactID]bool{}
	for index := range l.Passes {
		if pass := &l.Passes[index]; !pass.IsEnded {
			wasOpen[pass.Contact.ID] = true
			if pass.IsEnded, pass.PlanVersion = true, command.PlanVersion; command.IsNewLeader {
				pass.LeaderChangeCount++
			}
		}
	}
	l.OpenCount, l.UTCOffset = 0, command.UTCOffset
	for _, observation := range slices.Backward(command.Passes) {
		if observation.Contact == nil {
			continue
		}
		pass := l.FindPass(observation.Contact.ID)
		if pass != nil && command.PlanVersion < pass.PlanVersion {
			continue
		}
		if l.OpenCount++; pass == nil || !pass.overlapsContact(observation.Contact) ||
			!wasOpen[pass.Contact.ID] && pass.endedBeforeRebooking(observation.Contact) {
			l.Passes = append(l.Passes, PassRecord{FirstObservedAt: now})
			if pass = &l.Passes[len(l.Passes)-1]; command.IsNewLeader {
				pass.LeaderChangeCount++
			}
		}
		if pass.mayHaveCarriedBytes() {
			pass.ReportedContact = pass.keepElapsedPlan(observation.Contact)
		}
		pass.IsUnheard = pass.IsUnheard || observation.IsCutOff && observation.StagedBytes > 0
		// AccountedAt is behind if the plan dropped the contact and then restored it.
		wasLocked := pass.IsLocked && pass.AccountedAt >= now
		observation.Backhaul, observation.StagedBytes = cmp.Or(observation.Backhaul, pass.Backhaul), max(observation.StagedBytes, pass.StagedBytes)
		pass.PassObservation, pass.AccountedAt, pass.IsEnded = observation, max(pass.AccountedAt, now), false
		if observation.IsLocked {
			if l.Selected = observation.Contact.ID; !wasLocked && len(pass.Locks) < maxLockCount {
				pass.Locks = append(pass.Locks, Interval{pass.AccountedAt, pass.AccountedAt})
			}
		}
	}
	l.Passes = l.Passes[max(0, len(l.Passes)-MaxPassCount):]
}

// CountTraffic adds to the pass of the preferred route.
func (l *Log) CountTraffic(now fleet.Time, added Traffic) {
	if added.UplinkBytes+added.DownlinkBytes > 0 {
		l.addTraffic(l.FindPass(l.Selected), now, added)
	}
}

// Carrier is the pass that brought downlink bytes to the ground. A recorder can hand them over long after it.
type Carrier struct {
	Station string
	Contact fleet.ContactID
}

// CountDownlinkBytes adds to the pass that forwarded them. The spacecraft transmits at the rate of the fastest contact
// with lock, which a slower station may receive too. What exceeds the slower one's planned volume counts toward the faster.
func (l *Log) CountDownlinkBytes(now fleet.Time, customer fleet.CustomerID, carrier Carrier, byteCount uint64) {
	if byteCount == 0 {
		return
	}
	source := l.FindPass(cmp.Or(carrier.Contact, l.DownlinkSource))
	if carrier.Station != "" && (source == nil || source.Contact.Station != carrier.Station) {
		l.GetUsage(now.Add(l.UTCOffset), carrier.Station, customer).DownlinkBytes += byteCount
		return
	}
	if source == nil {
		l.CountTraffic(now, Traffic{Customer: customer, DownlinkBytes: byteCount})
		return
	}
	ownBytes := min(byteCount, source.countUnusedDownlinkBytes(now))
	if l.addTraffic(source, now, Traffic{Customer: customer, DownlinkBytes: ownBytes}); ownBytes < byteCount {
		l.addTraffic(l.findFastestDownlink(source, now), now, Traffic{Customer: customer, DownlinkBytes: byteCount - ownBytes})
	}
}

// countUnusedDownlinkBytes returns the planned downlink volume before now, less the pass's traffic.
func (p *PassRecord) countUnusedDownlinkBytes(now fleet.Time) uint64 {
	contact := cmp.Or(p.ReportedContact, p.Contact)
	byteCount := countRateBits(contact, contact.Start, now, func(period fleet.RatePeriod) uint64 { return period.DownlinkBPS }) / 8
	for _, traffic := range p.Traffic {
		byteCount -= min(byteCount, traffic.DownlinkBytes)
	}
	return byteCount
}

// findFastestDownlink returns fastest, unless a pass with a higher downlink rate has had lock within maxSaveDelay before now.
func (l *Log) findFastestDownlink(fastest *PassRecord, now fleet.Time) *PassRecord {
	getRate := func(pass *PassRecord) uint64 { return pass.Contact.GetRate(min(now, pass.Contact.End-1)).DownlinkBPS }
	for index := range l.Passes {
		if pass := &l.Passes[index]; len(pass.Locks) > 0 && now.Sub(pass.Locks[len(pass.Locks)-1].End) <= maxSaveDelay && getRate(pass) > getRate(fastest) {
			fastest = pass
		}
	}
	return fastest
}

// addTraffic does nothing if pass is nil, or added has no bytes.
func (l *Log) addTraffic(pass *PassRecord, carriedAt fleet.Time, added Traffic) {
	if pass == nil || added.UplinkBytes+added.DownlinkBytes == 0 {
		return
	}
	index := slices.IndexFunc(pass.Traffic, func(traffic Traffic) bool { return traffic.Customer == added.Customer })
	if index < 0 {
		index, pass.Traffic = len(pass.Traffic), append(pass.Traffic, Traffic{Customer: added.Customer})
	}
	for _, total := range [...]*Traffic{&pass.Traffic[index], l.GetUsage(carriedAt.Add(l.UTCOffset), pass.Contact.Station, added.Customer)} {
		total.UplinkBytes += added.UplinkBytes
		total.DownlinkBytes += added.DownlinkBytes
	}
}

// GetUsage returns the counters of the day of now, in UTC, which it creates if needed.
func (l *Log) GetUsage(now fleet.Time, station string, customer fleet.CustomerID) *Traffic {
	day := now - now%fleet.Time(DayLength)
	for index := len(l.Usage) - 1; index >= 0 && l.Usage[index].Day >= day; index-- {
		if record := &l.Usage[index]; record.Day == day && record.Customer == customer && record.Station == station {
			return &record.Traffic
		}
	}
	for len(l.Usage) > 0 && day.Sub(l.Usage[0].Day) > UsageRetention {
		l.Usage = l.Usage[1:]
	}
	index, _ := slices.BinarySearchFunc(l.Usage, day+1, func(record UsageRecord, limit fleet.Time) int { return cmp.Compare(record.Day, limit) })
	l.Usage = slices.Insert(l.Usage, index, UsageRecord{day, station, Traffic{Customer: customer}})
	return &l.Usage[index].Traffic
}
