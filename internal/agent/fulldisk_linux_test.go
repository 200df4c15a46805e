package agent

import (
	"crypto/rand"
	"io/fs"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestUnwrittenBytesAreNotCountedAsStored(t *testing.T) {
	body, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	requireSuccess(t, err)
	defer body.Close()
	if storedBytes, err := storeBody(body, strings.NewReader("body"), protocol.Request{BodyBytes: 4}); storedBytes != 0 || err == nil {
		t.Errorf("a full disk stored %d bytes with error %v, expected none and an error", storedBytes, err)
	}
}

func TestLinuxFullDiskCanBeFreed(t *testing.T) {
	runtime.LockOSThread() // The thread and its mount namespace end with the test.
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		skiptest.SkipOutsideCI(t, "a mount namespace needs root: %v", err)
	}
	o, directory := newTestOutbox(t), t.TempDir()
	requireSuccess(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	requireSuccess(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=2m"))
	defer func() { requireSuccess(t, syscall.Unmount(directory, syscall.MNT_DETACH)) }()
	var err error
	o.root, err = os.OpenRoot(directory)
	requireSuccess(t, err)
	defer o.root.Close()
	requireSuccess(t, o.root.MkdirAll(partialDirectory, 0o700))
	if o.fillReserve(); o.root.WriteFile("log", make([]byte, 2<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	_, err = o.deletePath(protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "log"}, Version: 1})
	requireSuccess(t, err)
	requirePresence(t, o, "log", false)
}

func TestLinuxDiskWithoutInodesCanBeFreed(t *testing.T) {
	o, directory := newTestOutbox(t), t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=8m,nr_inodes=64"); err != nil {
		skiptest.SkipOutsideCI(t, "a mount needs root: %v", err)
	}
	defer func() { requireSuccess(t, syscall.Unmount(directory, syscall.MNT_DETACH)) }()
	var err error
	o.root, err = os.OpenRoot(directory)
	requireSuccess(t, err, o.root.MkdirAll(partialDirectory, 0o700), o.root.Mkdir(outboxDirectory, 0o700))
	defer o.root.Close()
	o.fillReserve()
	useAllInodes := func() {
		for o.root.WriteFile("outbox/"+rand.Text(), nil, 0o600) == nil {
		}
	}
	requireSuccess(t, o.root.WriteFile("log", nil, 0o600))
	useAllInodes()
	_, err = o.deletePath(protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "log"}, Version: 1})
	requireSuccess(t, err)
	useAllInodes()
	sendSettledFiles(t, o, stateSaved, func() {})
	if names, _ := fs.Glob(o.root.FS(), "outbox/*"); len(names) > 0 {
		t.Errorf("%d files remain in the outbox, expected none", len(names))
	}
}
