package planfile

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// Options supply what a format does not state.
type Options struct {
	// Format is one of ListFormats. Empty means native.
	Format string
	// Stations and Spacecraft select contacts by original or mapped name. They
	// also assign roles to nodes, and supply the names that a file lacks.
	Stations, Spacecraft []string
	// NameMap maps names in the file to registered names.
	NameMap map[string]string
	// Epoch is second 0 of relative times. If it is unset, FallbackEpoch is used
	// with a notice. If both are unset, a relative time is an error.
	Epoch, FallbackEpoch fleet.Time
	// UplinkBPS and DownlinkBPS apply where the file has no rate.
	UplinkBPS, DownlinkBPS uint64
	// MinConfidence is the confidence below which an ION contact is skipped.
	MinConfidence float64
	// MaxDuration, if not 0, is the duration above which an ION, HDTN or CCSDS contact is skipped.
	MaxDuration time.Duration
	// IsGroupedBySpacecraft omits the final sort by start time.
	IsGroupedBySpacecraft bool
	// IsMerge says that the result will not replace a plan, so the file may be one page of a schedule.
	IsMerge bool
}

// Notice reports the records that were skipped, or read with an assumption, for one cause.
type Notice struct {
	Message     string `json:"message"`
	RecordCount int    `json:"record_count"`
	Lines       []int  `json:"lines,omitempty"`
}

// importer is the state of one ImportPlan call.
type importer struct {
	Options
	file        File
	zonesByName map[string]*time.Location
	builder     Builder
	links       []directedLink
	notices     []Notice
	// cancellationLines holds the line of each of file.Cancellations.
	cancellationLines []int
}

var parsersByFormat = map[string]func(*importer, []byte) error{
	"ion": (*importer).parseION, "hdtn": (*importer).parseHDTN, "ccsds": (*importer).parseCCSDS,
	"stk": (*importer).parseSTK, "gmat": (*importer).parseGMAT, "aws": (*importer).parseAWS, "satnogs": (*importer).parseSatNOGS,
}

// ListFormats returns the values of Options.Format.
func ListFormats() []string {
	return append([]string{"native", "csv", "json"}, slices.Sorted(maps.Keys(parsersByFormat))...)
}

// ImportPlan reads a schedule in any supported format.
func ImportPlan(input io.Reader, options Options) (File, []Notice, error) {
	if options.Format != "" && !slices.Contains(ListFormats(), options.Format) {
		return File{}, nil, fmt.Errorf("format is %q, expected one of %s", options.Format, strings.Join(ListFormats(), ", "))
	}
	im := &importer{Options: options, zonesByName: map[string]*time.Location{"": time.UTC}}
	file, err := im.readFile(input)
	if !options.IsGroupedBySpacecraft {
		file.Contacts = plan.SortByStart(file.Contacts)
	}
	return file, im.notices, err
}

func (im *importer) readFile(input io.Reader) (File, error) {
	text, err := table.ReadText(input)
	if err != nil {
		return File{}, err
	}
	parse := parsersByFormat[im.Format]
	switch {
	case parse == nil && isSatNOGS(text):
		parse = (*importer).parseSatNOGS
	case parse == nil:
		parse = (*importer).parseNative
	case len(bytes.TrimSpace(text)) == 0:
		return File{}, fmt.Errorf("line 1: the file is empty, expected the %s format", im.Format)
	}
	if err := parse(im, text); err != nil {
		return File{}, err
	}
	if err := cmp.Or(im.pairLinks(), im.checkCancellations()); err != nil {
		return File{}, err
	}
	im.file.Contacts, err = im.builder.BuildContacts()
	return im.file, err
}

func (im *importer) newReader(schema table.Schema) *table.Reader {
	return table.NewReader(schema, func(field string) { im.addNotice(0, table.DescribeUnknownField(field)) })
}

// addNotice records message for line, which is 0 if unknown.
func (im *importer) addNotice(line int, message string) {
	index := slices.IndexFunc(im.notices, func(notice Notice) bool { return notice.Message == message })
	if index < 0 {
		index, im.notices = len(im.notices), append(im.notices, Notice{Message: message})
	}
	if im.notices[index].RecordCount++; line > 0 {
		im.notices[index].Lines = append(im.notices[index].Lines, line)
	}
}

func (im *importer) mapName(name string) string { return cmp.Or(im.NameMap[name], name) }

func (im *importer) isListed(names []string, name string) bool {
	return slices.Contains(names, name) || slices.Contains(names, im.mapName(name))
}

// selectLink reports whether the options select a link, and adds a notice if not.
func (im *importer) selectLink(line int, station, spacecraft string) bool {
	if len(im.Stations) > 0 && !im.isListed(im.Stations, station) || len(im.Spacecraft) > 0 && !im.isListed(im.Spacecraft, spacecraft) {
		im.addNotice(line, "skipped: not selected by --station or --spacecraft")
		return false
	}
	return true
}

// addWindows adds the rows of a format without rates. If the rows name at most one
// station and the options name exactly one, that is its name; likewise for spacecraft.
// sections holds the names of the file's sections, which may have no rows.
func (im *importer) addWindows(lines []int, rows, sections []Row) error {
	for _, role := range []struct {
		flag    string
		names   []string
		getName func(*Row) *string
	}{
		{"station", im.Stations, func(row *Row) *string { return &row.Station }},
		{"spacecraft", im.Spacecraft, func(row *Row) *string { return &row.Spacecraft }},
	} {
		hasSeveralNames := len(rows) > 0 && slices.ContainsFunc(slices.Concat(rows, sections), func(row Row) bool {
			return *role.getName(&row) != *role.getName(&rows[0])
		})
		for index := range rows {
			name := role.getName(&rows[index])
			if len(role.names) == 1 && !hasSeveralNames && !im.isListed(role.names, *name) {
				if *name != "" {
					im.addNotice(lines[index], fmt.Sprintf("renamed %s %q to %q", role.flag, *name, role.names[0]))
				}
				*name = role.names[0]
			}
			if *name == "" {
				return fmt.Errorf("line %d: the record names no %s: pass one --station NAME and one --spacecraft NAME", lines[index], role.flag)
			}
		}
	}
	for index, row := range rows {
		im.addWindow(lines[index], row)
	}
	return nil
}

func (im *importer) addWindow(line int, row Row) {
	if row.UplinkBPS, row.DownlinkBPS = im.UplinkBPS, im.DownlinkBPS; im.addRow(line, row) {
		im.addDefaultRateNotice(line)
	}
}

// addRow adds row under its registered names, if the options select it.
func (im *importer) addRow(line int, row Row) (isSelected bool) {
	if isSelected = im.selectLink(line, row.Station, row.Spacecraft); isSelected {
		row.Station, row.Spacecraft = im.mapName(row.Station), im.mapName(row.Spacecraft)
		im.builder.AddRow(line, row)
	}
	return isSelected
}

func (im *importer) addDefaultRateNotice(line int) {
	im.addNotice(line, fmt.Sprintf("no rate limit in the file: used --uplink-bps %d and --downlink-bps %d", im.UplinkBPS, im.DownlinkBPS))
}
