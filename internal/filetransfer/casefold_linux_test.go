package filetransfer

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func mountExFAT(t *testing.T) (directory string) {
	directory = t.TempDir()
	const script = `truncate -s 16M "$0" && mkfs.exfat "$0" && mount -t exfat-fuse -o loop "$0" "$1"`
	if output, err := exec.Command("sh", "-c", script, filepath.Join(t.TempDir(), "image"), directory).CombinedOutput(); err != nil {
		skiptest.SkipOutsideCI(t, "mount an exFAT volume: %s (%v)", output, err)
	}
	t.Cleanup(func() { _ = exec.Command("umount", directory).Run() }) // The removal of the directory reports a failure.
	return directory
}

func TestNamesCollideOnlyWhereTheFileSystemEquatesThem(t *testing.T) {
	for directory, ignoresCase := range map[string]bool{t.TempDir(): false, mountExFAT(t): true} {
		root, err := os.OpenRoot(directory)
		if err != nil {
			t.Fatal(err)
		}
		defer root.Close()
		for range 2 { // The second pull finds the files of the first.
			var guard collisionGuard
			for _, name := range []string{"band_R.raw", "band_r.raw"} {
				err := guard.createFile(root, name, func() error { return root.WriteFile(name, []byte(name), 0o600) })
				if expectsError := ignoresCase && name == "band_r.raw"; (err != nil) != expectsError {
					t.Errorf("with ignoresCase %t, %s gave %v", ignoresCase, name, err)
				}
			}
		}
		if content, err := root.ReadFile("band_R.raw"); string(content) != "band_R.raw" {
			t.Errorf("with ignoresCase %t, band_R.raw holds %q (%v)", ignoresCase, content, err)
		}
	}
}
