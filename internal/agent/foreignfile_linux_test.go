package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestLinuxCheckReplacesAndRestoresAnotherUsersFile(t *testing.T) {
	const agentUserID = 65534
	if os.Geteuid() != 0 {
		skiptest.SkipOutsideCI(t, "another user's file needs root")
	}
	a := newMemoryAgent(t)
	requireSuccess(t, a.root.Mkdir("app", 0o755))
	requireSuccess(t, filepath.WalkDir(a.Directory, func(name string, _ fs.DirEntry, _ error) error { return os.Lchown(name, agentUserID, agentUserID) }))
	requireSuccess(t, a.root.WriteFile("app/current", []byte("factory"), 0o755))
	factory, err := a.root.Lstat("app/current")
	requireSuccess(t, err)
	runtime.LockOSThread() // The file system's user is the thread's.
	defer runtime.UnlockOSThread()
	requireSuccess(t, syscall.Setfsuid(agentUserID))
	defer func() { requireSuccess(t, syscall.Setfsuid(0)) }()
	push := testPush{protocol.OperationPush, []byte("2")}
	for faultIndex, status := 1, protocol.Status(0); status != protocol.StatusRolledBack; faultIndex++ { // Each step fails once, and then the check.
		stepCount := 0
		a.injectDiskFault = func() error {
			if _, err := a.root.Lstat("app/current"); err != nil {
				t.Errorf("the file is absent before step %d: %v", stepCount+1, err)
			}
			if stepCount++; stepCount == faultIndex {
				return &fs.PathError{Op: "write", Path: "disk", Err: syscall.EIO}
			}
			return nil
		}
		request, connection := encodePush(t, protocol.OperationPush, "app/current", 1, nil, []byte("1"))
		request.Check.Command, request.Deadline = "false", runDeadline
		receipt, err := a.receivePush(t.Context(), connection, request)
		if status = receipt.Status; (status == protocol.StatusRolledBack) == errors.Is(err, syscall.EIO) {
			t.Fatalf("fault %d gave %+v, %v, expected EIO or a rollback", faultIndex, receipt, err)
		}
		if restored, err := a.root.Lstat("app/current"); err != nil || !os.SameFile(factory, restored) {
			t.Fatalf("fault %d has not left the factory's file: %v", faultIndex, err)
		}
	}
	a.injectDiskFault = nil
	receipt := push.send(t, a, 2, protocol.Check{Command: "false"})
	if restored, err := a.root.Lstat("app/current"); receipt.Status != protocol.StatusRolledBack || err != nil || !os.SameFile(factory, restored) {
		t.Errorf("the failed check gave %+v, %v, expected the factory's file", receipt, err)
	}
	if receipt := push.send(t, a, 3, protocol.Check{Command: "true"}); receipt.Status != protocol.StatusOK {
		t.Errorf("the check gave %+v, expected an installation", receipt)
	}
	requireContents(t, a, map[string]string{"app/current": "2"})
}

func TestLinuxAnotherUsersFileReturnsToItsName(t *testing.T) {
	const agentUserID = 65534
	if os.Geteuid() != 0 {
		skiptest.SkipOutsideCI(t, "another user's file needs root")
	}
	const directory = outboxDirectory + "/" + removalDirectory
	a := newMemoryAgent(t)
	requireSuccess(t, a.root.MkdirAll(directory, 0o755))
	requireSuccess(t, filepath.WalkDir(a.Directory, func(name string, _ fs.DirEntry, _ error) error { return os.Lchown(name, agentUserID, agentUserID) }))
	for name, content := range map[string]string{directory + "/scene": "scene", directory + "/status": "earlier", outboxDirectory + "/status": "later"} {
		requireSuccess(t, a.root.WriteFile(name, []byte(content), 0o644))
	}
	runtime.LockOSThread() // The file system's user is the thread's.
	defer runtime.UnlockOSThread()
	requireSuccess(t, syscall.Setfsuid(agentUserID))
	defer func() { requireSuccess(t, syscall.Setfsuid(0)) }()
	a.restoreFiles(directory)
	renamed, err := fs.Glob(a.root.FS(), outboxDirectory+"/*.*")
	if err != nil || len(renamed) != 1 {
		t.Fatalf("the names with a suffix are %v, %v, expected only that of the earlier status", renamed, err)
	}
	requireContents(t, a, map[string]string{outboxDirectory + "/scene": "scene", outboxDirectory + "/status": "later", renamed[0]: "earlier"})
}
