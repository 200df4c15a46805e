package statemachine

import (
	"cmp"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// advancePasses runs before each command, while the queue is as it was since the previous one.
func (q *Queue) advancePasses(command *custody.Command) {
	observed := custody.GetOperation[custody.ObservePasses](command)
	q.passLog.AdvanceOpenPasses(command.Now, observed != nil && observed.IsNewLeader, q.hasPendingBytes)
}

func (q *Queue) hasPendingBytes() bool {
	for _, usage := range q.usage.Iterate {
		if usage.SumPending() > 0 {
			return true
		}
	}
	return false
}

// ListPasses returns copies of the records with End > from and Start < to, accounted up to now.
func (q *Queue) ListPasses(from, to, now fleet.Time) []passlog.PassRecord {
	return q.passLog.ListAccountedPasses(from, to, now, q.hasPendingBytes)
}

// ListReportedPasses is ListPasses with each record's ReportedContact as its Contact.
func (q *Queue) ListReportedPasses(from, to, now fleet.Time) []passlog.PassRecord {
	passes := q.ListPasses(from, math.MaxInt64, now)
	for index := range passes {
		pass := &passes[index]
		pass.Contact, pass.ReportedContact = cmp.Or(pass.ReportedContact, pass.Contact), nil
	}
	return slices.DeleteFunc(passes, func(pass passlog.PassRecord) bool { return pass.Contact.Start >= to })
}

// HasOpenPass reports whether the latest ObservePasses had a contact.
func (q *Queue) HasOpenPass() bool { return q.passLog.OpenCount > 0 }

// GetLastLockTime returns when the ground last saw lock in a contact, or else its start.
func (q *Queue) GetLastLockTime(contact *fleet.Contact) fleet.Time {
	if pass := q.passLog.FindPass(contact.ID); pass != nil && len(pass.Locks) > 0 {
		return pass.Locks[len(pass.Locks)-1].End
	}
	return contact.Start
}

// ListUsageRecords returns the usage records by day, read-only.
func (q *Queue) ListUsageRecords() []passlog.UsageRecord { return q.passLog.Usage }

// HasPassRecord reports whether the contact of tally has a record.
func (q *Queue) HasPassRecord(tally passlog.Tally) bool {
	return q.passLog.FindTalliedPass(tally) != nil
}

// CountUnheardBytes returns how much the stations of ended passes may have delivered since the spacecraft's last report.
func (q *Queue) CountUnheardBytes() uint64 {
	return q.CountUnheardBytesOf(func(*fleet.Contact) bool { return true })
}

// CountUnheardBytesOf is CountUnheardBytes for the selected contacts.
func (q *Queue) CountUnheardBytesOf(isSelected func(*fleet.Contact) bool) uint64 {
	return q.passLog.SumUnheardBytes(isSelected)
}
