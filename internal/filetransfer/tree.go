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
			if err != nil || entry.IsDir() {
				return err
			}
			relativePath, err := filepath.Rel(root, localPath)
			if err != nil {
				return err
			}
			return packEntry(output, localPath, prefix, filepath.ToSlash(relativePath))
		}); err != nil {
			return err
		}
	}
	_, err := output.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd}))
	return err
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
