package filetransfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
)

// crowdedInbox has streamCount streams from each of two payloads.
type crowdedInbox struct{ streamCount int }

func (crowdedInbox) GetFleet(context.Context) (api.Fleet, error) {
	return api.Fleet{Payloads: []api.Payload{{Name: "camera"}, {Name: "radar"}}}, nil
}

func (c crowdedInbox) ListStreams(_ context.Context, filter client.StreamFilter) (list api.StreamList, _ error) {
	for number := c.streamCount; number > 0; number-- {
		for _, payload := range []string{"camera", "radar"} {
			if filter.Target == "" || filter.Target == payload {
				list.Streams = append(list.Streams, api.Stream{ID: fmt.Sprint(payload, number), Payload: payload})
			}
		}
	}
	return api.StreamList{Streams: list.Streams[:min(len(list.Streams), filter.Limit)], IsTruncated: len(list.Streams) > filter.Limit}, nil
}

func TestInboxAboveOnePageIsListedWhole(t *testing.T) {
	const streamCount = inboxPageSize/2 + 1
	streams, err := listInbox(t.Context(), crowdedInbox{streamCount}, "", inbox.LaneRoutine)
	if err != nil || len(streams) != 2*streamCount || streams[0].ID != "radar1" {
		t.Errorf("got %d streams and error %v, expected %d, the oldest first", len(streams), err, 2*streamCount)
	}
}

func TestReceiverFollowsThePathOfItsDestination(t *testing.T) {
	path := t.TempDir() + "/imagery"
	directory, openErr := OpenDirectory(path)
	transfers, clientErr := NewClient(nil, t.TempDir())
	if err := errors.Join(openErr, clientErr); err != nil {
		t.Fatal(err)
	}
	defer transfers.Close()
	defer directory.Close()
	r, err := transfers.NewReceiver(ReceiveOptions{Destination: directory})
	const partName = "1-1.A@camera"
	if err := errors.Join(err, r.mover.Store.CreatePart(t.Context(), partName, 0, strings.NewReader("")), os.Rename(path, path+".old"), r.reopenDestination(t.Context())); err != nil {
		t.Fatal(err)
	}
	requireBatchStored(t, r.collector.Destination, "scene")
	if parts, err := r.mover.Store.ListParts(t.Context()); len(parts) != 1 {
		t.Fatalf("the parts are %v with error %v, expected the one in the renamed directory", parts, err)
	}
	if err := errors.Join(r.mover.Store.RemovePart(t.Context(), partName), r.reopenDestination(t.Context())); err != nil || r.mover.Store != r.openPartStore() {
		t.Errorf("the part store is %v with error %v, expected that of the new directory", r.mover.Store, err)
	}
}
