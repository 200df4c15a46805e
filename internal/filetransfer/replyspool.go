package filetransfer

import (
	"io"
	"os"
	"path"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	spoolDirectory = "replies"
	// maxSpoolBytes bounds the disk space that a pull needs besides its files.
	maxSpoolBytes = contentLimitBytes
	// A copy is removed once its file system has less than minFreeBytes free, because the pulled files may need that space.
	minFreeBytes = 32 << 20
	// spaceCheckIntervalBytes allows for 64 concurrent pulls within minFreeBytes.
	spaceCheckIntervalBytes = 256 << 10
)

// replySpool is a local copy of the part of a reply that was read. The gateways may have freed that part,
// so a repeated pull reads the copy first. Without a copy, it continues at a replyCheckpoint, or asks the payload again.
type replySpool struct {
	state *os.Root
	name  string
	// mutex guards the fields below.
	mutex sync.Mutex
	// file is nil once there is no copy.
	file        *os.File
	byteCount   int64
	isReplaying bool
}

func (c *Client) openReplySpool(streamID string) *replySpool {
	protocol.PruneDirectory(c.state, spoolDirectory, 0, minContentAge)
	spool := &replySpool{state: c.state, name: getSpoolName(streamID), isReplaying: true}
	if c.state.MkdirAll(spoolDirectory, 0o700) == nil {
		spool.file, _ = protocol.OpenFile(c.state, spool.name, os.O_RDWR|os.O_CREATE, 0o600)
	}
	return spool
}

func getSpoolName(streamID string) string {
	return path.Join(spoolDirectory, protocol.HashNames(streamID))
}

// hasBytes reports whether the copy has the first byteCount bytes of the reply.
func (s *replySpool) hasBytes(byteCount uint64) bool {
	info, err := s.file.Stat() // A nil file gives an error.
	return err == nil && uint64(info.Size()) >= byteCount
}

// replayBytes writes the copy to output, and returns its length.
func (s *replySpool) replayBytes(output io.Writer) (_ uint64, err error) {
	var byteCount int64
	if s.file != nil {
		byteCount, err = io.Copy(output, s.file)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byteCount, s.isReplaying = byteCount, false
	return uint64(byteCount), err
}

// newSpaceGuard returns a writer for the reply's content, which removes the copy before that content can fill the file system.
func (s *replySpool) newSpaceGuard() io.Writer {
	uncheckedBytes := spaceCheckIntervalBytes
	return writerFunc(func(data []byte) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if uncheckedBytes += len(data); uncheckedBytes >= spaceCheckIntervalBytes && s.file != nil && !s.isReplaying {
			uncheckedBytes = 0
			if freeBytes, err := vfs.GetFreeBytes(s.state.Name()); err == nil && freeBytes < minFreeBytes {
				s.closeFile(false)
			}
		}
		return nil
	})
}

// Write appends to the copy. It never fails, but removes a copy that it cannot continue.
func (s *replySpool) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byteCount += int64(len(data)); s.file != nil {
		if _, err := s.file.Write(data); err != nil || s.byteCount > maxSpoolBytes {
			s.closeFile(false)
		}
	}
	return len(data), nil
}

// closeFile requires mutex while the reply is being read.
func (s *replySpool) closeFile(keepsCopy bool) {
	if s.file != nil {
		if _, s.file = s.file.Close(), nil; !keepsCopy {
			_ = s.state.Remove(s.name)
		}
	}
}
