package cli

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

func newRevokeDeviceCommand() *cobra.Command {
	command := newReportCommand("revoke ID", "Revoke a lost or stolen device and its tokens, and cancel its pending streams", func(s *session) error { return removeDevice(s, false) })
	command.Flags().Bool("cancel-streams", true, "")
	_ = command.Flags().MarkDeprecated("cancel-streams", "revoke always cancels; retire does not") // The flag exists.
	return command
}

func newRetireDeviceCommand() *cobra.Command {
	return newReportCommand("retire ID", "Revoke a device and its tokens, but deliver the streams that it has saved", func(s *session) error { return removeDevice(s, true) })
}

func (s *session) removeAccess(collectionName string, isRetirement bool) (api.Removal, error) {
	removeRecord := s.client.RemoveRecord
	if isRetirement {
		removeRecord = s.client.RetireRecord
	}
	removal, err := removeRecord(s.ctx, collectionName, s.arguments[0])
	s.printMissingStations("removal", removal.MissingStationCount)
	return removal, err
}

func (s *session) printMissingStations(change string, missingCount int) {
	if missingCount > 0 {
		s.printNotice("The %s is in effect, but a restore or a recovery override can undo it until %d more of the stations have connected and stored it.", change, missingCount)
	}
}

// removeDevice prints the streams that are still pending afterwards. After a revocation, those may have been transmitted.
func removeDevice(s *session, isRetirement bool) error {
	const maxStreamCount = 50_000
	id, err := strconv.ParseUint(s.arguments[0], 10, 32)
	if err != nil {
		return newUsageError("ID is %q, expected a number from passvpn fleet device list", s.arguments[0])
	}
	var result struct {
		api.Removal
		api.StreamList
	}
	if result.Removal, err = s.removeAccess("devices", isRetirement); err != nil {
		return err
	}
	for deadline := time.Now().Add(s.client.RetryTimeout); err == nil; {
		result.StreamList, err = s.client.ListStreams(s.ctx, client.StreamFilter{DeviceID: uint32(id), IsPending: true, IncludesAll: true, Limit: maxStreamCount})
		if err != nil || isRetirement || !slices.ContainsFunc(result.Streams, isAwaitingCancellation) {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("device %d is revoked, but its streams are not yet cancelled after %s; repeat the command", id, s.client.RetryTimeout)
		}
		err = sleep.For(s.ctx, clusterPollInterval)
	}
	if err == nil && !isRetirement {
		var all api.StreamList
		all, err = s.client.ListStreams(s.ctx, client.StreamFilter{DeviceID: uint32(id), IncludesAll: true, Limit: maxStreamCount})
		result.Streams = appendRepliesInDoubt(result.Streams, all.Streams)
	}
	if err != nil {
		return fmt.Errorf("device %d is revoked, but its streams cannot be listed: %w", id, err)
	}
	return s.printResult(result, func(output *table) {
		output.addRow(fmt.Sprintf(selectText(isRetirement, "retired device %d; its pending streams will be delivered", "revoked device %d; its pending streams are cancelled"), id))
		if len(result.Streams) > 0 {
			addStreamRows(output, result.Streams)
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
	command := newReportCommand("remove NAME", "Remove an account, revoke its devices and tokens, and cancel its pending streams", func(s *session) error {
		removal, err := s.removeAccess("engineers", isRetirement)
		if err != nil {
			return err
		}
		return s.printResult(removal, func(output *table) { output.addRow("removed engineer " + s.arguments[0]) })
	})
	command.Flags().BoolVar(&isRetirement, "retire", false, "deliver the streams that the account has saved")
	return command
}
