package plan

import (
	"iter"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Assignment is a time range with at least one contact of a spacecraft, and constant rates.
type Assignment struct {
	Start, End fleet.Time
	// Contact has the preferred Uplink.
	Contact *fleet.Contact
	Uplink  fleet.Uplink
	// MaxBPS is the highest uplink rate of all contacts.
	MaxBPS uint64
}

// AssignUplink yields the assignments after from, in order. contacts belong to one spacecraft, and are sorted by Start. isDraining may be nil.
func AssignUplink(contacts []*fleet.Contact, from fleet.Time, isDraining func(station string) bool) iter.Seq[Assignment] {
	return func(yield func(Assignment) bool) {
		upcoming, active := contacts, make([]*fleet.Contact, 0, 4)
		for now := from; now < MaxTime; {
			for len(upcoming) > 0 && upcoming[0].Start <= now {
				active, upcoming = append(active, upcoming[0]), upcoming[1:]
			}
			active = slices.DeleteFunc(active, func(contact *fleet.Contact) bool { return contact.End <= now })
			current := Assignment{Start: now, End: MaxTime}
			if len(upcoming) > 0 {
				current.End = upcoming[0].Start
			}
			for _, contact := range active {
				uplink := contact.GetUplink(now)
				uplink.IsDraining = isDraining != nil && isDraining(contact.Station)
				current.End, current.MaxBPS = min(current.End, findPeriodEnd(contact, now)), max(current.MaxBPS, uplink.BPS)
				if current.Contact != nil {
					if order, _ := fleet.CompareUplinks(uplink, current.Uplink); order >= 0 {
						continue
					}
				}
				current.Contact, current.Uplink = contact, uplink
			}
			if len(active) > 0 && !yield(current) {
				return
			}
			now = current.End
		}
	}
}

// Excludes reports whether a's uplink keeps the station of contact from transmitting. Among two-way stations, the spacecraft names one.
func (a Assignment) Excludes(contact *fleet.Contact) bool {
	return a.Contact.ID != contact.ID && a.Uplink.BPS > 0 && (!a.Uplink.IsTwoWay || !contact.GetUplink(a.Start).IsTwoWay)
}

func findPeriodEnd(contact *fleet.Contact, at fleet.Time) fleet.Time {
	for _, period := range contact.Rates {
		if period.Start > at {
			return min(period.Start, contact.End)
		}
	}
	return contact.End
}
