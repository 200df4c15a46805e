package agent

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// A sent file whose writers cannot be detected is moved, not removed, because a writer that still has it open would write to an unlinked inode.

const (
	// sentDirectory has a directory for each such file, which is named after its version, and has it under its path.
	sentDirectory     = protocol.StateDirectory + "/sent"
	sentCheckInterval = time.Minute
	maxSentBytes      = 4 << 30
	// minSentFileBytes is the least that a file counts, which bounds the number of inodes.
	minSentFileBytes = 64 << 10
)

func formatVersion(info fs.FileInfo) string {
	return fmt.Sprintf("%d_%d_", info.ModTime().UnixNano(), info.Size())
}

// keepSentFile moves currentName, which is the version sent of the outbox file name, to sentDirectory.
func (a *agent) keepSentFile(currentName, name string, sent fs.FileInfo) error {
	keptName := path.Join(sentDirectory, formatVersion(sent)+rand.Text(), name)
	return a.runWithReserve(func() error {
		return cmp.Or(a.root.MkdirAll(path.Dir(keptName), 0o700), a.root.Rename(currentName, keptName))
	})
}

// checkSentFiles returns each changed file to the outbox. It then removes the oldest files
// while they take more than maxSentBytes, or more than they leave free.
func (a *agent) checkSentFiles() {
	var unchanged []cachedFile
	var keptBytes int64
	directories, _ := fs.ReadDir(a.root.FS(), sentDirectory) // After any error, the next call tries again.
	for _, entry := range directories {
		directory, isEmpty := path.Join(sentDirectory, entry.Name()), true
		if err := fs.WalkDir(rawNameFS{a.root}, directory, func(keptName string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			info, err := a.root.Lstat(keptName)
			if err != nil {
				return err
			} else if !strings.HasPrefix(path.Base(directory), formatVersion(info)) {
				return a.restoreFile(keptName, strings.TrimPrefix(keptName, directory+"/"))
			}
			unchanged, keptBytes, isEmpty = append(unchanged, cachedFile{keptName, info}), keptBytes+max(info.Size(), minSentFileBytes), false
			return nil
		}); err == nil && isEmpty {
			_ = a.root.RemoveAll(directory)
		}
	}
	limitBytes := int64(maxSentBytes)
	if freeBytes, isKnown := getFreeBytes(a.root); isKnown {
		limitBytes = min(limitBytes, (freeBytes+sumFileBytes(unchanged))/2)
	}
	slices.SortFunc(unchanged, func(a, b cachedFile) int { return a.info.ModTime().Compare(b.info.ModTime()) })
	for _, file := range unchanged {
		if keptBytes <= limitBytes {
			return
		}
		if latest, err := a.root.Lstat(file.name); err == nil && isUnchangedExceptCtime(file.info, latest) && a.root.Remove(file.name) == nil {
			keptBytes -= max(file.info.Size(), minSentFileBytes)
			a.Logger.Warn("a sent file is removed for its space, although a writer may have it open; give the agent CAP_LEASE to detect writers", "path", file.name)
		}
	}
}
