package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// newWatchingOutbox has a small disk, and an agent that can take no lease on the files of createForeignFile.
func newWatchingOutbox(t *testing.T) *outbox {
	o := newSmallOutbox(t)
	startTestWatch(t, o)
	return o
}

func startTestWatch(t *testing.T, o *outbox) {
	setCapabilities(t, 0)
	ctx, cancel := context.WithCancel(t.Context())
	waitForStop := o.startWriterWatch(ctx)
	t.Cleanup(func() {
		cancel()
		waitForStop()
	})
}

// sendAndRemoveFiles starts at the virtual time start, and returns the time at its end.
func sendAndRemoveFiles(t *testing.T, o *outbox, start time.Duration) time.Duration {
	for _, elapsed := range []time.Duration{0, time.Minute, delayedRemovalAge, delayedRemovalAge, delayedRemovalAge + time.Minute} {
		sendAt(t, o, start+elapsed, 9)
	}
	return start + 2*delayedRemovalAge
}

func TestLinuxOtherUsersFilesDoNotFillTheDisk(t *testing.T) {
	for _, directory := range []string{"outbox", "staging"} {
		o, now := newWatchingOutbox(t), time.Duration(0)
		requireSuccess(t, o.root.MkdirAll(directory, 0o700))
		for index := range 8 {
			requireSuccess(t, createForeignFile(t, o, directory+"/.next", 2<<20).Close(), o.root.Rename(directory+"/.next", fmt.Sprint("outbox/day/.", index)))
			now = sendAndRemoveFiles(t, o, now)
		}
		if o.checkSentFiles(time.Now()); countSentFiles(o.agent) != 2 || countRemovals(o.agent) != 0 {
			t.Errorf("from %s, %d files are kept, and %d are reported; expected 2 and 0", directory, countSentFiles(o.agent), countRemovals(o.agent))
		}
	}
}

func TestLinuxFileThatWasSeenOpenOutlastsALackOfSpaceAndARestart(t *testing.T) {
	o := newWatchingOutbox(t)
	requireSuccess(t, o.root.Mkdir("outbox/new", 0o700))
	o.writers.getEvidence("outbox/other") // The directory is now watched.
	file := createForeignFile(t, o, "outbox/new/.first", 6<<20)
	o.writers.getEvidence("outbox/other") // So is the file.
	second, err := o.root.OpenFile("outbox/new/.first", os.O_WRONLY, 0)
	requireSuccess(t, err, second.Close(), o.root.Rename("outbox/new/.first", "outbox/day/.log"))
	now := sendAndRemoveFiles(t, o, 0)
	o = newOutbox(&agent{Config: o.Config, root: o.root, bootID: o.bootID}, o.priority)
	startTestWatch(t, o)
	now = sendAndRemoveFiles(t, o, now)
	_, err = file.Write([]byte("late"))
	requireSuccess(t, err, file.Close())
	if headers := append(sendAt(t, o, now, 9), sendAt(t, o, now+time.Minute, 9)...); len(headers) != 1 || headers[0].Bytes != 6<<20+4 {
		t.Errorf("the streams are %+v, expected the file with its late bytes", headers)
	}
	sendAndRemoveFiles(t, o, now+time.Minute)
	requirePresence(t, o, "outbox/day/.log", false)
}

// The kernel merges two equal events that are both unread.
func TestLinuxFileWhoseDescriptorsCloseTogetherLeavesTheOutbox(t *testing.T) {
	const name = "outbox/day/.scene"
	for _, isOpeningRead := range []bool{false, true} {
		o := newWatchingOutbox(t)
		o.writers.getEvidence(name) // The directory is now watched.
		unlock := o.writers.lockAndUpdate()
		first := createForeignFile(t, o, name, 1)
		second, err := o.root.OpenFile(name, os.O_WRONLY, 0)
		if isOpeningRead {
			unlock()
			o.writers.getEvidence(name)
			unlock = o.writers.lockAndUpdate()
		}
		err = errors.Join(err, first.Close(), second.Close())
		unlock()
		requireSuccess(t, err)
		if evidence := o.writers.getEvidence(name); (evidence == evidenceClosed) != isOpeningRead {
			t.Errorf("with isOpeningRead %t, the evidence is %d, expected evidenceClosed only if it is true", isOpeningRead, evidence)
		}
		sendAndRemoveFiles(t, o, 0)
		requirePresence(t, o, name, false)
	}
}

// moveInOpenFile returns a file whose writer the agent cannot have seen.
func moveInOpenFile(t *testing.T, o *outbox, byteCount int) *os.File {
	file := createForeignFile(t, o, "log", byteCount)
	requireSuccess(t, o.root.Rename("log", "outbox/day/.log"))
	return file
}

func TestLinuxFilesThatWereSeenClosedAreEvictedFirst(t *testing.T) {
	o := newWatchingOutbox(t)
	file, now := moveInOpenFile(t, o, 3<<20), time.Duration(0)
	for index := range 4 {
		requireSuccess(t, createForeignFile(t, o, fmt.Sprint("outbox/day/.", index), 2<<20).Close())
		now = sendAndRemoveFiles(t, o, now)
	}
	_, err := file.Write([]byte("late"))
	requireSuccess(t, err)
	if headers := append(sendAt(t, o, now, 9), sendAt(t, o, now+time.Minute, 9)...); len(headers) != 1 || headers[0].Bytes != 3<<20+4 {
		t.Errorf("the streams are %+v, expected the file with its late bytes", headers)
	}
}

func TestLinuxFileThatIsEvictedWhileOpenIsReportedAfterARestart(t *testing.T) {
	o := newWatchingOutbox(t)
	moveInOpenFile(t, o, 6<<20)
	sendAndRemoveFiles(t, o, 0)
	o = newOutbox(&agent{Config: o.Config, root: o.root, bootID: o.bootID}, o.priority)
	if o.checkSentFiles(time.Now()); countSentFiles(o.agent) != 0 || len(o.sent.dueTransferIDs) != 1 {
		t.Errorf("%d files are kept, and the due queries are %v; expected none, and one", countSentFiles(o.agent), o.sent.dueTransferIDs)
	}
}

func TestLinuxAgentInAUserNamespaceWatchesForWriters(t *testing.T) {
	const variable = "PASSVPN_TEST_USER_NAMESPACE"
	if os.Getenv(variable) != "" {
		o := newTestOutbox(t)
		if o.fillReserve(); o.canLeaseAnyFile() {
			t.Error("the agent relies on leases, which the kernel refuses for the files of unmapped users")
		}
		return
	}
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	command.Env, command.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	if output, err := command.CombinedOutput(); command.ProcessState == nil {
		t.Skipf("no user namespace: %v", err)
	} else if err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestLinuxWriteToAnEvictedFileIsReported(t *testing.T) {
	o := newWatchingOutbox(t)
	file := moveInOpenFile(t, o, 6<<20)
	now := sendAndRemoveFiles(t, o, 0)
	_, err := file.Write([]byte("late"))
	requireSuccess(t, err)
	headers := append(sendAt(t, o, now, 9), sendAt(t, o, now+time.Minute, 9)...)
	skiptest.ExpectFailure(t, "limit-10", func() error {
		if len(headers) == 0 {
			return errors.New("the late bytes of an unseen writer are not sent")
		}
		return nil
	})
	names, _ := fs.Glob(o.root.FS(), sentTransferDirectory+"/*")
	var record sentTransfer
	if len(names) != 1 || o.loadRecord(names[0], &record) != nil || !slices.Contains(o.sent.dueTransferIDs, path.Base(names[0])) {
		t.Fatalf("the records are %v, expected one that awaits its query", names)
	}
	if removed := record.Transfer.RemovedFiles[0]; removed.Path != "day/.log" || removed.Bytes != 6<<20 || !removed.WasOpen {
		t.Errorf("the record has %+v, expected the open file", removed)
	}
}
