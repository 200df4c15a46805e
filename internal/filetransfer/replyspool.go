package filetransfer

import (
	"io"
	"os"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

const (
	spoolDirectory = "replies"
	// maxSpoolBytes bounds the disk space that a pull needs besides its files.
	maxSpoolBytes = contentLimitBytes
)

// replySpool is a local copy of the part of a reply that was read. A reply can be decompressed only from its start,
// which the gateways free, so a repeated pull reads the copy first. Without a copy, it asks the payload again.
type replySpool struct {
	state *os.Root
	name  string
	// file is nil once there is no copy.
	file      *os.File
	byteCount int64
}

func (c *Client) openReplySpool(streamID string) *replySpool {
	protocol.PruneDirectory(c.state, spoolDirectory, 0, minContentAge)
	spool := &replySpool{state: c.state, name: getSpoolName(streamID)}
	if c.state.MkdirAll(spoolDirectory, 0o700) == nil {
		spool.file, _ = protocol.OpenFile(c.state, spool.name, os.O_RDWR|os.O_CREATE, 0o600)
	}
	return spool
}

func getSpoolName(streamID string) string {
	return path.Join(spoolDirectory, protocol.HashNames(streamID))
}

// replayBytes writes the copy to output, and returns its length.
func (s *replySpool) replayBytes(output io.Writer) (_ uint64, err error) {
	if s.file != nil {
		s.byteCount, err = io.Copy(output, s.file)
	}
	return uint64(s.byteCount), err
}

// Write appends to the copy. It never fails, but removes a copy that it cannot continue.
func (s *replySpool) Write(data []byte) (int, error) {
	if s.byteCount += int64(len(data)); s.file != nil {
		if _, err := s.file.Write(data); err != nil || s.byteCount > maxSpoolBytes {
			s.closeFile(false)
		}
	}
	return len(data), nil
}

func (s *replySpool) closeFile(keepsCopy bool) {
	if s.file != nil {
		if _, s.file = s.file.Close(), nil; !keepsCopy {
			_ = s.state.Remove(s.name)
		}
	}
}
