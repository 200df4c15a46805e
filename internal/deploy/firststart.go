package deploy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// firstStartMarkerFile exists from InitializeDirectory until RecordFirstStart, so that other commands need not read the directory.
const firstStartMarkerFile = ".first-start"

// FindUnstartedDirectory returns the deployment directory that has the profile at profilePath, unless it has recorded its cluster's first start.
func FindUnstartedDirectory(profilePath string) (path string, isFound bool) {
	path = filepath.Join(filepath.Dir(profilePath), "..")
	_, err := os.Stat(filepath.Join(path, firstStartMarkerFile))
	return path, err == nil
}

// RecordFirstStart sets IsUsed in each bootstrap file of InitializeDirectory. The cluster must be running.
func (d *Directory) RecordFirstStart() error {
	for _, record := range d.Records.Gateways {
		name := filepath.Join(d.GetNodePath(record.Name), bootstrapFile)
		bootstrap, err := readBootstrapFile(name)
		if err == nil && !bootstrap.CreatedAt.IsZero() {
			bootstrap.IsUsed = true
			err = WriteJSONFile(name, bootstrap)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.RemoveAll(filepath.Join(d.path, firstStartMarkerFile))
}
