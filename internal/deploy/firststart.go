package deploy

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// firstStartMarkerFile exists from InitializeDirectory until RecordFirstStart, so that other commands need not read the directory.
const firstStartMarkerFile = ".first-start"

// FindUnstartedDirectory returns the deployment directory that has the profile at profilePath, unless it has recorded its cluster's first start.
func FindUnstartedDirectory(profilePath string) (path string, isFound bool) {
	path = filepath.Join(filepath.Dir(profilePath), "..")
	_, err := os.Stat(filepath.Join(path, firstStartMarkerFile))
	return path, err == nil
}

// RecordFirstStart sets IsUsed in each bootstrap file of InitializeDirectory. The cluster must be running, and d locked.
// The files keep their owner, because even a command that only reads calls it, and that may run as root.
func (d *Directory) RecordFirstStart() error {
	if err := vfs.CopyOwner(d.path, filepath.Join(d.path, lockFile)); err != nil {
		return err
	}
	for _, record := range d.Records.Gateways {
		name := filepath.Join(d.GetNodePath(record.Name), bootstrapFile)
		bootstrap, err := readBootstrapFile(name)
		if err == nil && !bootstrap.CreatedAt.IsZero() {
			bootstrap.IsUsed = true
			err = cmp.Or(WriteJSONFile(name, bootstrap), vfs.CopyOwner(filepath.Dir(name), name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.RemoveAll(filepath.Join(d.path, firstStartMarkerFile))
}
