package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestResumedPullReportsAnOmissionOfTheCutReply(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "data")
	const omitted = "payload/data/.passvpn/a" // A batch cannot have this path. Unlike a file mode, that also holds for root.
	writeRandomFile(omitted, 10, 1)
	for index := range 12 {
		writeRandomFile(fmt.Sprintf("payload/data/%02d", index), 1<<20, byte(index))
	}
	p.pausesAfterReset.Store(true)
	p.bytesUntilReset.Store(10 << 20)
	p.SetContact(true)
	var firstStreamID string
	isResumed := false
	_, err := p.runUntil(t, func(download filetransfer.Download) bool {
		if firstStreamID == "" {
			firstStreamID = download.Stream.ID
		} else if download.Stream.ID != firstStreamID && !isResumed {
			isResumed = true
			requireSuccess(os.Remove(omitted))
			p.agentPause.Unlock()
		}
		return false
	})
	if err == nil || !isResumed {
		t.Errorf("the pull gave %v with isResumed = %t, expected the error of the omitted file after a resumption", err, isResumed)
	}
}

func TestLinuxPullNeedsOnlyTheSpaceOfItsFile(t *testing.T) {
	f, disk := startTransferFixture(t), t.TempDir()
	if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=12m"); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	defer func() { requireSuccess(syscall.Unmount(disk, syscall.MNT_DETACH)) }()
	content := writeRandomFile("payload/scene", 8<<20, 1)
	f.SetContact(true)
	transfers := requireResult(filetransfer.NewClient(f.NewClient(apitest.Engineer), filepath.Join(disk, "state")))
	defer transfers.Close()
	streamIDs := map[string]bool{}
	_, err := transfers.Pull(t.Context(), api.OpenStreamRequest{Target: "sat-001"}, "scene", filepath.Join(disk, "scene"), func(download filetransfer.Download) {
		var usage syscall.Statfs_t
		if requireSuccess(syscall.Statfs(disk, &usage)); usage.Bavail < usage.Blocks/8 {
			t.Errorf("%d of %d blocks are free, expected no copy of the reply", usage.Bavail, usage.Blocks)
		}
		streamIDs[download.Stream.ID] = true
	})
	if err != nil || len(streamIDs) != 1 {
		t.Fatalf("the pull gave %v after the streams %v, expected success with one", err, streamIDs)
	}
	expectFileContent(t, filepath.Join(disk, "scene"), content)
}

func TestLinuxPullToAFullDiskKeepsItsReply(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "disk/scene")
	requireSuccess(os.Mkdir("disk", 0o700))
	if err := syscall.Mount("tmpfs", "disk", "tmpfs", 0, "size=3m"); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	defer func() { requireSuccess(syscall.Unmount("disk", syscall.MNT_DETACH)) }()
	content := writeRandomFile("payload/disk/scene", 2<<20, 1)
	streamID := p.queueReply(t)
	requireSuccess(os.Remove("payload/disk/scene"))
	writeRandomFile("disk/filler", 2<<20, 2)
	if download, err := p.runUntil(t, nil); !errors.Is(err, syscall.ENOSPC) || download.Stream.ID != streamID {
		t.Fatalf("the pull gave %v with stream %s, expected ENOSPC with %s", err, download.Stream.ID, streamID)
	}
	requireSuccess(os.Remove("disk/filler"))
	requireResult(p.runUntil(t, nil))
	expectFileContent(t, "disk/scene", content)
}
