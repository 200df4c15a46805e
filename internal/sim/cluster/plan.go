package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/fleetapi"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// startDelay lets the first plan reach the stations and radios before second 0.
	startDelay = time.Second
	// A periodic plan is extended to twice this lookahead whenever less than it remains.
	// It exceeds the 6 hours below which the status warns about the plan's end.
	minLookahead = 7 * time.Hour
)

// listContacts returns the fleet's contacts with second 0 at origin.
func (f *Fleet) listContacts(origin time.Time) []api.Contact {
	contacts := make([]api.Contact, len(f.Contacts))
	for index, row := range f.Contacts {
		contacts[index] = api.Contact{
			Station: row.Station, Spacecraft: row.Spacecraft, UplinkBPS: uint64(row.UplinkBPS), DownlinkBPS: uint64(row.DownlinkBPS),
			Start: origin.Add(workload.ToDuration(row.Start)), End: origin.Add(workload.ToDuration(row.End)),
		}
	}
	return contacts
}

// schedulePeriods returns the contacts of periodCount periods from start. previous is the plan so far.
func (f *Fleet) schedulePeriods(start time.Time, periodCount int, previous []api.Contact) ([]api.Contact, error) {
	period, contacts := workload.ToDuration(f.Duration), []api.Contact{}
	if f.OrbitSeed == 0 {
		for index := range periodCount {
			contacts = append(contacts, f.listContacts(start.Add(time.Duration(index)*period))...)
		}
		return contacts, nil
	}
	constellation, err := orbit.GenerateConstellation(f.OrbitSeed, len(f.Spacecraft), len(f.Stations))
	if err != nil {
		return nil, err
	}
	booked, err := parseContacts(previous)
	if err != nil {
		return nil, err
	}
	booking, err := constellation.BookWindow(fleet.FromTime(start), fleet.FromTime(start.Add(time.Duration(periodCount)*period)), booked)
	for _, contact := range booking.Contacts {
		contacts = append(contacts, fleetapi.ConvertContact(&contact)...)
	}
	return contacts, err
}

// parseContacts validates rows, and joins the adjacent rows of a link.
func parseContacts(rows []api.Contact) ([]fleet.Contact, error) {
	contacts, err := fleetapi.ParseContacts(rows)
	if err != nil {
		return nil, err
	}
	return plan.Normalize(contacts)
}

func (f *Fleet) validateContacts() error {
	_, err := parseContacts(f.listContacts(time.Now().Truncate(24 * time.Hour)))
	return err
}

func (c *Cluster) startPlan(ctx context.Context) error {
	if c.state.StartTime.IsZero() {
		c.state.StartTime = time.Now().Add(startDelay + c.options.LeadTime).Truncate(time.Millisecond).UTC()
		if err := errors.Join(c.saveState(), c.writeRadioSchedule()); err != nil {
			return err
		}
	}
	return c.extendPlan(ctx)
}

// maintainPlan extends a periodic plan until ctx ends.
func (c *Cluster) maintainPlan(ctx context.Context) {
	for sleep.For(ctx, time.Minute) == nil {
		if err := c.extendPlan(ctx); err != nil && ctx.Err() == nil {
			c.options.Logger.Warn("cannot extend the plan; retrying in a minute", "error", err)
		}
	}
}

// selectDuePeriods returns the indexes, from first up to end, of the periods to add to the plan.
func (f *Fleet) selectDuePeriods(plannedCount int, elapsed time.Duration) (first, end int) {
	period := workload.ToDuration(f.Duration)
	lookahead := max(minLookahead, period)
	if !f.IsPeriodic || time.Duration(plannedCount)*period >= elapsed+lookahead {
		return plannedCount, max(plannedCount, 1)
	}
	// A contact of the previous period can still be in progress.
	first = int(elapsed/period) - 1
	if plannedCount > 0 {
		first = max(first, plannedCount)
	}
	return first, int((elapsed+2*lookahead)/period) + 1
}

// extendPlan merges the periods that are due.
func (c *Cluster) extendPlan(ctx context.Context) error {
	source, origin := c.state.Fleet, c.state.StartTime
	period, elapsed := workload.ToDuration(source.Duration), max(0, time.Since(origin))
	first, end := source.selectDuePeriods(c.state.PlannedPeriodCount, elapsed)
	if first == end || len(source.Stations) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	current, err := c.operator.GetPlan(ctx, 0)
	if err != nil {
		return fmt.Errorf("read the plan: %w", err)
	}
	contacts, err := source.schedulePeriods(origin.Add(time.Duration(first)*period), end-first, current.Contacts)
	if err != nil {
		return fmt.Errorf("schedule the fleet's passes: %w", err)
	}
	contacts = slices.DeleteFunc(contacts, func(contact api.Contact) bool { return !contact.End.After(time.Now()) })
	request := api.PlanRequest{Contacts: contacts, IsMerge: true, Horizon: origin.Add(time.Duration(end) * period), Comment: "schedule of the fleet " + source.Name}
	request.IsOverbookingAllowed = c.state.PlannedPeriodCount > 0 // A contact that an operator added must not stop an extension.
	if _, err := c.operator.ApplyPlan(ctx, request); err != nil {
		return fmt.Errorf("apply the fleet's schedule: %w", err)
	}
	c.state.PlannedPeriodCount = end
	return c.saveState()
}

// AddContacts merges contacts into the plan.
func (c *Cluster) AddContacts(ctx context.Context, contacts ...api.Contact) error {
	_, err := c.operator.ApplyPlan(ctx, api.PlanRequest{Contacts: contacts, IsMerge: true})
	return err
}
