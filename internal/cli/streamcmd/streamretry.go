package streamcmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func newStreamRetryCommand() *cobra.Command {
	var allowsInDoubt bool
	checkStream := func(stream api.Stream) error {
		if !allowsInDoubt && stream.State == api.StateFailed && stream.DeliveredBytes == 0 && stream.InDoubtBytes > 0 {
			return fmt.Errorf("stream %s has %d bytes in doubt, so the payload may already have run it; add --in-doubt to send it again", stream.ID, stream.InDoubtBytes)
		}
		return nil
	}
	retryOne := func(apiClient *client.Client, ctx context.Context, id string) (api.Stream, error) {
		stream, err := apiClient.GetStream(ctx, id)
		if err == nil {
			err = checkStream(stream)
		}
		if err != nil {
			return stream, err
		}
		// A repeated request returns the earlier retry.
		retry, err := apiClient.RetryStream(ctx, id)
		if outcomeErr := getOutcomeError(retry); err == nil && outcomeErr != nil {
			err = fmt.Errorf("stream %s was already retried, and is not sent again: %w%s", id, outcomeErr,
				session.SelectText(retry.State == api.StateFailed && retry.DeliveredBytes == 0, "; to send it again, run: passvpn stream retry "+retry.ID, ""))
		}
		return retry, err
	}
	retrySelected := func(apiClient *client.Client, ctx context.Context, filter client.StreamFilter) (api.StreamList, error) {
		return apiClient.RetryCheckedStreams(ctx, filter, checkStream)
	}
	command := newStreamChangeCommand("retry", "Send a failed stream again as a new stream, or those that flags select", retryOne, retrySelected)
	command.Flags().BoolVar(&allowsInDoubt, "in-doubt", false, "also retry streams with bytes in doubt, which the payload may get twice")
	return command
}
