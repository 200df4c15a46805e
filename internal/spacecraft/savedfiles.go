package spacecraft

import (
	"log/slog"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// savedFiles are the directories of a slot's data and counter.
type savedFiles struct {
	data    vfs.FS
	counter vfs.AtomicFile
	witness replication.Witness
	close   func()
}

func (c *Config) openSavedFiles(activity *diskActivity, logger *slog.Logger) (savedFiles, error) {
	defer activity.trackOperation()()
	directory, err := vfs.OpenDirectory(c.DataDirectory)
	if err != nil {
		return savedFiles{}, err
	}
	counterFile, closeCounterFile := c.openCounterFile(logger)
	if counterDirectory, isOpen := counterFile.FS.(*vfs.Directory); isOpen {
		counterFile.FS = trackedDirectory{counterDirectory, activity}
	}
	witness, closeWitness := node.OpenWitness(c.DataDirectory, logger)
	return savedFiles{trackedDirectory{directory, activity}, counterFile, witness, func() {
		closeWitness()
		closeCounterFile()
		_ = directory.Close() // Each change has been synced.
	}}, nil
}

// openRescueFiles has only the copies of the revocation, from those disks that answer a read of theirs in time.
func (c *Config) openRescueFiles() savedFiles {
	files := savedFiles{data: vfs.NewMemory(), close: func() {}}
	if directory := openResponsiveDirectory(c.DataDirectory, revocationFileName); directory != nil {
		files.data = directory
	}
	if c.CounterFile != "" {
		name := filepath.Base(c.CounterFile)
		files.counter = vfs.AtomicFile{FS: openResponsiveDirectory(filepath.Dir(c.CounterFile), name+"."+revocationFileName), Name: name}
	}
	return files
}

// openResponsiveDirectory returns nil unless path opens, and a read of its file name returns, within abandonTimeout.
func openResponsiveDirectory(path, name string) vfs.FS {
	var directory *vfs.Directory
	var err error
	if !node.WaitForTask(node.StartTask(func() {
		if directory, err = vfs.OpenDirectory(path); err == nil {
			_, _ = vfs.AtomicFile{FS: directory, Name: name}.Load() // loadLinkAuthority logs the error.
		}
	}), abandonTimeout) || err != nil {
		return nil
	}
	return directory
}
