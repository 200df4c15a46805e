package agent

import (
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// createForeignFile returns an open file of another user, and drops CAP_LEASE on the test's thread, which ends with the test.
// The name must be hidden, so that only that thread removes the file.
func createForeignFile(t *testing.T, o *outbox, name string, byteCount int) *os.File {
	file, err := o.root.Create(name)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = file.Close() })
	if err := file.Chown(12345, 12345); err != nil {
		skiptest.SkipOutsideCI(t, "a file of another user needs root: %v", err)
	}
	_, err = file.Write(make([]byte, byteCount))
	runtime.LockOSThread()
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	requireSuccess(t, err, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_LEASE
	requireSuccess(t, unix.Capset(&header, &capabilities[0]))
	return file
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
func newSmallOutbox(t *testing.T) *outbox {
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=9m"); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	t.Cleanup(func() { requireSuccess(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	o := newTestOutbox(t)
	root, err := os.OpenRoot(directory)
	requireSuccess(t, err, root.MkdirAll("outbox/day", 0o700), root.MkdirAll(partialDirectory, 0o700))
	t.Cleanup(func() { _ = root.Close() })
	o.root = root
	return o
}

func TestLinuxEvictionSparesAFileWithAnUndetectedWriter(t *testing.T) {
	o := newSmallOutbox(t)
	file := createForeignFile(t, o, "outbox/day/.log", 6<<20)
	for _, elapsed := range []time.Duration{0, time.Minute, delayedRemovalAge, delayedRemovalAge, 2 * delayedRemovalAge} {
		sendAt(t, o, elapsed, 9)
	}
	_, err := file.Write([]byte("late"))
	requireSuccess(t, err)
	skiptest.ExpectFailure(t, "limit-10", func() error {
		if headers := append(sendAt(t, o, 9*time.Hour, 9), sendAt(t, o, 9*time.Hour+time.Minute, 9)...); len(headers) != 1 {
			return fmt.Errorf("the streams are %+v, expected the file with its late bytes", headers)
		}
		return nil
	})
}

func TestLinuxSentFilesLeaveHalfOfTheSpaceFree(t *testing.T) {
	o := newSmallOutbox(t)
	root := o.root
	for index := range 8 {
		name := fmt.Sprint("outbox/day/.", index)
		requireSuccess(t, createForeignFile(t, o, name, 1<<20).Close(), root.Chtimes(name, time.Time{}, time.Unix(int64(8-index), 0)))
	}
	for _, elapsed := range []time.Duration{0, time.Minute, delayedRemovalAge, delayedRemovalAge, 2 * delayedRemovalAge, 3 * delayedRemovalAge} {
		sendAt(t, o, elapsed, 9)
	}
	directories, _ := fs.ReadDir(root.FS(), sentDirectory)
	if newest, _ := fs.Glob(root.FS(), sentDirectory+"/*/outbox/day/.[0-3]"); len(newest) != 4 || len(directories) != 4 {
		t.Errorf("%d directories have the newest files %v, expected 4 and 4", len(directories), newest)
	}
}
