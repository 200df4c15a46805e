package filetransfer

import (
	"fmt"
	"io"
	"regexp"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// An appending pull offers each local file as a prefix, and the agent sends the rest if its file still starts with that.
// The result is verified and renamed as in any pull. A local file that it does not extend has bytes that the payload may no longer have, and is kept.

var keptNamePattern = regexp.MustCompile(`\.until-\d{8}T\d{6}Z-[0-9a-f]{8}$`)

// ReplacedFile is a local file whose content is no longer the start of the payload's: that was rotated, truncated or rewritten.
type ReplacedFile struct {
	Path string `json:"path"`
	// KeptAs is the new name of the local file, in the same directory.
	KeptAs string `json:"kept_as"`
}

// copyLocalPrefix extends the current partial file to byteCount, from the local file. If that has changed, the digest does not match.
func (s *pullStore) copyLocalPrefix(byteCount int64) error {
	partialBytes, err := s.partial.Seek(0, io.SeekEnd)
	if err != nil || partialBytes >= byteCount {
		return err
	}
	local, err := protocol.OpenForReading(s.root, s.getLocalName(s.current))
	if err != nil {
		return nil
	}
	defer local.Close()
	if _, err = local.Seek(partialBytes, io.SeekStart); err == nil {
		_, err = io.Copy(s.partial, io.LimitReader(local, byteCount-partialBytes))
	}
	if err != nil {
		_ = s.partial.Truncate(partialBytes) // The file would otherwise keep the disk full.
	}
	return err
}

// keepReplacedFile precedes the rename of a complete partial file, and renames the local file unless it is a prefix of that.
func (s *pullStore) keepReplacedFile(file *pulledFile) error {
	name := s.getLocalName(file)
	info, err := s.root.Lstat(name)
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	digest := s.hashFile(name, info.Size())
	if !digest.IsZero() && digest == s.hashFile(s.getPartialName(file), info.Size()) {
		file.PresentBytes = info.Size()
		return nil
	}
	suffix := fmt.Sprintf(".until-%s-%.8s", info.ModTime().UTC().Format("20060102T150405Z"), digest)
	if err = protocol.RenameDurably(s.root, name, name+suffix); err == nil {
		file.KeptSuffix = suffix
	}
	return err
}
