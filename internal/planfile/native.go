package planfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// columns are those that WriteCSV writes.
var columns = []table.Column{
	{Name: "station", Aliases: []string{"ground station"}},
	{Name: "spacecraft", Aliases: []string{"satellite"}},
	{Name: "start", Aliases: []string{"start time", "aos"}},
	{Name: "end", Aliases: []string{"end time", "los"}},
	{Name: "uplink_bps"},
	{Name: "downlink_bps"},
	{Name: "id", Aliases: []string{"contact id"}, IsOptional: true},
}

var nativeSchema = table.Schema{
	Columns: slices.Concat(columns, []table.Column{
		{Name: "status", Aliases: []string{"contact status", "booking status"}, IsOptional: true},
		{Name: "timezone", Aliases: []string{"tz", "utc offset"}, IsOptional: true},
	}),
	// The last four are in the output of plan show, convert and generate.
	ArrayKey: "contacts", DocumentKeys: []string{"horizon", "derived_horizon", "version", "notices", "shortfalls"},
}

// minRowBytes is less than two times and the separators.
const minRowBytes = 30

// parseNative reads CSV, {"horizon": TIME, "contacts": [ROW, ...]}, or the array alone.
func (im *importer) parseNative(text []byte) error {
	if !table.IsJSON(text) {
		maxRowCount := min(bytes.Count(text, []byte("\n")), len(text)/minRowBytes)
		im.builder = Builder{contacts: make([]fleet.Contact, 0, maxRowCount), lines: make([]int, 0, maxRowCount)}
		return im.newReader(nativeSchema).ReadCSV(text, im.addNativeRow)
	}
	members, err := im.newReader(nativeSchema).ReadJSON(text, im.addNativeRow)
	if err != nil || members["horizon"] == "" || members["horizon"] == members["derived_horizon"] {
		return err
	}
	horizon, err := table.ParseTime(members["horizon"])
	if err != nil {
		return fmt.Errorf("horizon: %w", err)
	}
	im.file.Horizon = roundTime(horizon)
	return nil
}

func (im *importer) addNativeRow(row *table.Row) (err error) {
	zoneName := row.GetOptionalText("timezone")
	zone := im.zonesByName[zoneName]
	if zone == nil {
		if zone, err = table.ParseZone(zoneName); err != nil {
			return err
		}
		im.zonesByName[zoneName] = zone
	}
	contact := Row{
		Station: row.GetText("station"), Spacecraft: row.GetText("spacecraft"), ID: fleet.ContactID(row.GetOptionalText("id")),
		Start: roundTime(row.GetTimeInZone("start", zone)), End: roundTime(row.GetTimeInZone("end", zone)),
	}
	if isSkipped, err := im.skipUnbooked(row, "status", contact); isSkipped {
		return err
	}
	contact.UplinkBPS, contact.DownlinkBPS = row.GetUint("uplink_bps"), row.GetUint("downlink_bps")
	im.addRow(row.Line, contact)
	return nil
}

// WriteCSV writes contacts in the native CSV format.
func WriteCSV(output io.Writer, contacts []fleet.Contact) error {
	header := make([]string, len(columns))
	for index, column := range columns {
		header[index] = column.Name
	}
	records := [][]string{header}
	for _, row := range ListRows(contacts) {
		records = append(records, []string{
			row.Station, row.Spacecraft, row.Start.String(), row.End.String(),
			strconv.FormatUint(row.UplinkBPS, 10), strconv.FormatUint(row.DownlinkBPS, 10), string(row.ID),
		})
	}
	return csv.NewWriter(output).WriteAll(records)
}
