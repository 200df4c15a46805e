package agent

import (
	"log/slog"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestReceiptsOrderJobsAndListingsAcrossRestarts(t *testing.T) {
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	deleteLog := func(version int64) protocol.Sequence {
		return pushToNewAgent(t, config, protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "log"}, Version: version}, nil).Sequence
	}
	earlier := deleteLog(1)
	listing := pushToNewAgent(t, config, protocol.Request{Operation: protocol.OperationList, File: protocol.File{Path: protocol.RootPath}, Version: 3}, nil)
	repeated, later := deleteLog(1), deleteLog(2)
	if repeated != earlier || earlier.Compare(listing.Sequence) >= 0 || later.Compare(listing.Sequence) <= 0 || listing.ModifiedAt == 0 {
		t.Errorf("the listing is %+v, after the deletion %v, and before its repeat %v and the deletion %v", listing, earlier, repeated, later)
	}
}
