package job

import (
	"bufio"
	"context"
	"io"
	"path"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file finds whether two jobs change the same files.

const (
	// maxDirectoryReadBytes limits the content of the pushed directories that one request reads.
	maxDirectoryReadBytes = 256 << 20
	// maxDirectoryNameBytes limits the memory for the paths of one of them.
	maxDirectoryNameBytes = 4 << 20
)

// pathSet maps each of its paths to true, and their other ancestors to false.
type pathSet map[string]bool

// addPath returns the length of the names that it has added.
func (s pathSet) addPath(name string) (addedBytes int) {
	for s[name], addedBytes = true, len(name); name != path.Dir(name); {
		name = path.Dir(name)
		if _, isPresent := s[name]; !isPresent {
			s[name], addedBytes = false, addedBytes+len(name)
		}
	}
	return addedBytes
}

// overlapsSet reports whether a path of s is at, above or below one of other.
func (s pathSet) overlapsSet(other pathSet) bool {
	for name, isMember := range s {
		if isOtherMember, isPresent := other[name]; isPresent && (isMember || isOtherMember) {
			return true
		}
	}
	return false
}

// pathReader reads the paths of pushed directories from the blob store, each once. It is safe for concurrent use.
type pathReader struct {
	service        *Service
	mutex          sync.Mutex
	remainingBytes int64
	pathsByFile    map[protocol.File]pathSet
}

func (s *Service) newPathReader() *pathReader {
	return &pathReader{service: s, remainingBytes: maxDirectoryReadBytes, pathsByFile: map[protocol.File]pathSet{}}
}

// findOverlap gives changePossible if the files of a directory would decide, and are unknown.
func (r *pathReader) findOverlap(ctx context.Context, t, other *Transfer) changeCertainty {
	if !isAtOrBelow(t.Request.Path, other.Request.Path) && !isAtOrBelow(other.Request.Path, t.Request.Path) {
		return changeNone
	}
	switch paths, otherPaths := r.listPaths(ctx, t), r.listPaths(ctx, other); {
	case paths == nil || otherPaths == nil:
		return changePossible
	case paths.overlapsSet(otherPaths):
		return changeCertain
	default:
		return changeNone
	}
}

// listPaths returns the files of a pushed directory, or nil if they cannot be read. Any other job has its one path.
func (r *pathReader) listPaths(ctx context.Context, t *Transfer) pathSet {
	if t.Request.Operation != protocol.OperationPushDirectory {
		paths := pathSet{}
		paths.addPath(t.Request.Path)
		return paths
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	paths, isKnown := r.pathsByFile[t.Request.File]
	if !isKnown && !t.Content.Blob.IsZero() && t.Content.Bytes <= r.remainingBytes {
		r.remainingBytes -= t.Content.Bytes
		paths = r.service.readDirectoryPaths(ctx, t)
		r.pathsByFile[t.Request.File] = paths
	}
	return paths
}

// readDirectoryPaths returns nil after any error, because the store need not have the content of a job that has ended.
func (s *Service) readDirectoryPaths(ctx context.Context, t *Transfer) pathSet {
	content, err := s.Blobs.OpenBlob(ctx, t.scope.Customer, t.Content.Blob)
	if err != nil {
		return nil
	}
	var paths pathSet
	readBatch := func(input io.Reader) error {
		paths = parseBatchPaths(bufio.NewReader(io.LimitReader(input, t.Content.Bytes)), t.Request.Path)
		return nil
	}
	if t.Content.IsCompressed {
		_ = protocol.Decompress(content, readBatch) // paths is nil after an error.
	} else {
		_ = readBatch(content)
	}
	return paths
}

// parseBatchPaths returns the paths that a batch has in directory, or nil if it is invalid or has too many.
func parseBatchPaths(batch io.Reader, directory string) pathSet {
	for paths, nameBytes := (pathSet{}), 0; nameBytes <= maxDirectoryNameBytes; {
		entry, err := protocol.ReadMessage[protocol.Receipt](batch)
		if err == nil && entry.Status == protocol.StatusEnd {
			if len(paths) == 0 {
				paths.addPath(directory)
			}
			return paths
		}
		name, pathErr := protocol.CleanPath(entry.Path)
		if _, copyErr := io.CopyN(io.Discard, batch, entry.Bytes); err != nil || pathErr != nil || copyErr != nil {
			return nil
		}
		nameBytes += paths.addPath(path.Join(directory, name))
	}
	return nil
}
