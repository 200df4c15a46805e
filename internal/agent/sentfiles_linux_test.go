package agent

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// createForeignFile returns an open file of another user, and drops CAP_LEASE and CAP_SETUID on the test's thread, which ends with the test.
// The name must be hidden, so that only that thread removes the file.
func createForeignFile(t *testing.T, o *outbox, name string, byteCount int) *os.File {
	file, err := o.root.Create(name)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = file.Close() })
	if err := file.Chown(12345, 12345); err != nil {
		skiptest.SkipOutsideCI(t, "a file of another user needs root: %v", err)
	}
	_, err = file.Write(make([]byte, byteCount))
	requireSuccess(t, err)
	setCapabilities(t, 0)
	return file
}

// setCapabilities leaves the test's thread only the bits of mask among CAP_LEASE and CAP_SETUID.
func setCapabilities(t *testing.T, mask uint32) {
	runtime.LockOSThread()
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	requireSuccess(t, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective = capabilities[0].Effective&^(1<<unix.CAP_LEASE|1<<unix.CAP_SETUID) | mask
	requireSuccess(t, unix.Capset(&header, &capabilities[0]))
}

func TestLinuxRootWithoutCapLeaseDetectsAnotherUsersWriter(t *testing.T) {
	o := newTestOutbox(t)
	file := createForeignFile(t, o, "outbox/day/.log", 1)
	setCapabilities(t, 1<<unix.CAP_SETUID)
	wasOpen, firstErr := o.isOpenForWriting("outbox/day/.log")
	requireSuccess(t, firstErr, file.Close())
	if isOpen, err := o.isOpenForWriting("outbox/day/.log"); !wasOpen || isOpen || err != nil {
		t.Errorf("the file is open: %t, and after its close %t with %v; expected true and false", wasOpen, isOpen, err)
	}
	if userID, _ := unix.SetfsuidRetUid(-1); userID != os.Geteuid() {
		t.Errorf("the thread has the file system user ID %d, expected %d", userID, os.Geteuid())
	}
}

func TestLinuxUndetectedWriterLosesNoByte(t *testing.T) {
	o := newTestOutbox(t)
	file := createForeignFile(t, o, "outbox/day/.log", 1<<20)
	for _, elapsed := range []time.Duration{0, time.Minute, delayedRemovalAge, delayedRemovalAge} {
		sendAt(t, o, elapsed, 9)
	}
	requirePresence(t, o, "outbox/day/.log", false)
	_, err := file.Write([]byte("late"))
	requireSuccess(t, err)
	if headers := append(sendAt(t, o, 9*time.Hour, 9), sendAt(t, o, 9*time.Hour+time.Minute, 9)...); len(headers) != 1 || headers[0].Path != "day/.log" || headers[0].Bytes != 1<<20+4 {
		t.Errorf("the streams are %+v, expected the file with its late bytes", headers)
	}
}

// newSmallOutbox has a file system of 9 MiB.
func newSmallOutbox(t *testing.T) *outbox { return newOutboxOnTmpfs(t, "size=9m") }

func newOutboxOnTmpfs(t *testing.T, options string) *outbox {
	directory := t.TempDir()
	mountTmpfs(t, directory, options)
	o := newTestOutbox(t)
	root, err := os.OpenRoot(directory)
	requireSuccess(t, err, root.MkdirAll("outbox/day", 0o700), root.MkdirAll(partialDirectory, 0o700))
	t.Cleanup(func() { _ = root.Close() })
	o.root, o.bootID = root, "first"
	return o
}

func TestLinuxEvictionSparesAFileWithAnUndetectedWriter(t *testing.T) {
	o := newWatchingOutbox(t)
	file := createForeignFile(t, o, "outbox/day/.log", 6<<20)
	for _, elapsed := range []time.Duration{0, time.Minute, delayedRemovalAge, delayedRemovalAge, 2 * delayedRemovalAge} {
		sendAt(t, o, elapsed, 9)
	}
	_, err := file.Write([]byte("late"))
	requireSuccess(t, err)
	if headers := append(sendAt(t, o, 9*time.Hour, 9), sendAt(t, o, 9*time.Hour+time.Minute, 9)...); len(headers) != 1 || headers[0].Bytes != 6<<20+4 {
		t.Errorf("the streams are %+v, expected the file with its late bytes", headers)
	}
}

func countSentFiles(a *agent) int {
	directories, _ := fs.ReadDir(a.root.FS(), sentDirectory)
	return len(directories)
}

func TestLinuxSentFileIsRemovedOnceItCanHaveNoWriter(t *testing.T) {
	for cause, excludeWriters := range map[string]func(*testing.T, *outbox){
		"reboot":    func(_ *testing.T, o *outbox) { o.bootID = "second" },
		"CAP_LEASE": func(t *testing.T, _ *outbox) { setCapabilities(t, 1<<unix.CAP_LEASE) },
	} {
		t.Run(cause, func(t *testing.T) {
			o := newSmallOutbox(t)
			for _, name := range []string{"outbox/day/.new", "outbox/day/.old"} {
				requireSuccess(t, createForeignFile(t, o, name, 2<<20).Close())
			}
			info, err := o.root.Lstat("outbox/day/.old")
			requireSuccess(t, err)
			oldDirectory := sentDirectory + "/" + formatVersion(info) + "OFRELEASE04/outbox/day"
			requireSuccess(t, o.root.MkdirAll(oldDirectory, 0o700), o.root.Rename("outbox/day/.old", oldDirectory+"/.old"))
			for _, elapsed := range []time.Duration{0, time.Minute, delayedRemovalAge, delayedRemovalAge, 2 * delayedRemovalAge} {
				sendAt(t, o, elapsed, 9)
			}
			keptCount := countSentFiles(o.agent)
			excludeWriters(t, o)
			if headers := sendAt(t, o, 3*delayedRemovalAge, 9); keptCount != 2 || countSentFiles(o.agent) != 0 || len(headers) > 0 {
				t.Errorf("%d files are kept, and then %d with %d streams; expected 2 and none", keptCount, countSentFiles(o.agent), len(headers))
			}
			requirePresence(t, o, "outbox/day/.old", false)
		})
	}
}

// keepUnverifiedFile has a file of 1 MiB leave the outbox on an earlier answer.
func keepUnverifiedFile(t *testing.T, o *outbox, name string, modifiedAt int64) {
	keepUnverifiedBytes(t, o, name, modifiedAt, 1<<20)
}

func keepUnverifiedBytes(t *testing.T, o *outbox, name string, modifiedAt int64, byteCount int) {
	o.DialUDP = serveReceipts(receipt.StateConfirmed)
	content, transfer := make([]byte, byteCount), protocol.Transfer{Streams: []protocol.StreamKey{{Number: uint64(modifiedAt)}}}
	requireSuccess(t, o.root.WriteFile(name, content, 0o600), o.root.Chtimes(name, time.Time{}, time.Unix(modifiedAt, 0)))
	info, err := o.root.Lstat(name)
	requireSuccess(t, err)
	requireSuccess(t, o.removeIfUnchanged(name, info, sha256.Sum256(content), &transfer))
}

func TestLinuxSentFilesLeaveHalfOfTheSpaceFree(t *testing.T) {
	o := newSmallOutbox(t)
	for index := range 8 {
		keepUnverifiedFile(t, o, fmt.Sprint("outbox/day/", index), int64(8-index))
	}
	requireNewestFiles := func(expectedCount int) {
		t.Helper()
		o.checkSentFiles(time.Unix(0, 0))
		all, _ := fs.Glob(o.root.FS(), sentDirectory+"/*/outbox/day/*")
		if newest, _ := fs.Glob(o.root.FS(), fmt.Sprintf("%s/*/outbox/day/[0-%d]", sentDirectory, expectedCount-1)); len(newest) != expectedCount || len(all) != expectedCount {
			t.Errorf("the files are %v, expected the newest %d", all, expectedCount)
		}
	}
	requireNewestFiles(4)
	requireSuccess(t, o.root.WriteFile("work", make([]byte, 4<<20), 0o600))
	requireNewestFiles(2)
	o.checkSentFiles(time.Unix(0, 0).Add(sentCheckInterval))
	if records, _ := fs.ReadDir(o.root.FS(), sentTransferDirectory); len(records) != 8 || countRemovals(o.agent) != 6 || countSentFiles(o.agent) != 2 {
		t.Errorf("%d records and %d directories remain, expected 2 each and the records of 6 removals", len(records), countSentFiles(o.agent))
	}
}

func countRemovals(a *agent) int {
	names, _ := fs.Glob(a.root.FS(), sentTransferDirectory+"/*"+removalSuffix)
	return len(names)
}

// newGroundWithKeptFile has a small disk with a file that has left the outbox on an earlier answer. The agent is stopped.
func newGroundWithKeptFile(t *testing.T) *simulatedGround {
	g := newSimulatedGround(t)
	g.stopAgent()
	g.agent = newSmallOutbox(t).agent
	g.startAgent()
	g.writeFile("outbox/scene", "", 1<<20)
	for range 2 {
		g.runGapAndPass(isNeverLost)
	}
	if g.runFor(time.Minute); countSentFiles(g.agent) != 1 {
		t.Fatal("the file is not kept while only the inbox has it")
	}
	g.stopAgent()
	return g
}

func TestLinuxGroundLearnsOfAnEvictedFileThatItHasLost(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := newGroundWithKeptFile(t)
			g.setContact(true)
			g.setContact(false)
			g.loseStreams(func(*simulatedStream) bool { return isRestored })
			requireSuccess(t, g.agent.root.WriteFile("work", make([]byte, 13<<19), 0o600))
			for range 2 {
				g.startAgent()
				g.runFor(time.Minute)
				g.stopAgent()
			}
			if g.startAgent(); countSentFiles(g.agent) != 0 {
				t.Fatal("the file has not yielded its space")
			}
			g.runGapAndPass(isNeverLost)
			g.runFor(time.Minute)
			g.update(func() {
				if g.lostPaths["scene"] != isRestored || countRemovals(g.agent) != 0 {
					t.Errorf("with isRestored %t, the lost paths are %v, and %d records of removals remain", isRestored, g.lostPaths, countRemovals(g.agent))
				}
			})
		})
	}
}

func TestLinuxNoFileIsEvictedAfterARestoreThatTheSpacecraftHasHeardOf(t *testing.T) {
	o := newSmallOutbox(t)
	keepUnverifiedFile(t, o, "outbox/day/scene", 1)
	requireSuccess(t, o.root.WriteFile("work", make([]byte, 15<<19), 0o600))
	o = newOutbox(&agent{Config: o.Config, root: o.root}, o.priority) // No query has named the file.
	o.DialUDP = serveReceipts(receipt.StateUnknown)
	o.loadEarlierAnswers()
	if o.checkSentFiles(time.Unix(0, 0)); countSentFiles(o.agent) != 1 {
		t.Error("the file is evicted, although the spacecraft has discarded its answer")
	}
}

func TestLinuxFullDiskYieldsAnUnverifiedFileAndRecordsItsName(t *testing.T) {
	o := newSmallOutbox(t)
	o.fillReserve()
	keepUnverifiedBytes(t, o, "outbox/day/scene", 1, 8<<20)
	if requirePresence(t, o, "outbox/day/scene", false); countSentFiles(o.agent) != 0 || countRemovals(o.agent) != 1 {
		t.Errorf("%d files are kept, and %d removals recorded; expected 0 and 1", countSentFiles(o.agent), countRemovals(o.agent))
	}
}

func TestLinuxSentFilesAreLimitedOnlyByTheirSpace(t *testing.T) {
	const fileCount = 1<<14 + 1
	o := newOutboxOnTmpfs(t, "size=4g,nr_inodes=0")
	keepUnverifiedBytes(t, o, "outbox/day/first", 1, 0)
	files, _ := o.listSentFiles()
	for index := range fileCount - 1 {
		file := *files[0]
		file.version += fmt.Sprint(index)
		name := filepath.Join(o.root.Name(), file.getKeptName())
		requireSuccess(t, os.MkdirAll(filepath.Dir(name), 0o700), os.Link(filepath.Join(o.root.Name(), files[0].getKeptName()), name))
	}
	if o.checkSentFiles(time.Unix(0, 0)); countSentFiles(o.agent) != fileCount {
		t.Errorf("%d files are kept, expected %d", countSentFiles(o.agent), fileCount)
	}
}

func TestLinuxEvictionFollowsTheLatestAnswer(t *testing.T) {
	for _, latestAnswer := range []string{"missing", "discarded", "discarded, then saved"} {
		synctest.Test(t, func(t *testing.T) {
			g, digest := newGroundWithKeptFile(t), protocol.Digest(sha256.Sum256(make([]byte, 1<<20)))
			isSaved := latestAnswer == "discarded, then saved"
			g.loseStreams(func(*simulatedStream) bool { return !isSaved })
			g.setContact(true)
			if g.setContact(false); latestAnswer != "missing" {
				g.discardAnswers()
			}
			requireSuccess(t, g.agent.root.WriteFile("work", make([]byte, 13<<19), 0o600))
			for range 2 { // The second agent has no record of the query.
				g.startAgent()
				g.runFor(time.Minute)
				g.stopAgent()
			}
			g.startAgent()
			if countSentFiles(g.agent) == 0 && !g.isInOutbox("outbox/scene") {
				t.Fatalf("the file is evicted, although its latest answer is %s", latestAnswer)
			}
			g.runGapAndPass(isNeverLost)
			if g.runFor(2 * sentCheckInterval); isSaved && countSentFiles(g.agent) != 0 || (g.countCopies(digest) == 1) != isSaved {
				t.Errorf("after the answer %q, %d files are kept, and %d streams have the file", latestAnswer, countSentFiles(g.agent), g.countCopies(digest))
			}
		})
	}
}

func mountTmpfs(t *testing.T, directory, options string) {
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, options); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	t.Cleanup(func() { requireSuccess(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

func TestLinuxMountInTheOutboxKeepsItsSentFiles(t *testing.T) {
	for _, mountPoint := range []string{"outbox", "outbox/day"} {
		o := newTestOutbox(t)
		mountTmpfs(t, filepath.Join(o.root.Name(), mountPoint), "size=5m")
		requireSuccess(t, o.root.MkdirAll("outbox/day", 0o700))
		for index := range 3 {
			keepUnverifiedFile(t, o, fmt.Sprint("outbox/day/", index), int64(1+index))
		}
		o = newOutbox(&agent{Config: o.Config, root: o.root}, o.priority)
		if scan := o.scanFiles(time.Unix(0, 0)); len(scan.files)+len(o.skippedNames) > 0 || len(o.sent.files) != 2 {
			t.Fatalf("with a mount at %s, the outbox has %v, and %d files are kept; expected none, and the 2 that fit", mountPoint, scan.files, len(o.sent.files))
		}
		o.sent.recordEarlierAnswer(o.sent.files[0].transferID, verificationMissing)
		o.checkSentFiles(time.Unix(0, 0).Add(sentCheckInterval))
		requirePresence(t, o, "outbox/day/1", true)
	}
}

func TestLinuxStoreInTheOutboxReachesNoOtherFile(t *testing.T) {
	for _, linkName := range []string{"outbox/" + mountStoreName, "outbox/" + mountStoreName + "/link"} {
		o, store := newTestOutbox(t), "outbox/"+mountStoreName
		requireSuccess(t, o.recordStore(store), o.root.MkdirAll("app/outbox/outbox", 0o700), o.root.WriteFile("app/outbox/outbox/secret", nil, 0o600))
		target := "../app"
		if linkName != store {
			target = "../../app"
			requireSuccess(t, o.root.MkdirAll(store+"/label/app", 0o700), o.root.WriteFile(store+"/label/app/planted", nil, 0o600))
		}
		requireSuccess(t, o.root.Symlink(target, linkName))
		o.checkSentFiles(time.Unix(0, 0))
		requirePresence(t, o, "app/outbox/outbox/secret", true)
		requirePresence(t, o, "app/planted", false)
	}
}

func TestLinuxSentFilesLeaveHalfOfTheInodesFree(t *testing.T) {
	o := newOutboxOnTmpfs(t, "size=1g,nr_inodes=400")
	requireSuccess(t, o.root.MkdirAll("outbox/day/a/b/c/d/e", 0o700))
	for index := range 40 {
		keepUnverifiedBytes(t, o, fmt.Sprint("outbox/day/a/b/c/d/e/", index), int64(1+index), 1)
		o.checkSentFiles(time.Unix(0, 0))
	}
	var usage syscall.Statfs_t
	requireSuccess(t, syscall.Statfs(o.root.Name(), &usage))
	if keptCount := countSentFiles(o.agent); keptCount < 15 || usage.Ffree < 9*uint64(keptCount) {
		t.Errorf("%d files of 9 inodes each are kept, and %d inodes are free; expected at least 15, and as many free as they take", keptCount, usage.Ffree)
	}
}

func TestLinuxSentFilesOfALateMountAreVerified(t *testing.T) {
	for mountPoint, restoredName := range map[string]string{"outbox/day": "outbox/day/scene", "outbox/other": "outbox/other/day/scene"} {
		o, disk := newTestOutbox(t), t.TempDir()
		mountTmpfs(t, disk, "size=5m")
		mountDisk := func(name string) (unmount func()) {
			directory := filepath.Join(o.root.Name(), name)
			requireSuccess(t, o.root.MkdirAll(name, 0o700), syscall.Mount(disk, directory, "", syscall.MS_BIND, ""))
			return func() { requireSuccess(t, syscall.Unmount(directory, syscall.MNT_DETACH)) }
		}
		unmount := mountDisk("outbox/day")
		keepUnverifiedFile(t, o, "outbox/day/scene", 1)
		unmount()
		o = newOutbox(&agent{Config: o.Config, root: o.root}, o.priority)
		o.scanFiles(time.Unix(0, 0))
		t.Cleanup(mountDisk(mountPoint))
		for range 2 {
			o.scanFiles(time.Unix(1, 0))
		}
		if records, _ := fs.ReadDir(o.root.FS(), sentTransferDirectory); len(o.sent.dueTransferIDs) != 1 || len(records) != 1 {
			t.Fatalf("with a mount at %s, the due queries are %v, with %d records; expected one each", mountPoint, o.sent.dueTransferIDs, len(records))
		}
		o.sent.recordEarlierAnswer(o.sent.dueTransferIDs[0], verificationMissing)
		o.checkSentFiles(time.Unix(1, 0).Add(sentCheckInterval))
		requirePresence(t, o, restoredName, true)
		if records, _ := fs.ReadDir(o.root.FS(), sentTransferDirectory); len(records) != 0 {
			t.Errorf("with a mount at %s, %d records remain, expected none", mountPoint, len(records))
		}
	}
}

func TestLinuxEarlierAnswerIsReadOnceTheSpacecraftIsReachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		g.writeFile("outbox/scene", "", 1)
		for range 3 {
			g.runFor(time.Minute)
			g.stopAgent()
			g.update(func() { g.isInContact, g.keepsAnswers, g.isUDPCut = true, true, true })
			g.setContact(false)
			g.startAgent()
			g.runFor(3 * time.Second)
			g.update(func() { g.isUDPCut = false })
		}
		if g.runFor(time.Minute); g.isInOutbox("outbox/scene") || countSentFiles(g.agent) != 1 {
			t.Error("the file has not left the outbox for a store")
		}
	})
}

func TestLinuxQueriesOfSentFilesDoNotDelayThoseOfTheOutbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSimulatedGround(t)
		for index := range 7 * protocol.MaxQueriedTransferCount {
			g.writeFile(fmt.Sprint("outbox/expedited/", index), fmt.Sprint(index), 10)
			g.runFor(2 * expeditedScanInterval)
		}
		for range 2 {
			g.runGapAndPass(isNeverLost)
		}
		g.writeFile("outbox/scene", "", 1)
		g.runGapAndPass(isNeverLost)
		for range 2 {
			g.runFor(25 * time.Second)
			g.stopAgent()
			g.setContact(true)
			g.setContact(false)
			g.startAgent()
		}
		if g.runFor(25 * time.Second); g.isInOutbox("outbox/scene") || countSentFiles(g.agent) != 7*protocol.MaxQueriedTransferCount+1 {
			t.Errorf("%d files are kept, expected all, and an empty outbox", countSentFiles(g.agent))
		}
	})
}
