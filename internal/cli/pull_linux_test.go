package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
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

// mountDisk mounts a small file system at the directory "disk".
func mountDisk(t *testing.T, size string) {
	requireSuccess(os.Mkdir("disk", 0o700))
	if err := syscall.Mount("tmpfs", "disk", "tmpfs", 0, "size="+size); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	t.Cleanup(func() { requireSuccess(syscall.Unmount("disk", syscall.MNT_DETACH)) })
}

// newPullOnDisk has its destination and its state directory on the file system of mountDisk.
func newPullOnDisk(t *testing.T, size, path string) testPull {
	f := startTransferFixture(t)
	mountDisk(t, size)
	transfers := requireResult(filetransfer.NewClient(f.NewClient(apitest.Engineer), "disk/state"))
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

func TestLinuxNewerReplyReplacesOneThatDoesNotFit(t *testing.T) {
	for _, path := range []string{"disk/logs", "disk/logs/core"} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			p := newPullOnDisk(t, "3m", path)
			requireSuccess(os.Mkdir("disk/logs", 0o700))
			writeRandomFile("payload/disk/logs/core", 4<<20, 1)
			streamID := p.queueReply(t)
			p.expectFullDisk(t)
			content := writeRandomFile("payload/disk/logs/core", 10, 2)
			p.planContact(t)
			if _, err := p.runUntil(t, nil); err != nil {
				t.Fatal(err)
			}
			expectFileContent(t, "disk/logs/core", content)
			if _, err := p.NewClient(apitest.Engineer).ReadReply(t.Context(), streamID, 0, io.Discard); err == nil {
				t.Error("the replaced reply is still in custody")
			}
		})
	}
}

func TestLinuxReplyThatDoesNotFitOutlastsNewRequests(t *testing.T) {
	p := newPullOnDisk(t, "6m", "disk/scene")
	content := writeRandomFile("payload/disk/scene", 4<<20, 1)
	streamID := p.queueReply(t)
	writeRandomFile("disk/filler", 4<<20, 2)
	p.planContact(t)
	p.expectFullDisk(t) // The payload has the same content.
	requireSuccess(os.Remove("payload/disk/scene"))
	p.expectFullDisk(t)
	_, _ = p.runUntil(t, func(download filetransfer.Download) bool { return download.Stream.ID != streamID })
	requireSuccess(os.Remove("disk/filler"))
	if download, err := p.runUntil(t, nil); !errors.Is(err, filetransfer.ErrUnconfirmedReply) || download.Stream.ID != streamID {
		t.Fatalf("the last repeat gave %+v and %v, expected ErrUnconfirmedReply and the reply of stream %s", download, err, streamID)
	}
	expectFileContent(t, "disk/scene", content)
}

func TestLinuxLongPullToAFullDiskKeepsItsReply(t *testing.T) {
	p := newPullOnDisk(t, "262m", "disk/scene")
	writeRandomFile("payload/disk/scene", 266<<20, 1)
	streamID := p.queueReply(t)
	p.expectFullDisk(t)
	requireSuccess(errors.Join(os.Remove("payload/disk/scene"), syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=280m")))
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

// fillDiskAboveShare leaves a pull whose reply has lost its start at the downlink limit, and has no local copy.
func (p testPull) fillDiskAboveShare(t *testing.T) (streamID string) {
	t.Helper()
	p.startPassWithSmallShare(t)
	download, err := p.runUntil(t, nil)
	stream := requireResult(p.NewClient(apitest.Engineer).GetStream(t.Context(), download.Stream.ID))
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
			requireSuccess(os.Mkdir("disk/scenes", 0o700))
			contents := map[string][]byte{}
			for index, byteCount := range test.fileSizes {
				path := fmt.Sprintf("disk/scenes/%03d", index)
				contents[path] = writeRandomFile("payload/"+path, byteCount, byte(index))
			}
			streamID := p.fillDiskAboveShare(t)
			p.expectFullDisk(t)
			requireSuccess(syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=38m"))
			if download, err := p.runUntil(t, nil); err != nil || download.Stream.ID != streamID {
				t.Fatalf("the repeat gave %v with stream %s, expected success with %s", err, download.Stream.ID, streamID)
			}
			for path, content := range contents {
				expectFileContent(t, path, content)
			}
			entries, records := requireResult(os.ReadDir("disk/scenes")), requireResult(os.ReadDir("disk/state/index"))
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
			requireSuccess(os.MkdirAll("old/scenes", 0o700))
			writeRandomFile("payload/old/scenes/a", 10, 1)
			content := writeRandomFile("payload/old/scenes/b", 28<<20, 2)
			p.startPassWithSmallShare(t)
			renameDirectory := sync.OnceFunc(func() { requireSuccess(os.Rename("old", "new")) })
			if _, err := p.runUntil(t, func(download filetransfer.Download) bool {
				if download.WrittenBytes > 0 {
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
	download, err := p.runUntil(t, nil)
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the pull gave %v, expected ENOSPC", err)
	}
	if stream := requireResult(p.NewClient(apitest.Engineer).GetStream(t.Context(), download.Stream.ID)); stream.State != api.StateCancelled {
		t.Errorf("the unrecorded stream is %s, expected %s", stream.State, api.StateCancelled)
	}
	requireSuccess(os.Remove("disk/filler"))
	p.SetContact(true)
	requireResult(p.runUntil(t, nil))
	expectFileContent(t, "scene", content)
}

func TestLinuxKeptReplyOutlastsANewerOneThatLacksItsFiles(t *testing.T) {
	p := newPullOnDisk(t, "3m", "disk/scenes")
	content := writeRandomFile("payload/disk/scenes/a", 4<<20, 1)
	streamID := p.queueReply(t)
	p.planContact(t)
	p.expectFullDisk(t) // The newer reply does not fit either.
	requireSuccess(os.Remove("payload/disk/scenes/a"))
	added := writeRandomFile("payload/disk/scenes/b", 10, 2)
	if _, err := p.runUntil(t, nil); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), streamID) {
		t.Fatalf("the repeat gave %v, expected ENOSPC and the ID of stream %s", err, streamID)
	}
	expectFileContent(t, "disk/scenes/b", added)
	requireSuccess(syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=20m"))
	requireResult(p.runUntil(t, nil))
	expectFileContent(t, "disk/scenes/a", content)
	expectFileContent(t, "disk/scenes/b", added)
}

func TestLinuxKeptReplyOutlastsANewerOneThatDoesNotFit(t *testing.T) {
	for _, path := range []string{"disk/scenes", "disk/scenes/a"} {
		for _, cancelsNewer := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s cancelsNewer=%t", filepath.Base(path), cancelsNewer), func(t *testing.T) {
				p := newPullOnDisk(t, "3m", path)
				requireSuccess(os.Mkdir("disk/scenes", 0o700))
				kept := writeRandomFile("payload/disk/scenes/a", 4<<20, 1)
				keptID := p.queueReply(t)
				p.planContact(t)
				expected := writeRandomFile("payload/disk/scenes/a", 5<<20, 2)
				expectedID := p.expectFullDisk(t)
				if streamID := p.expectFullDisk(t); streamID != expectedID || streamID == keptID {
					t.Fatalf("the repeats ended with the streams %s and %s, expected one stream after %s", expectedID, streamID, keptID)
				}
				if cancelsNewer {
					requireResult(p.NewClient(apitest.Engineer).CancelStream(t.Context(), expectedID))
					expected, expectedID = kept, keptID
				}
				requireSuccess(errors.Join(os.RemoveAll("payload/disk/scenes"), syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=20m")))
				p.expectUnconfirmedReply(t, expectedID)
				expectFileContent(t, "disk/scenes/a", expected)
			})
		}
	}
}

func TestLinuxDeletionOrCancellationFreesAKeptReply(t *testing.T) {
	for _, action := range []string{"delete", "cancel"} {
		t.Run(action, func(t *testing.T) {
			p := newPullOnDisk(t, "3m", "disk/logs")
			writeRandomFile("payload/disk/logs/core", 4<<20, 1)
			content := writeRandomFile("payload/disk/logs/system", 10, 2)
			streamID := p.queueReply(t)
			p.planContact(t)
			if action == "delete" {
				runCommandCases(t, commandCase{line: "file delete sat-001:disk/logs/core --wait", stdout: "delete"})
			} else {
				requireSuccess(os.Remove("payload/disk/logs/core"))
				p.expectFullDisk(t)
				runCommandCases(t, commandCase{line: "stream cancel " + streamID, stdout: streamID})
			}
			if download, err := p.runUntil(t, nil); err != nil || slices.Contains(download.DiscardedStreamIDs, streamID) != (action == "delete") {
				t.Fatalf("the repeat gave %+v and %v, expected success, and stream %s as discarded only after a deletion", download, err, streamID)
			}
			expectFileContent(t, "disk/logs/system", content)
		})
	}
}

func TestLinuxKeptReplyOutlastsTheRemovalOfAStoredFile(t *testing.T) {
	p := newPullOnDisk(t, "3m", "disk/scenes")
	small, large := writeRandomFile("payload/disk/scenes/a", 10, 1), writeRandomFile("payload/disk/scenes/b", 4<<20, 2)
	p.queueReply(t)
	p.planContact(t)
	requireSuccess(os.Remove("payload/disk/scenes/b"))
	p.expectFullDisk(t)
	requireSuccess(errors.Join(os.Remove("disk/scenes/a"), syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=20m")))
	requireResult(p.runUntil(t, nil))
	expectFileContent(t, "disk/scenes/a", small)
	expectFileContent(t, "disk/scenes/b", large)
}

func TestReplyThatSkipsARemovedFileIsStoredBeforeANewRequest(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scenes")
	skipped := writeRandomFile("payload/scenes/a", 10, 1)
	streamID := p.queueReply(t)
	p.planContact(t)
	added := writeRandomFile("payload/scenes/b", 10, 2)
	download, _ := p.runUntil(t, func(download filetransfer.Download) bool { return download.Stream.ID != streamID })
	requireResult(p.NewClient(apitest.Engineer).ReadReply(t.Context(), download.Stream.ID, 0, io.Discard))
	requireSuccess(errors.Join(os.Remove("scenes/a"), os.Remove("payload/scenes/b")))
	requireResult(p.runUntil(t, nil))
	expectFileContent(t, "scenes/a", skipped)
	expectFileContent(t, "scenes/b", added)
}

func TestLinuxKeptReplyDoesNotOverwriteANewerVersion(t *testing.T) {
	for _, byteCount := range []int{10, 300 << 10} {
		t.Run(fmt.Sprint(byteCount), func(t *testing.T) {
			p := newPullOnDisk(t, "3m", "disk/scenes")
			large := writeRandomFile("payload/disk/scenes/a", 4<<20, 1)
			writeRandomFile("payload/disk/scenes/z", byteCount, 2)
			p.queueReply(t)
			p.planContact(t)
			requireSuccess(os.Remove("payload/disk/scenes/a"))
			newer := writeRandomFile("payload/disk/scenes/z", byteCount, 3)
			p.expectFullDisk(t)
			requireSuccess(os.Remove("payload/disk/scenes/z"))
			p.expectFullDisk(t)
			requireSuccess(syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=20m"))
			requireResult(p.runUntil(t, nil))
			expectFileContent(t, "disk/scenes/a", large)
			expectFileContent(t, "disk/scenes/z", newer)
		})
	}
}

func TestLinuxKeptReplyWithAFreedStartLastsUntilANewerOneIsStored(t *testing.T) {
	for name, test := range map[string]struct {
		newerBytes                               int
		isInterrupted, isFinished, isNewerStored bool
	}{
		"cancelled":    {newerBytes: 28 << 20},
		"does not fit": {newerBytes: 28 << 20, isNewerStored: true},
		"fits":         {newerBytes: 10, isFinished: true, isNewerStored: true},
		"interrupted":  {newerBytes: 12 << 20, isInterrupted: true, isNewerStored: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPullOnDisk(t, "24m", "disk/scene")
			expected := writeRandomFile("payload/disk/scene", 28<<20, 1)
			streamID := p.fillDiskAboveShare(t)
			setDownlinkShare(p.Cluster, 100<<20)
			requireSuccess(os.Remove("payload/disk/scene"))
			newer := writeRandomFile("payload/disk/scene", test.newerBytes, 2)
			p.planContact(t)
			repeat, err := p.runUntil(t, func(download filetransfer.Download) bool {
				return test.isInterrupted && download.Bytes == int64(test.newerBytes)
			})
			if (err == nil) != test.isFinished {
				t.Fatalf("the repeat on the full disk gave %v, expected success = %t", err, test.isFinished)
			} else if !test.isFinished {
				if !test.isNewerStored {
					requireResult(p.NewClient(apitest.Engineer).CancelStream(t.Context(), repeat.Stream.ID))
				}
				requireSuccess(errors.Join(os.Remove("payload/disk/scene"), syscall.Mount("", "disk", "", syscall.MS_REMOUNT, "size=60m")))
				if download, err := p.runUntil(t, nil); !errors.Is(err, filetransfer.ErrUnconfirmedReply) || (download.Stream.ID != streamID) != test.isNewerStored {
					t.Fatalf("the last repeat gave %v with stream %s, expected ErrUnconfirmedReply; the kept stream is %s", err, download.Stream.ID, streamID)
				}
			}
			if test.isNewerStored {
				expected = newer
			}
			expectFileContent(t, "disk/scene", expected)
			if names := requireResult(filepath.Glob("disk/.passvpn-*")); len(names) > 0 {
				t.Errorf("the pull left %v, expected no temporary file", names)
			}
		})
	}
}

func TestLinuxPullRemovesItsMarkerFromARenamedDirectory(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scenes")
	requireSuccess(os.Mkdir("old", 0o700))
	content := writeRandomFile("payload/scenes/a", 10, 1)
	p.SetContact(true)
	renameDirectory := sync.OnceFunc(func() { requireSuccess(os.Rename("old", "new")) })
	requireResult(p.transfers.PullToName(t.Context(), api.OpenStreamRequest{Target: "sat-001"}, "scenes", "old/scenes", func(download filetransfer.Download) {
		if download.WrittenBytes > 0 {
			renameDirectory()
		}
	}))
	expectFileContent(t, "new/scenes/a", content)
	if entries := requireResult(os.ReadDir("new/scenes")); len(entries) != 1 {
		t.Errorf("the directory has %v, expected only the pulled file", entries)
	}
}
