package agent

import (
	"log/slog"
	"os"
	"testing"
	"time"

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

func TestListingAfterARestoreFollowsTheUndoneJob(t *testing.T) {
	config, backup := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, t.TempDir()
	list := protocol.Request{Operation: protocol.OperationList, File: protocol.File{Path: protocol.RootPath}, Version: 2}
	pushToNewAgent(t, config, list, nil)
	if err := os.CopyFS(backup, os.DirFS(config.Directory)); err != nil {
		t.Fatal(err)
	}
	pushToNewAgent(t, config, list, nil)
	job := pushToNewAgent(t, config, protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "log"}, Version: 1}, nil).Sequence
	time.Sleep(5 * time.Millisecond) // Each start can put Run 1 ms ahead of the clock.
	config.Directory = backup
	if listing := pushToNewAgent(t, config, list, nil).Sequence; job.Compare(listing) >= 0 {
		t.Errorf("the job has %v, expected a lower sequence than the listing's %v", job, listing)
	}
}
