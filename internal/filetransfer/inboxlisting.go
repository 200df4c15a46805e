package filetransfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// inboxPageSize exceeds the inbox streams that a customer can have from one spacecraft.
const inboxPageSize = 50_000

type listedStream struct {
	inbox.Stream
	isComplete, isBulk bool
}

// inboxLister is a *client.Client.
type inboxLister interface {
	ListStreams(context.Context, client.StreamFilter) (api.StreamList, error)
	GetFleet(context.Context) (api.Fleet, error)
}

// listInbox returns the streams of a lane, oldest first for each payload. If one page does not hold them, it also lists each payload.
func listInbox(ctx context.Context, lister inboxLister, target string, lane inbox.Lane) (streams []listedStream, err error) {
	isListed := map[string]bool{}
	addPage := func(target string) (isTruncated bool, err error) {
		list, err := lister.ListStreams(ctx, client.StreamFilter{Target: target, DeviceID: uint32(fleet.InboxDevice), IsPending: true, IncludesAll: true, Limit: inboxPageSize})
		for _, stream := range list.Streams {
			if lane.Contains(stream.DevicePort) && !isListed[stream.ID] {
				listed := listedStream{inbox.Stream{ID: stream.ID, Payload: stream.Payload, Bytes: stream.ReplySavedBytes}, stream.IsReplyComplete, stream.Priority == fleet.PriorityBulk.String()}
				isListed[stream.ID], streams = true, append(streams, listed)
			}
		}
		return list.IsTruncated, err
	}
	isTruncated, err := addPage(target)
	if err == nil && isTruncated && target == "" {
		var registry api.Fleet
		registry, err = lister.GetFleet(ctx)
		isTruncated = false
		for index := 0; index < len(registry.Payloads) && err == nil && !isTruncated; index++ {
			if isTruncated, err = addPage(registry.Payloads[index].Name); client.HasCode(err, api.CodeForbidden) {
				err = nil // The account may read only the outboxes of other payloads.
			}
		}
	}
	if err == nil && isTruncated {
		err = fmt.Errorf("the inbox has more than %d streams from one payload", inboxPageSize)
	}
	slices.Reverse(streams)
	return streams, err
}
