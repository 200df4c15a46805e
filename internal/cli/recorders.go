package cli

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
)

func newAddRecorderCommand() *cobra.Command {
	var entry deploy.RecorderEntry
	command := newDeploymentCommand("add-recorder NAME", "Register the recorder of a site, and write its configuration and keys", func(d *deploymentSession) error {
		if entry.Name = d.arguments[0]; len(entry.Stations) == 0 {
			return newUsageError("--station is required")
		}
		record, err := entry.BuildRecord(d.registry.Recorders)
		if err != nil {
			return err
		}
		// The repeat of an interrupted command finds the record.
		if existing := d.registry.GetRecorder(record.Name); existing == nil || existing.Address != record.Address || !slices.Equal(existing.Stations, record.Stations) {
			if err := d.directory.CheckNewName(record.Name); err != nil {
				return err
			}
			if _, err := d.client.AddRecorder(d.ctx, api.Recorder(record)); err != nil {
				return err
			}
		}
		if err := d.fetchRegistry(); err != nil {
			return err
		}
		return writeNodeDirectory(guardBlockedWrites(d.ctx, d.stdout), d.directory, record.Name, func(string) error {
			return d.directory.WriteRecorder(&record, entry.LimitBytes)
		})
	})
	command.Flags().StringSliceVar(&entry.Stations, "station", nil, "`NAME` of a station of the site")
	command.Flags().StringVar(&entry.Address, "address", "", "`HOST:PORT` at which the stations reach the recorder (default: a port of their own machine)")
	command.Flags().Var((*sizeValue)(&entry.LimitBytes), "limit", "disk space for segments (default: the free space of the disk)")
	return command
}

func newFleetRecorderCommand() *cobra.Command {
	recorders := collection[api.Recorder]{
		noun: "recorder", name: "recorders", listRecords: func(registry api.Fleet) []api.Recorder { return registry.Recorders },
		header: []any{"NAME", "ADDRESS", "STATIONS"},
		buildRow: func(recorder api.Recorder) []any {
			return []any{recorder.Name, recorder.Address, cmp.Or(strings.Join(recorder.Stations, ","), "-")}
		},
	}
	setStations := recorders.newChangeCommand("set-stations NAME STATION...", "Replace the stations that use a recorder", func(s *session) (api.Recorder, error) {
		return s.client.SetRecorderStations(s.ctx, s.arguments[0], api.RecorderStations{Stations: s.arguments[1:]})
	})
	setStations.Args = cobra.MinimumNArgs(2)
	return recorders.newCommand(setStations, recorders.newRemoveCommand("remove NAME", "Remove a recorder; the spacecraft send what it holds again"))
}

// addRecorderRows lists the recorders that hold something, or are unreachable. The JSON output has all.
func addRecorderRows(output *table, recorders []api.RecorderStatus) {
	recorders = slices.DeleteFunc(slices.Clone(recorders), func(recorder api.RecorderStatus) bool { return recorder.IsReachable && recorder.HeldBytes == 0 })
	if len(recorders) > 0 {
		output.addRow()
		output.addRow("RECORDER", "HOLDS", "DISK", "RATE", "HANDED OVER BY", "REPORTED")
	}
	for _, recorder := range recorders {
		output.addRow(recorder.Name, humanize.IBytes(recorder.HeldBytes), humanize.IBytes(recorder.UsedBytes)+" of "+humanize.IBytes(recorder.LimitBytes),
			formatRate(recorder.RateBPS), recorder.EstimatedHandover, recorder.ReportedAt)
	}
}

// formatRecordings returns "-" if there are none.
func formatRecordings(recordings []api.Recording) string {
	var texts []string
	for _, recording := range recordings {
		texts = append(texts, humanize.IBytes(recording.Bytes)+" at "+recording.Recorder+selectText(recording.IsCutOff, " (cut off)", "")+
			selectText(recording.EstimatedHandover.IsZero(), "", " until "+display.FormatTime(recording.EstimatedHandover)))
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}
