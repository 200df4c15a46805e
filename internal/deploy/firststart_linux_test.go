package deploy

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestRecordingTheFirstStartAsRootKeepsTheOwnerOfEachFile(t *testing.T) {
	if os.Geteuid() != 0 {
		skiptest.SkipOutsideCI(t, "another user's file needs root")
	}
	const ownerID = 65534
	path := filepath.Join(t.TempDir(), "deployment")
	directory, err := initializeExample(t, path, "", "")
	requireSuccess(t, err)
	requireSuccess(t, filepath.Walk(path, func(name string, _ fs.FileInfo, _ error) error { return os.Lchown(name, ownerID, ownerID) }))
	requireSuccess(t, directory.Lock(t.Context(), func() {}))
	requireSuccess(t, directory.RecordFirstStart())
	requireSuccess(t, directory.Unlock())
	bootstrap, err := readBootstrapFile(filepath.Join(directory.GetNodePath("gateway-1"), bootstrapFile))
	if err != nil || !bootstrap.IsUsed {
		t.Fatalf("the bootstrap file has IsUsed %t and the error %v, expected a marked file", bootstrap.IsUsed, err)
	}
	requireSuccess(t, filepath.Walk(path, func(name string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != ownerID {
			t.Errorf("%s has another owner than user %d", name, ownerID)
		}
		return err
	}))
}
