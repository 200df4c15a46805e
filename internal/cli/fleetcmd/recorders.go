package fleetcmd

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
)

func newAddRecorderCommand() *cobra.Command {
	var entry deploy.RecorderEntry
	command := newDeploymentCommand("add-recorder NAME", "Register the recorder of a site, and write its configuration and keys", func(d *deploymentSession) error {
		if entry.Name = d.Arguments[0]; len(entry.Stations) == 0 {
			return session.NewUsageError("--station is required")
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
			if _, err := d.Client.AddRecorder(d.Context, api.Recorder(record)); err != nil {
				return err
			}
		}
		if err := d.fetchRegistry(); err != nil {
			return err
		}
		return writeNodeDirectory(session.GuardBlockedWrites(d.Context, d.Stdout), d.directory, record.Name, func(string) error {
			return d.directory.WriteRecorder(&record, entry.LimitBytes)
		})
	})
	command.Flags().StringSliceVar(&entry.Stations, "station", nil, "`NAME` of a station of the site")
	command.Flags().StringVar(&entry.Address, "address", "", "`HOST:PORT` at which the stations reach the recorder (default: a port of their own machine)")
	command.Flags().Var((*session.SizeValue)(&entry.LimitBytes), "limit", "disk space for segments (default: the free space of the disk)")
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
	setStations := recorders.newChangeCommand("set-stations NAME STATION...", "Replace the stations that use a recorder", func(s *session.Session) (api.Recorder, error) {
		return s.Client.SetRecorderStations(s.Context, s.Arguments[0], api.RecorderStations{Stations: s.Arguments[1:]})
	})
	setStations.Args = cobra.MinimumNArgs(2)
	return recorders.newCommand(setStations, recorders.newRemoveCommand("remove NAME", "Remove a recorder; the spacecraft send what it holds again"))
}
