package passlog

import (
	"hash/crc32"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The ground can learn of saved bytes long after the contact that carried them. Reports decide how
// many bytes count, so each counts once, and the spacecraft's tallies decide toward which contact.

// Tally counts the stream bytes of one customer that the spacecraft's current process has taken from one contact.
type Tally struct {
	ContactTag uint32
	Customer   fleet.CustomerID
	Bytes      uint64
	// IsAutonomous says that some arrived while the station had no gateway.
	IsAutonomous bool `cbor:",omitempty"`
	// Unobserved is added by the leader, if the contact has ended without a record.
	Unobserved *fleet.Contact `cbor:",omitempty"`
	// StationTag and ContactStart are from the permit, and tell apart the bookings of one ID.
	StationTag   uint32
	ContactStart fleet.Time
}

// MatchesContact reports whether contact has the tally's ID and station, and ends after its start.
func (t Tally) MatchesContact(contact *fleet.Contact) bool {
	return ComputeContactTag(contact.ID) == t.ContactTag && ComputeStationTag(contact.Station) == t.StationTag && t.ContactStart < contact.End
}

// TallyBalance is a Tally, and how many of its bytes are already in the pass's Traffic.
type TallyBalance struct {
	Customer                   fleet.CustomerID
	TalliedBytes, CountedBytes uint64
	// ContactStart is that of the Tally. A contact has a further tally after each change of its start.
	ContactStart fleet.Time `cbor:",omitempty"`
}

// ComputeContactTag abbreviates a contact's ID for the radio.
func ComputeContactTag(id fleet.ContactID) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

// ComputeStationTag abbreviates a station's name for the radio.
func ComputeStationTag(station string) uint32 { return crc32.ChecksumIEEE([]byte(station)) }

// addUnobservedPass records a contact that its station ran while the shard had no leader.
func (l *Log) addUnobservedPass(contact *fleet.Contact) {
	index := len(l.Passes)
	for index > 0 && l.Passes[index-1].Contact.Start > contact.Start {
		index--
	}
	l.Passes = slices.Insert(l.Passes, index, PassRecord{
		PassObservation: PassObservation{Contact: contact}, FirstObservedAt: contact.Start, AccountedAt: contact.End,
		Outages: []Interval{{contact.Start, contact.End}}, IsEnded: true, IsAutonomous: true,
	})
	l.Passes = l.Passes[max(0, len(l.Passes)-MaxPassCount):]
}

// FindTalliedPass returns the first matching pass that had not ended at the tally's ContactStart, or nil. A later booking starts after that pass has ended.
func (l *Log) FindTalliedPass(tally Tally) *PassRecord {
	for index := range l.Passes {
		if pass := &l.Passes[index]; tally.MatchesContact(pass.Contact) && (!pass.IsEnded || tally.ContactStart <= pass.AccountedAt) {
			return pass
		}
	}
	return nil
}

// ApplyTallies runs before the reports that came with tallies.
func (l *Log) ApplyTallies(tallies []Tally) {
	for index := range l.Passes {
		l.Passes[index].IsUnheard = false
	}
	for _, tally := range tallies {
		if tally.Unobserved != nil && l.FindTalliedPass(tally) == nil {
			l.addUnobservedPass(tally.Unobserved)
		}
		pass := l.FindTalliedPass(tally)
		if pass == nil {
			continue
		}
		if pass.findBalance(tally) == nil {
			pass.Balances = append(pass.Balances, TallyBalance{Customer: tally.Customer, ContactStart: tally.ContactStart})
		}
		balance := pass.findBalance(tally)
		balance.TalliedBytes, pass.IsAutonomous = max(balance.TalliedBytes, tally.Bytes), pass.IsAutonomous || tally.IsAutonomous
	}
}

// ResetBalances follows a restart of the spacecraft, whose tallies start again from 0.
func (l *Log) ResetBalances() {
	for index := range l.Passes {
		l.Passes[index].Balances = nil
	}
}

// MarkUntalliedBytes follows ResetBalances. Only unheard passes, and the last with lock before the restart, can have bytes that were never reported.
func (l *Log) MarkUntalliedBytes(startedBefore fleet.Time) {
	hasLastLock := false
	for index := len(l.Passes) - 1; index >= 0; index-- {
		pass := &l.Passes[index]
		if pass.UntalliedBytes = pass.countUnheardBytes(); !hasLastLock && len(pass.Locks) > 0 && pass.Locks[0].Start < startedBefore {
			hasLastLock, pass.UntalliedBytes = true, CountPlannedBits(pass.Contact, pass.Contact.Start, pass.Contact.End)/8
		}
	}
}

// countUntalliedBytes serves the passes with an outage first, oldest first, and returns the bytes that remain.
func (l *Log) countUntalliedBytes(now fleet.Time, customer fleet.CustomerID, byteCount uint64) uint64 {
	for _, hasOutage := range [...]bool{true, false} {
		for index := 0; index < len(l.Passes) && byteCount > 0; index++ {
			if pass := &l.Passes[index]; pass.UntalliedBytes > 0 && (len(pass.Outages) > 0) == hasOutage {
				passBytes := min(byteCount, pass.UntalliedBytes)
				pass.UntalliedBytes, byteCount = pass.UntalliedBytes-passBytes, byteCount-passBytes
				l.addTraffic(pass, min(now, pass.Contact.End-1), Traffic{Customer: customer, UplinkBytes: passBytes})
			}
		}
	}
	return byteCount
}

func (p *PassRecord) findBalance(tally Tally) *TallyBalance {
	for index := range p.Balances {
		if balance := &p.Balances[index]; balance.Customer == tally.Customer && balance.ContactStart == tally.ContactStart {
			return balance
		}
	}
	return nil
}

// CountUplinkBytes serves the latest pass first, so that bytes that were tallied but never saved distort no later one.
func (l *Log) CountUplinkBytes(now fleet.Time, customer fleet.CustomerID, byteCount uint64) {
	for index := len(l.Passes) - 1; index >= 0 && byteCount > 0; index-- {
		pass := &l.Passes[index]
		for balanceIndex := len(pass.Balances) - 1; balanceIndex >= 0 && byteCount > 0; balanceIndex-- {
			if balance := &pass.Balances[balanceIndex]; balance.Customer == customer && balance.CountedBytes < balance.TalliedBytes {
				passBytes := min(byteCount, balance.TalliedBytes-balance.CountedBytes)
				balance.CountedBytes, byteCount = balance.CountedBytes+passBytes, byteCount-passBytes
				l.addTraffic(pass, min(now, pass.Contact.End-1), Traffic{Customer: customer, UplinkBytes: passBytes})
			}
		}
	}
	l.CountTraffic(now, Traffic{Customer: customer, UplinkBytes: l.countUntalliedBytes(now, customer, byteCount)})
}

// SumUnheardBytes returns how much the stations of the selected, ended passes may have delivered since the last report.
func (l *Log) SumUnheardBytes(isSelected func(*fleet.Contact) bool) (byteCount uint64) {
	for index := range l.Passes {
		if pass := &l.Passes[index]; pass.IsUnheard && pass.IsEnded && isSelected(pass.Contact) {
			byteCount += pass.countUnheardBytes()
		}
	}
	return byteCount
}

func (p *PassRecord) countUnheardBytes() uint64 {
	if !p.IsUnheard || len(p.Outages) == 0 {
		return 0
	}
	outage := p.Outages[len(p.Outages)-1]
	return min(p.StagedBytes, CountPlannedBits(p.Contact, outage.Start, outage.End)/8)
}
