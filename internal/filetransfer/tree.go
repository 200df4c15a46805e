package filetransfer

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// packTree writes a batch with the content of one directory, or with several files and directories under their
// base names. The batch has no times, so equal trees give equal bytes. A symbolic link inside a directory stays a link.
func packTree(output io.Writer, sourcePaths []string) error {
	isTaken := map[string]bool{}
	var directories []protocol.File
	for _, sourcePath := range sourcePaths {
		absolutePath, pathErr := filepath.Abs(sourcePath)
		root, err := filepath.EvalSymlinks(sourcePath)
		prefix := ""
		if len(sourcePaths) > 1 {
			prefix = filepath.Base(absolutePath)
		}
		if err := cmp.Or(pathErr, err); err != nil || isTaken[prefix] {
			return cmp.Or(err, fmt.Errorf("two sources have the name %q", prefix))
		}
		isTaken[prefix] = true
		if err := filepath.WalkDir(root, func(localPath string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			relativePath, err := filepath.Rel(root, localPath)
			if err != nil {
				return err
			}
			if !entry.IsDir() {
				return packEntry(output, localPath, prefix, filepath.ToSlash(relativePath))
			}
			directories, err = appendDirectory(directories, localPath, path.Join(prefix, filepath.ToSlash(relativePath)))
			return err
		}); err != nil {
			return err
		}
	}
	return protocol.FinishTree(output, directories)
}

// appendDirectory adds a subdirectory that its files do not imply: one that is empty, or that not everyone may read.
func appendDirectory(directories []protocol.File, localPath, name string) ([]protocol.File, error) {
	info, statErr := os.Lstat(localPath)
	entries, err := os.ReadDir(localPath)
	if err := cmp.Or(statErr, err); err != nil || name == protocol.RootPath || len(entries) > 0 && info.Mode()&0o055 == 0o055 {
		return directories, err
	}
	name, err = protocol.CleanPath(name)
	return append(directories, protocol.File{Path: name, Mode: fs.ModeDir | info.Mode().Perm()}), err
}

// packEntry adds the file or symbolic link at relativePath of a source.
func packEntry(output io.Writer, localPath, prefix, relativePath string) error {
	info, statErr := os.Lstat(localPath)
	name, err := protocol.CleanPath(path.Join(prefix, relativePath))
	if err := cmp.Or(statErr, err); err != nil {
		return err
	}
	entry := protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: name, Mode: info.Mode().Perm()}}
	if info.Mode().Type() == fs.ModeSymlink {
		target, err := os.Readlink(localPath)
		target = filepath.ToSlash(target)
		if err := cmp.Or(err, protocol.CheckLink(relativePath, target)); err != nil {
			return err
		}
		entry.Mode, entry.Bytes, entry.Digest = fs.ModeSymlink, int64(len(target)), sha256.Sum256([]byte(target))
		return protocol.WriteBatchEntry(output, entry, strings.NewReader(target))
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s has the mode %s, expected a regular file or a symbolic link", localPath, info.Mode())
	}
	file, err := os.Open(localPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if entry.Digest, entry.Bytes, err = protocol.CopyWithDigest(io.Discard, file); err != nil {
		return err
	}
	if err := protocol.WriteBatchEntry(output, entry, file); err != nil {
		return fmt.Errorf("copy %s: %w", localPath, err)
	}
	return nil
}
