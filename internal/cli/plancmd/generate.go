package plancmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
)

// planGenerator holds the flags of plan generate.
type planGenerator struct {
	request                               orbit.Request
	elementsPath, sitesPath, previousPath string
	duration                              session.DurationValue
	defaultSite                           orbit.Site
	nameMap                               map[string]string
	isNameMapped                          map[string]bool
	skipUnsupported, isStrict             bool
}

func newPlanGenerateCommand() *cobra.Command {
	g := &planGenerator{request: orbit.Request{Policy: orbit.NewDefaultPolicy()}, duration: session.DurationValue{Duration: 24 * time.Hour}, isNameMapped: map[string]bool{}}
	command := newOfflinePlanCommand("generate", "Print a plan booked from orbits and station sites", g.generatePlan)
	flags, policy := command.Flags(), &g.request.Policy
	flags.StringVar(&g.elementsPath, "tle", "", "`FILE` of orbits: TLE, OEM, or OMM as KVN, XML, JSON or CSV (required)")
	flags.StringVar(&g.sitesPath, "stations", "", "`FILE` of station sites: GeoJSON or CSV (required)")
	flags.Var((*planTimeValue)(&g.request.Start), "start", "`TIME` at which the plan starts (default now)")
	flags.Var(&g.duration, "duration", "length of the plan, at most 31d")
	flags.StringVar(&g.previousPath, "previous", "", "native plan `FILE` to continue, whose bookings, rates and IDs are kept")
	flags.IntVar(&policy.MinPassesPerDay, "min-passes", policy.MinPassesPerDay, "target `COUNT` of passes a day for each spacecraft")
	flags.IntVar(&policy.MaxPassesPerDay, "max-passes", policy.MaxPassesPerDay, "maximum `COUNT` of passes a day for each spacecraft")
	flags.DurationVar(&policy.MinPassDuration, "min-pass-duration", policy.MinPassDuration, "shortest pass")
	flags.DurationVar(&policy.MaxPassDuration, "max-pass-duration", policy.MaxPassDuration, "longest pass")
	flags.DurationVar(&policy.MaxGap, "max-gap", policy.MaxGap, "target for the longest time between passes")
	flags.DurationVar(&policy.Turnaround, "turnaround", policy.Turnaround, "time that an antenna needs between passes")
	flags.Float64Var(&policy.HandoverShare, "handover-share", policy.HandoverShare, "`FRACTION` of passes for which an overlapping successor is sought")
	flags.Float64Var(&g.defaultSite.ElevationMask, "elevation-mask", orbit.DefaultElevationMask, "mask in `DEGREES` of a site that states none")
	flags.IntVar(&g.defaultSite.AntennaCount, "antenna-count", fleet.DefaultAntennaCount, "antenna `COUNT` of a site that states none")
	flags.BoolVar(&g.skipUnsupported, "skip-unsupported", false, "omit deep-space and decayed objects instead of failing")
	flags.BoolVar(&g.isStrict, "strict", false, "fail, and print no plan, if there is a shortfall")
	addContactFlags(command, &g.nameMap, &policy.UplinkBPS, &policy.DownlinkBPS)
	return command
}

func (g *planGenerator) generatePlan(s *session.Session) error {
	if g.elementsPath == "" || g.sitesPath == "" {
		return session.NewUsageError("--tle FILE and --stations FILE are required")
	}
	g.request.Start = cmp.Or(g.request.Start, fleet.FromTime(time.Now().Truncate(time.Second)))
	g.request.End = g.request.Start.Add(g.duration.Duration)
	if err := g.request.ValidateLimits(); err != nil {
		return session.NewUsageError("%w", err)
	}
	for _, file := range []struct {
		path string
		read func(*session.Session, io.Reader) error
	}{{g.elementsPath, g.readSpacecraft}, {g.sitesPath, g.readSites}, {g.previousPath, g.readPreviousPlan}} {
		if file.path == "" {
			continue
		}
		if err := s.ParseInput(file.path, func(input io.Reader) error { return file.read(s, input) }); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(g.nameMap)) {
		if !g.isNameMapped[name] {
			s.PrintNotice("--rename %s=%s matches no spacecraft or station", name, g.nameMap[name])
		}
	}
	booking, err := orbit.BookPasses(g.request)
	if err != nil {
		return err
	}
	return g.printBooking(s, booking)
}

// mapName returns what --rename gives for the first of an object's names that it has, or else the first name.
func (g *planGenerator) mapName(names ...string) string {
	for _, name := range names {
		if g.nameMap[name] != "" {
			g.isNameMapped[name] = true
			return g.nameMap[name]
		}
	}
	return names[0]
}

func (g *planGenerator) readSpacecraft(s *session.Session, input io.Reader) error {
	elementSets, trajectories, err := orbit.ReadOrbits(input, s.PrintUnknownField)
	if err != nil {
		return err
	}
	for _, trajectory := range trajectories {
		trajectory.Name = g.mapName(trajectory.Name, trajectory.ObjectID)
		g.request.Spacecraft = append(g.request.Spacecraft, trajectory)
	}
	var failures []error
	for _, elements := range elementSets {
		elements.Name = g.mapName(elements.Name, elements.CatalogNumber, elements.DecodeCatalogNumber())
		switch propagator, err := orbit.NewPropagator(elements); {
		case err == nil:
			g.request.Spacecraft = append(g.request.Spacecraft, propagator)
		case g.skipUnsupported:
			s.PrintNotice("skipped: %v", err)
		default:
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("%w\npass --skip-unsupported to omit these objects", errors.Join(failures...))
	}
	return nil
}

func (g *planGenerator) readSites(s *session.Session, input io.Reader) error {
	sites, defaultedCount, err := orbit.ReadSites(input, g.defaultSite, s.PrintUnknownField)
	if defaultedCount > 0 {
		s.PrintNotice("%d stations lack elevation_mask or antenna_count: used --elevation-mask %g and --antenna-count %d for the missing values",
			defaultedCount, g.defaultSite.ElevationMask, g.defaultSite.AntennaCount)
	}
	for _, site := range sites {
		site.Name = g.mapName(site.Name)
		g.request.Sites = append(g.request.Sites, site)
	}
	return err
}

func (g *planGenerator) readPreviousPlan(s *session.Session, input io.Reader) error {
	file, notices, err := planfile.ImportPlan(input, planfile.Options{DownlinkBPS: g.request.Policy.DownlinkBPS})
	PrintImportNotices(s, notices)
	g.request.Previous = file.Contacts
	return err
}

func (g *planGenerator) printBooking(s *session.Session, booking orbit.Booking) error {
	countsByKind := map[orbit.ShortfallKind]int{}
	isAbridged := false
	for _, shortfall := range booking.Shortfalls {
		if countsByKind[shortfall.Kind]++; countsByKind[shortfall.Kind] <= maxListedCount {
			s.PrintNotice("%s: %s", shortfall.Spacecraft, shortfall.Message)
		} else {
			isAbridged = true
		}
	}
	s.PrintNotice("booked %d passes with %d handovers for %d spacecraft and %d stations; %d shortfalls%s", len(booking.Contacts), booking.HandoverCount,
		len(g.request.Spacecraft), len(g.request.Sites), len(booking.Shortfalls), session.SelectText(isAbridged, " (--json lists all)", ""))
	if booking.AdjustedCount > 0 {
		s.PrintNotice("shortened or moved %d previous contacts to fit their visibility and antennas; plan diff lists them", booking.AdjustedCount)
	}
	if g.isStrict && len(booking.Shortfalls) > 0 {
		return errors.New("--strict is set and the booking has shortfalls")
	}
	contacts := plan.SortByStart(slices.Concat(booking.Retained, booking.Contacts))
	if !s.IsJSON {
		return planfile.WriteCSV(session.GuardBlockedWrites(s.Context, s.Stdout), contacts)
	}
	return s.PrintResult(struct {
		Contacts   []planfile.Row    `json:"contacts"`
		Shortfalls []orbit.Shortfall `json:"shortfalls"`
	}{planfile.ListRows(contacts), append([]orbit.Shortfall{}, booking.Shortfalls...)}, nil)
}
