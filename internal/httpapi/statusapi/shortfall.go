package statusapi

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

const (
	// lockTolerance covers the delay from a change of lock to its record. Less is no fault.
	lockTolerance = time.Second
	// maxOverheadShare is the most of a faultless pass that headers, acknowledgements and round trips take.
	maxOverheadShare = 0.15
)

// buildPassReport describes a contact to a customer, or to an operator for customer 0.
// A record with an AccountedAt of 0 has only its Contact.
func buildPassReport(r *call.Request, record *passlog.PassRecord, customer fleet.CustomerID, now fleet.Time) api.PassReport {
	contact := record.Contact
	report := api.PassReport{
		ContactID: string(contact.ID), Spacecraft: contact.Spacecraft, Station: contact.Station, State: getPassState(record, now),
		Start: r.ConvertTime(contact.Start), End: r.ConvertTime(contact.End), LeaderChangeCount: record.LeaderChangeCount,
		PlannedUplinkBytes: passlog.CountPlannedBits(contact, contact.Start, contact.End) / 8,
		Locks:              call.ConvertAll(record.Locks, call.Bind(r, convertInterval)), AutonomousPeriods: call.ConvertAll(listAutonomousPeriods(record), call.Bind(r, convertInterval)),
		Shortfalls: []api.Shortfall{},
	}
	if record.AccountedAt == 0 {
		return report
	}
	for _, traffic := range record.Traffic {
		if customer == 0 || traffic.Customer == customer {
			report.UplinkBytes += traffic.UplinkBytes
			report.DownlinkBytes += traffic.DownlinkBytes
		}
	}
	report.Shortfalls = listLockShortfalls(record)
	if customer == 0 { // The remaining figures depend on other customers' traffic.
		report.StagedBytes = record.StagedBytes
		addVolumeShortfalls(&report, record)
		addBackhaul(&report, record)
	}
	slices.SortStableFunc(report.Shortfalls, func(a, b api.Shortfall) int { return cmp.Compare(b.UplinkBytes, a.UplinkBytes) })
	return report
}

func convertInterval(r *call.Request, interval passlog.Interval) api.Interval {
	return api.Interval{Start: r.ConvertTime(interval.Start), End: r.ConvertTime(interval.End)}
}

func listAutonomousPeriods(record *passlog.PassRecord) []passlog.Interval {
	if !record.IsAutonomous {
		return nil
	}
	return record.Outages
}

func getPassState(record *passlog.PassRecord, now fleet.Time) api.PassState {
	switch {
	case record.AccountedAt == 0 && now < record.Contact.Start.Add(lockTolerance):
		return api.PassPlanned
	case record.AccountedAt == 0:
		return api.PassUnobserved
	case !record.IsEnded:
		return api.PassInProgress
	case record.IsUnheard:
		return api.PassUnconfirmed
	case len(record.Locks) == 0 && !record.IsAutonomous && !slices.ContainsFunc(record.Traffic, hasDownlinkBytes):
		return api.PassMissed
	default:
		return api.PassCompleted
	}
}

// hasDownlinkBytes is the only evidence of lock in a pass that a site recorded without its backhaul.
func hasDownlinkBytes(traffic passlog.Traffic) bool { return traffic.DownlinkBytes > 0 }

// listLockShortfalls explains the parts of a contact that had no lock.
func listLockShortfalls(record *passlog.PassRecord) []api.Shortfall {
	contact, locks, shortfalls := record.Contact, slices.Concat(record.Locks, listAutonomousPeriods(record)), []api.Shortfall{}
	slices.SortFunc(locks, func(a, b passlog.Interval) int { return cmp.Compare(a.Start, b.Start) })
	addShortfall := func(cause, format string, gaps ...passlog.Interval) {
		var duration time.Duration
		var byteCount uint64
		for _, gap := range gaps {
			duration += gap.End.Sub(gap.Start)
			byteCount += passlog.CountPlannedBits(contact, gap.Start, gap.End) / 8
		}
		if duration > lockTolerance {
			message := fmt.Sprintf(format, duration.Round(100*time.Millisecond))
			shortfalls = append(shortfalls, api.Shortfall{Cause: cause, Message: message, UplinkBytes: byteCount, IsFault: true})
		}
	}
	beforeLock := passlog.Interval{Start: contact.Start, End: record.AccountedAt}
	if record.FirstObservedAt.Sub(contact.Start) > lockTolerance {
		beforeLock.Start = record.FirstObservedAt
		addShortfall("late_service", "for the first %s the shard had no leader, or the plan lacked the contact",
			passlog.Interval{Start: contact.Start, End: record.FirstObservedAt})
	}
	switch {
	case len(locks) > 0:
		var interruptions []passlog.Interval
		for index := 1; index < len(locks); index++ {
			interruptions = append(interruptions, passlog.Interval{Start: locks[index-1].End, End: locks[index].Start})
		}
		beforeLock.End = locks[0].Start
		addShortfall("late_lock", "lock came %s late", beforeLock)
		addShortfall("lock_interrupted", "lock was interrupted for %s", interruptions...)
		afterLock := passlog.Interval{Start: locks[len(locks)-1].End, End: record.AccountedAt}
		if record.IsStationReachable {
			addShortfall("early_loss", "lock was missing for the last %s", afterLock)
		} else {
			addShortfall("station_unreachable", "the station was unreachable for the last %s", afterLock)
		}
	case record.IsStationReachable:
		addShortfall("no_lock", "the station had no lock for %s", beforeLock)
	default:
		addShortfall("station_unreachable", "the station was unreachable for %s", beforeLock)
	}
	if record.IsEnded {
		addShortfall("plan_changed", "a plan change removed the last %s", passlog.Interval{Start: record.AccountedAt, End: contact.End})
	}
	return shortfalls
}

// addVolumeShortfalls sets the yield, and explains the volume that was unused during lock.
func addVolumeShortfalls(report *api.PassReport, record *passlog.PassRecord) {
	plannedBytes := report.PlannedUplinkBytes
	if !record.IsEnded {
		plannedBytes = passlog.CountPlannedBits(record.Contact, 0, record.AccountedAt) / 8
	}
	if plannedBytes == 0 {
		return
	}
	report.UplinkYield = new(float64(report.UplinkBytes) / float64(plannedBytes))
	unexplainedBytes := plannedBytes - min(report.UplinkBytes, plannedBytes)
	for _, shortfall := range report.Shortfalls {
		unexplainedBytes -= min(shortfall.UplinkBytes, unexplainedBytes)
	}
	var autonomousBits uint64
	for _, period := range listAutonomousPeriods(record) {
		autonomousBits += passlog.CountPlannedBits(record.Contact, period.Start, period.End)
	}
	for _, candidate := range []struct {
		cause, message string
		byteCount      uint64
		faultShare     float64
	}{
		{"reduced_rate", "the radio's rate was below the planned rate", record.ReducedRateBits / 8, 0.01},
		{"backhaul_uplink", "the station's backhaul was slower than the radio", record.BackhaulBits / 8, 0.01},
		{"leader_change", "the shard changed its leader", record.LeaderChangeBits / 8, 0},
		{"other_station", "an overlapping contact carried the traffic", record.StandbyBits / 8, 1},
		{"queue_empty", "no traffic was waiting", record.IdleBits / 8, 1},
		{"no_backhaul", "the station ran without its backhaul: headers, retransmissions, or a spool that ran empty", autonomousBits / 8, maxOverheadShare},
		{"uplink_only", "the pass had no downlink, so its bytes are counted once the spacecraft is heard", countUplinkOnlyBits(record.Contact) / 8, 1},
		{"link_overhead", "headers, retransmissions, or a spacecraft that took no data", plannedBytes, maxOverheadShare},
	} {
		if byteCount := min(candidate.byteCount, unexplainedBytes); byteCount > 0 {
			unexplainedBytes -= byteCount
			report.Shortfalls = append(report.Shortfalls, api.Shortfall{
				Cause: candidate.cause, Message: candidate.message, UplinkBytes: byteCount,
				IsFault: float64(byteCount) > candidate.faultShare*float64(report.PlannedUplinkBytes),
			})
		}
	}
}

// countUplinkOnlyBits returns the planned uplink volume of the times without a downlink.
func countUplinkOnlyBits(contact *fleet.Contact) (bitCount uint64) {
	end := contact.End
	for _, period := range slices.Backward(contact.Rates) {
		if period.DownlinkBPS == 0 {
			bitCount += passlog.CountPlannedBits(contact, period.Start, end)
		}
		end = period.Start
	}
	return bitCount
}
