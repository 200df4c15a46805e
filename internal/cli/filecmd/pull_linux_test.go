package filecmd_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestLinuxPullNeedsOnlyTheSpaceOfItsFile(t *testing.T) {
	p := newPullOnDisk(t, "9m", "disk/scene")
	content := writeRandomFile("payload/disk/scene", 8<<20, 1)
	p.SetContact(true)
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "disk/scene", content)
}

func TestLinuxPullToAFullDiskKeepsItsReply(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "disk/scene")
	clitest.RequireSuccess(os.Mkdir("disk", 0o700))
	if err := syscall.Mount("tmpfs", "disk", "tmpfs", 0, "size=3m"); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	defer func() { clitest.RequireSuccess(syscall.Unmount("disk", syscall.MNT_DETACH)) }()
	content := writeRandomFile("payload/disk/scene", 2<<20, 1)
	streamID := p.queueReply(t)
	clitest.RequireSuccess(os.Remove("payload/disk/scene"))
	writeRandomFile("disk/filler", 2<<20, 2)
	if download, err := p.runUntil(t, nil); !errors.Is(err, syscall.ENOSPC) || download.Stream.ID != streamID {
		t.Fatalf("the pull gave %v with stream %s, expected ENOSPC with %s", err, download.Stream.ID, streamID)
	}
	clitest.RequireSuccess(os.Remove("disk/filler"))
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "disk/scene", content)
}

// mountDisk mounts a small file system at the directory "disk".
func mountDisk(t *testing.T, size string) {
	clitest.RequireSuccess(os.Mkdir("disk", 0o700))
	if err := syscall.Mount("tmpfs", "disk", "tmpfs", 0, "size="+size); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	t.Cleanup(func() { clitest.RequireSuccess(syscall.Unmount("disk", syscall.MNT_DETACH)) })
}

// newPullOnDisk has its destination and its state directory on the file system of mountDisk.
func newPullOnDisk(t *testing.T, size, path string) testPull {
	f := startTransferFixture(t)
	mountDisk(t, size)
	transfers := clitest.RequireResult(filetransfer.NewClient(f.NewClient(apitest.Engineer), "disk/state"))
	t.Cleanup(func() { _ = transfers.Close() })
	return testPull{f, transfers, path}
}

func (p testPull) expectFullDisk(t *testing.T) (streamID string) {
	t.Helper()
	download, err := p.runUntil(t, nil)
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the pull gave %v, expected ENOSPC", err)
	}
	return download.Stream.ID
}

func TestLinuxCancellationDiscardsAReplyThatDoesNotFit(t *testing.T) {
	p := newPullOnDisk(t, "3m", "disk/core")
	writeRandomFile("payload/disk/core", 4<<20, 1)
	p.queueReply(t)
	streamID := p.expectFullDisk(t)
	content := writeRandomFile("payload/disk/core", 10, 2)
	clitest.RequireResult(p.NewClient(apitest.Engineer).CancelStream(t.Context(), streamID))
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "disk/core", content)
}

func TestLinuxReplyThatDoesNotFitIsStoredInAGap(t *testing.T) {
	for _, path := range []string{"disk/logs", "disk/logs/core"} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			p := newPullOnDisk(t, "6m", path)
			clitest.RequireSuccess(os.Mkdir("disk/logs", 0o700))
			content := writeRandomFile("payload/disk/logs/core", 4<<20, 1)
			streamID := p.queueReply(t)
			writeRandomFile("disk/filler", 4<<20, 2)
			writeRandomFile("payload/disk/logs/core", 4<<20, 3)
			p.SetContact(false)
			p.planContact(t)
			for range 2 {
				if actual := p.expectFullDisk(t); actual != streamID {
					t.Fatalf("the repeat used stream %s, expected %s", actual, streamID)
				}
			}
			clitest.RequireSuccess(os.Remove("disk/filler"))
			_, _ = p.runUntil(t, func(progress filetransfer.PullProgress) bool { return progress.Stream.ID != streamID })
			expectFileContent(t, "disk/logs/core", content)
		})
	}
}

func TestLinuxRepeatedPullNeedsNoSpaceForASecondCopy(t *testing.T) {
	p := newPullOnDisk(t, "8m", "disk/logs")
	first, second := writeRandomFile("payload/disk/logs/a", 5<<20, 1), writeRandomFile("payload/disk/logs/b", 2<<20, 2)
	p.queueReply(t)
	p.SetContact(false)
	writeRandomFile("disk/filler", 2<<20, 3)
	p.expectFullDisk(t)
	clitest.RequireSuccess(os.Remove("disk/filler"))
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "disk/logs/a", first)
	expectFileContent(t, "disk/logs/b", second)
}

func TestLinuxLongPullToAFullDiskKeepsItsReply(t *testing.T) {
	p := newPullOnDisk(t, "262m", "disk/scene")
	writeRandomFile("payload/disk/scene", 266<<20, 1)
	streamID := p.queueReply(t)
	p.expectFullDisk(t)
	clitest.RequireSuccess(errors.Join(os.Remove("payload/disk/scene"), syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=280m")))
	if download, err := p.runUntil(t, nil); err != nil || download.Stream.ID != streamID || download.Bytes != 266<<20 {
		t.Fatalf("the repeat gave %+v and %v, expected the reply of stream %s", download, err, streamID)
	}
}

// startPassWithSmallShare makes the first reply pause at a downlink limit of 7 MiB.
func (p testPull) startPassWithSmallShare(t *testing.T) {
	const shareBytes = 7 << 20
	setDownlinkShare(p.Cluster, shareBytes)
	p.SetContact(true)
	engineer := p.NewClient(apitest.Engineer)
	throttleAgent := func() { // The link has no rate limit, so the whole reply could otherwise precede the ground's pause.
		if list, _ := engineer.ListStreams(t.Context(), client.StreamFilter{}); len(list.Streams) == 1 && list.Streams[0].ReplyDeliveredBytes == 0 && p.agentBytes.Load() > shareBytes {
			time.Sleep(100 * time.Millisecond)
		}
	}
	p.throttleAgent.Store(&throttleAgent)
}

// fillDiskAboveShare leaves a pull whose reply has lost its start at the downlink limit.
func (p testPull) fillDiskAboveShare(t *testing.T) (streamID string) {
	t.Helper()
	p.startPassWithSmallShare(t)
	download, err := p.runUntil(t, nil)
	stream := clitest.RequireResult(p.NewClient(apitest.Engineer).GetStream(t.Context(), download.Stream.ID))
	if !errors.Is(err, syscall.ENOSPC) || stream.ReplyDeliveredBytes == 0 {
		t.Fatalf("the pull gave %v and freed %d bytes, expected ENOSPC after it freed some", err, stream.ReplyDeliveredBytes)
	}
	return stream.ID
}

func TestLinuxPullAboveTheShareContinuesAfterAFullDisk(t *testing.T) {
	for name, test := range map[string]struct {
		path      string
		fileSizes []int
	}{
		"file":        {"disk/scenes/000", []int{28 << 20}},
		"large files": {"disk/scenes", []int{10, 1 << 20, 26 << 20, 10, 1 << 20}},
		"small files": {"disk/scenes", slices.Repeat([]int{200 << 10}, 140)},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPullOnDisk(t, "24m", test.path)
			clitest.RequireSuccess(os.Mkdir("disk/scenes", 0o700))
			contents := map[string][]byte{}
			for index, byteCount := range test.fileSizes {
				path := fmt.Sprintf("disk/scenes/%03d", index)
				contents[path] = writeRandomFile("payload/"+path, byteCount, byte(index))
			}
			streamID := p.fillDiskAboveShare(t)
			p.expectFullDisk(t)
			clitest.RequireSuccess(syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=38m"))
			if download, err := p.runUntil(t, nil); err != nil || download.Stream.ID != streamID {
				t.Fatalf("the repeat gave %v with stream %s, expected success with %s", err, download.Stream.ID, streamID)
			}
			for path, content := range contents {
				expectFileContent(t, path, content)
			}
			entries, records := clitest.RequireResult(os.ReadDir("disk/scenes")), clitest.RequireResult(os.ReadDir("disk/state/index"))
			if len(entries) != len(contents) || len(records) != 0 {
				t.Errorf("the pull left the files %v and the records %v, expected %d files and no record", entries, records, len(contents))
			}
		})
	}
}

func TestLinuxPullAboveTheShareSucceedsInARenamedDirectory(t *testing.T) {
	for name, path := range map[string]string{"file": "old/scenes/b", "directory": "old/scenes"} {
		t.Run(name, func(t *testing.T) {
			p := newTestPull(t, startTransferFixture(t), path)
			clitest.RequireSuccess(os.MkdirAll("old/scenes", 0o700))
			writeRandomFile("payload/old/scenes/a", 10, 1)
			content := writeRandomFile("payload/old/scenes/b", 28<<20, 2)
			p.startPassWithSmallShare(t)
			renameDirectory := sync.OnceFunc(func() { clitest.RequireSuccess(os.Rename("old", "new")) })
			if _, err := p.runUntil(t, func(progress filetransfer.PullProgress) bool {
				if progress.WrittenBytes > 0 {
					renameDirectory()
				}
				return false
			}); err != nil {
				t.Fatal(err)
			}
			expectFileContent(t, "new/scenes/b", content)
		})
	}
}

func TestLinuxPullCancelsARequestThatItCannotRecord(t *testing.T) {
	p := newPullOnDisk(t, "1m", "scene")
	content := writeRandomFile("payload/scene", 10, 1)
	writeRandomFile("disk/filler", 1<<20, 2)
	p.SetContact(false)
	p.expectFullDisk(t)
	if streams := clitest.RequireResult(p.NewClient(apitest.Engineer).ListStreams(t.Context(), client.StreamFilter{IsPending: true})).Streams; len(streams) > 0 {
		t.Errorf("the pending streams are %+v, expected none", streams)
	}
	clitest.RequireSuccess(os.Remove("disk/filler"))
	p.SetContact(true)
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "scene", content)
}

func TestLinuxPullRemovesItsMarkerFromARenamedDirectory(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scenes")
	clitest.RequireSuccess(os.Mkdir("old", 0o700))
	content := writeRandomFile("payload/scenes/a", 10, 1)
	p.SetContact(true)
	renameDirectory := sync.OnceFunc(func() { clitest.RequireSuccess(os.Rename("old", "new")) })
	sources := []filetransfer.PullSource{{RemotePath: "scenes", LocalName: "scenes", NeedsMarker: true}}
	clitest.RequireResult(p.transfers.Pull(t.Context(), api.OpenStreamRequest{Target: "sat-001"}, sources, "old", func(progress filetransfer.PullProgress) {
		if progress.WrittenBytes > 0 {
			renameDirectory()
		}
	}, hasNoOthers))
	expectFileContent(t, "new/scenes/a", content)
	if entries := clitest.RequireResult(os.ReadDir("new/scenes")); len(entries) != 1 {
		t.Errorf("the directory has %v, expected only the pulled file", entries)
	}
}
