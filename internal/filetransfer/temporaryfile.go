package filetransfer

import (
	"io"
	"io/fs"
	"os"
	"path"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// renameTimeout exceeds the time for which a running writer's file is unlocked: after its creation, and before its rename.
// A writer that takes longer can fail, which leaves its stream in the inbox.
const renameTimeout = time.Second

// writeTemporaryFile is protocol.WriteTemporaryFile, with a lock that keeps removeAbandonedFiles from removing the file.
func writeTemporaryFile(root *os.Root, directory string, mode fs.FileMode, content io.Reader, commit func(temporaryName string) error) error {
	lock := func(file *os.File) { _ = lockFile(file) } // On a file system without locks, no file counts as abandoned.
	return protocol.WriteLockedFile(root, directory, mode, lock, protocol.CopyFrom(content), commit)
}

// removeAbandonedFiles removes the temporary files that killed processes have left in directory. A failure leaves them for the next call.
func removeAbandonedFiles(root *os.Root, directory string) {
	entries, _ := fs.ReadDir(root.FS(), directory)
	var names []string
	for _, entry := range entries {
		if name := path.Join(directory, entry.Name()); entry.Type().IsRegular() && protocol.IsTemporaryName(entry.Name()) && isUnlocked(root, name) {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		time.Sleep(renameTimeout)
	}
	for _, name := range names {
		if isUnlocked(root, name) {
			_ = root.Remove(name)
		}
	}
}

func isUnlocked(root *os.Root, name string) bool {
	file, err := protocol.OpenFile(root, name, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return lockFile(file) == nil
}
