package agent

import (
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
	receipt := push.send(t, a, 2, protocol.Check{Command: "false"})
	if restored, err := a.root.Lstat("app/current"); receipt.Status != protocol.StatusRolledBack || err != nil || !os.SameFile(factory, restored) {
		t.Errorf("the failed check gave %+v, %v, expected the factory's file", receipt, err)
	}
	if receipt := push.send(t, a, 3, protocol.Check{Command: "true"}); receipt.Status != protocol.StatusOK {
		t.Errorf("the check gave %+v, expected an installation", receipt)
	}
	requireContents(t, a, map[string]string{"app/current": "2"})
}
