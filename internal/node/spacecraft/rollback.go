package spacecraft

import (
	"errors"
	"io/fs"

	"passvpn/internal/loop"
	"passvpn/internal/vfs"
)

// rollbackMarker is a file that exists from before a damaged log is cut until
// custody has dealt with the cut, so that a crash in between does not hide it.
type rollbackMarker struct {
	file  vfs.AtomicFile
	loop  loop.Loop
	isSet bool
}

func loadRollbackMarker(directory vfs.FS, nodeLoop loop.Loop) *rollbackMarker {
	file := vfs.AtomicFile{FS: directory, Name: "rolled-back"}
	_, err := file.Load()
	return &rollbackMarker{file, nodeLoop, !errors.Is(err, fs.ErrNotExist)}
}

func (m *rollbackMarker) isPresent() bool { return m.isSet }

func (m *rollbackMarker) createFile() error {
	m.isSet = true
	return m.file.Save(nil)
}

func (m *rollbackMarker) removeFile() {
	m.isSet = false
	m.loop.RunInBackground(func() {
		// If the file remains, the next boot fails its unconnected streams too, which is safe.
		_, _ = m.file.FS.Remove(m.file.Name), m.file.FS.SyncDirectory()
	}, func() {})
}
