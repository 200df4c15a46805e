package streamcmd

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// The gateways keep nothing of a reply's freed bytes. This file records their digest, so that `stream read` can recognize a file that has only them.

// maxDigestedPrefixBytes is how many bytes at each end of the prefix its digest covers.
const maxDigestedPrefixBytes = 1 << 20

func getPrefixRecordPath(s *session.Session, streamID string) (string, error) {
	directory, err := session.GetStateDirectory()
	return filepath.Join(directory, "reply-prefixes", protocol.HashNames(s.Profile.CACertificate, streamID)[:32]), err
}

func computePrefixDigest(path string, prefixBytes uint64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash, byteCount := sha256.New(), int64(min(prefixBytes, maxDigestedPrefixBytes))
	fmt.Fprintln(hash, prefixBytes)
	for _, offset := range []int64{0, int64(prefixBytes) - byteCount} {
		if _, err := io.CopyN(hash, io.NewSectionReader(file, offset, byteCount), byteCount); err != nil {
			return nil, err
		}
	}
	return hash.Sum(nil), nil
}

// recordReplyPrefix precedes the release of the first prefixBytes of a reply that has not ended. It ignores errors: without a record, a continuation is refused.
func recordReplyPrefix(s *session.Session, streamID, outputPath string, prefixBytes uint64) {
	recordPath, pathErr := getPrefixRecordPath(s, streamID)
	if info, err := os.Stat(outputPath); err != nil || pathErr != nil || !info.Mode().IsRegular() {
		return
	}
	if digest, err := computePrefixDigest(outputPath, prefixBytes); err == nil && os.MkdirAll(filepath.Dir(recordPath), 0o700) == nil {
		_ = os.WriteFile(recordPath, digest, 0o600)
	}
}

// hasReplyPrefix reports whether the first prefixBytes of the file at OutputPath are those that recordReplyPrefix saw.
func hasReplyPrefix(s *session.Session, streamID, outputPath string, prefixBytes uint64) bool {
	recordPath, pathErr := getPrefixRecordPath(s, streamID)
	expected, readErr := os.ReadFile(recordPath)
	actual, err := computePrefixDigest(outputPath, prefixBytes)
	return pathErr == nil && readErr == nil && err == nil && bytes.Equal(actual, expected)
}

func removePrefixRecord(s *session.Session, streamID string) {
	if recordPath, err := getPrefixRecordPath(s, streamID); err == nil {
		_ = os.Remove(recordPath) // Most replies have none.
	}
}
