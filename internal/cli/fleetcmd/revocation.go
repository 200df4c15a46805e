package fleetcmd

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/cli/streamcmd"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

func newRevokeDeviceCommand() *cobra.Command {
	return session.NewReportCommand("revoke ID", "Revoke a lost or stolen device and its tokens, and cancel its pending streams", func(s *session.Session) error { return removeDevice(s, false) })
}

func newRetireDeviceCommand() *cobra.Command {
	return session.NewReportCommand("retire ID", "Revoke a device and its tokens, but deliver the streams that it has saved", func(s *session.Session) error { return removeDevice(s, true) })
}

func removeAccess(s *session.Session, collectionName string, isRetirement bool) (api.Removal, error) {
	removeRecord := s.Client.RemoveRecord
	if isRetirement {
		removeRecord = s.Client.RetireRecord
	}
	removal, err := removeRecord(s.Context, collectionName, s.Arguments[0])
	printMissingStations(s, "removal", removal.MissingStationCount)
	return removal, err
}

func printMissingStations(s *session.Session, change string, missingCount int) {
	if missingCount > 0 {
		s.PrintNotice("The %s is in effect, but a restore or a recovery override can undo it until %d more of the stations have connected and stored it.", change, missingCount)
	}
}

// removeDevice prints the streams that are still pending afterwards. After a revocation, those may have been transmitted.
func removeDevice(s *session.Session, isRetirement bool) error {
	const maxStreamCount = 50_000
	id, err := strconv.ParseUint(s.Arguments[0], 10, 32)
	if err != nil {
		return session.NewUsageError("ID is %q, expected a number from passvpn fleet device list", s.Arguments[0])
	}
	var result struct {
		api.Removal
		api.StreamList
	}
	if result.Removal, err = removeAccess(s, "devices", isRetirement); err != nil {
		return err
	}
	for deadline := time.Now().Add(s.Client.RetryTimeout); err == nil; {
		result.StreamList, err = s.Client.ListStreams(s.Context, client.StreamFilter{DeviceID: uint32(id), IsPending: true, IncludesAll: true, Limit: maxStreamCount})
		if err != nil || isRetirement || !slices.ContainsFunc(result.Streams, isAwaitingCancellation) {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("device %d is revoked, but its streams are not yet cancelled after %s; repeat the command", id, s.Client.RetryTimeout)
		}
		err = sleep.For(s.Context, clusterPollInterval)
	}
	if err == nil && !isRetirement {
		var all api.StreamList
		all, err = s.Client.ListStreams(s.Context, client.StreamFilter{DeviceID: uint32(id), IncludesAll: true, Limit: maxStreamCount})
		result.Streams = appendRepliesInDoubt(result.Streams, all.Streams)
	}
	if err != nil {
		return fmt.Errorf("device %d is revoked, but its streams cannot be listed: %w", id, err)
	}
	return s.PrintResult(result, func(output *session.Table) {
		revocation := "revoked device %d; its pending streams are cancelled" + session.SelectText(len(result.Streams) > 0, ", but these may still be delivered", "")
		output.AddRow(fmt.Sprintf(session.SelectText(isRetirement, "retired device %d; its pending streams will be delivered", revocation), id))
		if len(result.Streams) > 0 {
			streamcmd.AddStreamRows(output, result.Streams)
		}
	})
}

// appendRepliesInDoubt adds the payloads' streams that have an outcome, although the device's bytes on them may still be transmitted.
func appendRepliesInDoubt(pending, all []api.Stream) []api.Stream {
	for _, stream := range all {
		if stream.IsFromPayload && stream.InDoubtBytes > 0 && !slices.ContainsFunc(pending, func(other api.Stream) bool { return other.ID == stream.ID }) {
			pending = append(pending, stream)
		}
	}
	return pending
}

func isAwaitingCancellation(stream api.Stream) bool {
	return !stream.IsFromPayload && stream.State != api.StateUnconfirmed
}

func newRemoveEngineerCommand() *cobra.Command {
	var isRetirement bool
	command := session.NewReportCommand("remove NAME", "Remove an account, revoke its devices and tokens, and cancel its pending streams", func(s *session.Session) error {
		removal, err := removeAccess(s, "engineers", isRetirement)
		if err != nil {
			return err
		}
		return s.PrintResult(removal, func(output *session.Table) { output.AddRow("removed engineer " + s.Arguments[0]) })
	})
	command.Flags().BoolVar(&isRetirement, "retire", false, "deliver the streams that the account has saved")
	return command
}
