package filetransfer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const maxConcurrentInstallations = 16

// fileState is what this machine has of a file.
type fileState uint8

const (
	stateEmpty   fileState = iota // no content has arrived
	statePartial                  // the partial file has the content up to Offset
	stateUnnamed                  // the partial file is complete, and NameError says why it could not get its name
	stateStored
	stateLost // content that had arrived has changed on this machine
)

// pulledFile is the latest entry for a path, without its Data. Its Offset follows that Data.
// After a failure, it keeps the description and State of the content that an earlier reply has brought.
type pulledFile struct {
	protocol.PullEntry
	State     fileState `cbor:",omitempty"`
	NameError string    `cbor:",omitempty"`
	// IsFromEarlierReply says that the current reply has no entry for the path yet.
	IsFromEarlierReply bool `cbor:",omitempty"`
	// PresentBytes is the start of the content that the local file had. KeptSuffix, unless empty, ends the new name of a local file that had other content.
	PresentBytes int64  `cbor:",omitempty"`
	KeptSuffix   string `cbor:",omitempty"`
}

type fileKey struct {
	sourceIndex int
	path        string
}

// pullStore writes the entries of a pull to a local directory, which may be renamed meanwhile. Storing an entry again changes nothing.
// A file is written to a hidden partial file, and gets its name once its digest is verified. A pullStore is not safe for concurrent use.
type pullStore struct {
	Directory
	// id identifies the pull on this machine.
	id, target, absolutePath string
	sources                  []PullSource
	lock                     *os.File
	// current is the file of the latest entry. partial is its partial file, or nil if it needs no write.
	current *pulledFile
	partial *os.File
	// neededBytes is the length of the start of partial that the gateways may no longer have.
	neededBytes                  int64
	announcedBytes, writtenBytes int64
	collisions                   collisionGuard
	// installations own their pulledFile until they end.
	installations errgroup.Group
	files         map[fileKey]*pulledFile

	errMutex sync.Mutex
	// installationErr is the first storage error of installations.
	installationErr error
}

func openPullStore(clusterID, target string, sources []PullSource, localDirectory string) (_ *pullStore, err error) {
	s := &pullStore{target: target, sources: sources, files: map[fileKey]*pulledFile{}}
	if s.absolutePath, err = filepath.Abs(localDirectory); err != nil {
		return nil, err
	}
	key := []string{"pull", clusterID, target, s.absolutePath}
	for _, source := range sources {
		key = append(key, source.RemotePath, source.LocalName)
	}
	s.id = protocol.HashNames(key...)
	s.installations.SetLimit(maxConcurrentInstallations)
	if s.root, err = os.OpenRoot(localDirectory); err != nil {
		return nil, err
	}
	if s.lock, err = openLockedFile(s.root, s.getLockName()); err != nil {
		if s.Close(); errors.Is(err, errLocked) {
			err = fmt.Errorf("another pull of %s:%s is writing to %s; wait for it or stop it", target, sources[0].RemotePath, localDirectory)
		}
		return nil, err
	}
	return s, nil
}

func (s *pullStore) getLockName() string { return ".passvpn-lock-" + s.id[:16] }

// openLockedFile returns the locked file that name refers to.
func openLockedFile(directory *os.Root, name string) (*os.File, error) {
	for {
		file, err := protocol.OpenFile(directory, name, os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			return nil, err
		}
		lockErr := lockFile(file)
		locked, statErr := file.Stat()
		named, nameErr := directory.Stat(name)
		if errors.Is(nameErr, fs.ErrNotExist) {
			nameErr = nil // The lock's previous holder has removed the file.
		}
		if err = cmp.Or(lockErr, statErr, nameErr); err == nil && os.SameFile(locked, named) {
			return file, nil
		}
		if _ = file.Close(); err != nil {
			return nil, err
		}
	}
}

func (s *pullStore) close() {
	_, _, _, _ = s.installations.Wait(), s.partial.Close(), s.root.Remove(s.getLockName()), s.lock.Close()
	s.Close()
}

func (s *pullStore) getLocalName(file *pulledFile) string {
	return path.Join(s.sources[file.SourceIndex].LocalName, LocalizePath(file.Path))
}

func (s *pullStore) getRemotePath(file *pulledFile) string {
	return path.Join(s.sources[file.SourceIndex].RemotePath, file.Path)
}

// getPartialName is inside a pulled directory, which may be a file system of its own.
func (s *pullStore) getPartialName(file *pulledFile) string {
	name := ".passvpn-" + protocol.HashNames(s.id, s.getLocalName(file))[:16]
	if file.Path == protocol.RootPath {
		return name
	}
	return path.Join(s.sources[file.SourceIndex].LocalName, name)
}

func (s *pullStore) getMarkerPath(source PullSource) string {
	return path.Join(source.LocalName, getMarkerName(s.target, source.RemotePath, filepath.Join(s.absolutePath, source.LocalName)))
}

func (s *pullStore) removeMarkers() {
	for _, source := range s.sources {
		if !source.IsAppending { // Its repeat must write to the same directory.
			_ = s.root.Remove(s.getMarkerPath(source)) // Most sources have none.
		}
	}
}

// hashFile returns the digest of the first byteCount bytes of name, or the zero digest if it has fewer.
func (s *pullStore) hashFile(name string, byteCount int64) protocol.Digest {
	file, err := protocol.OpenForReading(s.root, name)
	if err != nil {
		return protocol.Digest{}
	}
	defer file.Close()
	digest, readBytes, err := protocol.CopyWithDigest(io.Discard, io.LimitReader(file, byteCount))
	if err != nil || readBytes != byteCount {
		return protocol.Digest{}
	}
	return digest
}

func (s *pullStore) isStored(file *pulledFile) bool {
	info, err := s.root.Lstat(s.getLocalName(file))
	return err == nil && info.Mode().IsRegular() && info.Size() == file.Bytes && s.hashFile(s.getLocalName(file), file.Bytes) == file.Digest
}

// restoreFiles takes the result of an earlier syncFiles, checks it against the directory, and installs each complete partial file.
func (s *pullStore) restoreFiles(files []pulledFile) {
	for index := range files {
		file := &files[index]
		s.files[fileKey{file.SourceIndex, file.Path}] = file
		if info, err := s.root.Stat(s.getPartialName(file)); file.State == statePartial && (err != nil || info.Size() < file.Offset) || file.State == stateStored && !s.isStored(file) {
			file.State = stateLost
		} else if file.State == stateStored && !file.IsFromEarlierReply {
			_ = s.collisions.createFile(s.root, s.getLocalName(file), func() error { return nil })
		}
	}
	for index := range files {
		if files[index].State == stateUnnamed {
			_ = s.installFile(&files[index], nil) // After an error, the file keeps its state.
		}
	}
}

// endReply follows syncFiles, and precedes the entries of another reply.
func (s *pullStore) endReply() {
	for _, file := range s.files {
		file.IsFromEarlierReply = true
	}
	_ = s.partial.Close()
	s.current, s.partial, s.announcedBytes, s.writtenBytes = nil, nil, 0, 0
	s.collisions.groups.Clear()
}

// storeEntry fails for a malformed entry, or with an error of isLocalError, after which another pullStore can store the same entry.
func (s *pullStore) storeEntry(entry protocol.PullEntry) error {
	key, data, dataOffset := fileKey{entry.SourceIndex, entry.Path}, entry.Data, entry.Offset
	if key.sourceIndex < 0 || key.sourceIndex >= len(s.sources) || !fs.ValidPath(key.path) || dataOffset < 0 || s.current != nil && s.files[key] != s.current {
		return fmt.Errorf("%w: an unexpected entry has source %d, path %q and offset %d", wire.ErrMalformed, key.sourceIndex, key.path, dataOffset)
	}
	if entry.Data, entry.Offset = nil, dataOffset+int64(len(data)); entry.Kind != protocol.EntryChunk && entry.Kind != protocol.EntryFile {
		return s.storeStatus(key, entry)
	}
	if s.current == nil {
		if err := s.startFile(key, entry, dataOffset); err != nil {
			return err
		}
		s.neededBytes, s.announcedBytes, s.writtenBytes = dataOffset, s.announcedBytes+entry.Bytes, s.writtenBytes+dataOffset
	}
	file, partial := s.current, s.partial
	if file.PullEntry, s.writtenBytes = entry, s.writtenBytes+int64(len(data)); partial != nil {
		if _, err := partial.WriteAt(data, dataOffset); err != nil {
			_ = partial.Truncate(s.neededBytes) // The file would otherwise keep the disk full.
			return err
		}
	}
	if entry.Kind == protocol.EntryFile {
		s.current, s.partial = nil, nil
		s.installations.Go(func() error {
			err := s.installFile(file, partial)
			s.errMutex.Lock()
			defer s.errMutex.Unlock()
			s.installationErr = cmp.Or(s.installationErr, err)
			return nil
		})
	}
	return s.getInstallationError()
}

func (s *pullStore) getInstallationError() error {
	s.errMutex.Lock()
	defer s.errMutex.Unlock()
	return s.installationErr
}

// startFile opens the partial file, unless the destination has the content. A second copy might not fit.
func (s *pullStore) startFile(key fileKey, entry protocol.PullEntry, dataOffset int64) (err error) {
	s.current = &pulledFile{PullEntry: entry, State: stateStored, KeptSuffix: cmp.Or(s.files[key], &pulledFile{}).KeptSuffix}
	if s.files[key] = s.current; s.isStored(s.current) {
		s.current.PresentBytes = entry.Bytes
		return nil
	}
	s.current.State = statePartial
	_ = s.root.MkdirAll(path.Dir(s.getPartialName(s.current)), 0o755) // The user may have removed it since its entry. OpenFile reports a failure.
	if s.partial, err = protocol.OpenFile(s.root, s.getPartialName(s.current), os.O_RDWR|os.O_CREATE, 0o666); err != nil {
		return err
	}
	return s.copyLocalPrefix(dataOffset)
}

// storeStatus stores an entry without content.
func (s *pullStore) storeStatus(key fileKey, entry protocol.PullEntry) error {
	if earlier := s.files[key]; earlier != nil && earlier.IsFromEarlierReply && earlier.State != stateLost { // Its content may be the only copy.
		earlier.Kind, earlier.Message, earlier.IsFromEarlierReply = entry.Kind, entry.Message, false
	} else {
		s.files[key] = &pulledFile{PullEntry: entry}
		_, _ = s.partial.Close(), s.root.Remove(s.getPartialName(s.files[key])) // Only a file that has changed has one.
		s.current, s.partial = nil, nil
	}
	if entry.Kind != protocol.EntryDirectory {
		return nil
	}
	source := s.sources[key.sourceIndex]
	err := s.root.MkdirAll(source.LocalName, 0o755)
	if err == nil && source.NeedsMarker {
		err = s.root.WriteFile(s.getMarkerPath(source), nil, 0o666)
	}
	return cmp.Or(err, protocol.SyncDirectory(s.root, "."))
}

// installFile closes partial unless that is nil, and gives a file its name, mode and time. An error of that name becomes the file's status.
func (s *pullStore) installFile(file *pulledFile, partial *os.File) error {
	name, contentName := s.getLocalName(file), s.getPartialName(file)
	if partial != nil {
		if err := cmp.Or(partial.Truncate(file.Bytes), partial.Sync(), partial.Close()); err != nil {
			return err
		}
	}
	if file.State == stateStored {
		_, contentName = s.root.Remove(contentName), name // An earlier reply may have left a partial file.
	} else if s.hashFile(contentName, file.Bytes) != file.Digest {
		file.State, _ = stateLost, s.root.Remove(contentName)
		return nil
	}
	if info, err := s.root.Stat(contentName); err == nil {
		// The read bits show the umask. Some file systems have no modes or times.
		_ = s.root.Chmod(contentName, info.Mode()&0o666|info.Mode()>>2&file.Mode&0o111)
	}
	if file.ModifiedAt != nil {
		_ = s.root.Chtimes(contentName, time.Time{}, time.Unix(0, *file.ModifiedAt))
	}
	err := s.collisions.createFile(s.root, name, func() error {
		if s.sources[file.SourceIndex].IsAppending && contentName != name {
			if err := s.keepReplacedFile(file); err != nil {
				return err
			}
		}
		return protocol.RenameDurably(s.root, contentName, name)
	})
	if err == nil || contentName == name && !isStorageError(err) {
		file.State = stateStored
		return nil
	} else if isStorageError(err) {
		return err
	}
	file.State, file.NameError = stateUnnamed, err.Error()
	return nil
}

// syncFiles makes all stored entries durable, and returns the state of each file.
func (s *pullStore) syncFiles() (files []pulledFile, err error) {
	if _ = s.installations.Wait(); s.partial != nil {
		s.neededBytes, err = s.current.Offset, cmp.Or(s.partial.Sync(), protocol.SyncDirectory(s.root, path.Dir(s.getPartialName(s.current))))
	}
	for _, file := range s.files {
		files = append(files, *file)
	}
	return files, cmp.Or(s.getInstallationError(), err)
}

// The methods below follow syncFiles.

func (s *pullStore) hasLostFiles() bool {
	for _, file := range s.files {
		if file.State == stateLost && !file.IsFromEarlierReply {
			return true
		}
	}
	return false
}

func (s *pullStore) countBytes() (byteCount int64) {
	for _, file := range s.files {
		if file.State != stateEmpty && file.State != stateLost {
			byteCount += file.Offset
		}
	}
	return byteCount
}

// listDownloads returns the result of a complete reply, and removes the partial files that it has not continued. Each Download is based on common.
func (s *pullStore) listDownloads(common Download) []Download {
	downloads := make([]Download, len(s.sources))
	for index, source := range s.sources {
		downloads[index] = common
		downloads[index].Path, downloads[index].LocalPath = source.RemotePath, filepath.Join(s.root.Name(), source.LocalName)
	}
	for key, file := range s.files {
		download, omission := &downloads[key.sourceIndex], Omission{s.getRemotePath(file), s.describeOmission(file)}
		if file.KeptSuffix != "" {
			download.Replaced = append(download.Replaced, ReplacedFile{omission.Path, path.Base(s.getLocalName(file)) + file.KeptSuffix})
		}
		switch {
		case file.IsFromEarlierReply && file.State != stateUnnamed:
			if delete(s.files, key); file.State == statePartial {
				_ = s.root.Remove(s.getPartialName(file))
			}
			continue
		case file.Kind == protocol.EntryFile && file.State == stateStored:
			download.FileCount, download.Bytes, download.Digest = download.FileCount+1, download.Bytes+file.Bytes, file.Digest
			download.NewBytes += file.Bytes - file.PresentBytes
		case file.Kind == protocol.EntrySkipped:
			download.Skipped = append(download.Skipped, omission)
		case file.Kind != protocol.EntryDirectory:
			download.Failed = append(download.Failed, omission)
		}
		download.IsDirectory = download.IsDirectory || file.Kind == protocol.EntryDirectory || file.Path != protocol.RootPath
	}
	for _, download := range downloads {
		slices.SortFunc(download.Replaced, func(a, b ReplacedFile) int { return cmp.Compare(a.Path, b.Path) })
		for _, omissions := range [][]Omission{download.Failed, download.Skipped} {
			slices.SortFunc(omissions, func(a, b Omission) int { return cmp.Compare(a.Path, b.Path) })
		}
	}
	return downloads
}

func (s *pullStore) describeOmission(file *pulledFile) string {
	message, partialPath := file.NameError, s.GetLocation(s.getPartialName(file))
	if file.Message != "" {
		message = protocol.Receipt{Message: file.Message}.BuildError().Error()
	}
	switch file.State {
	case stateStored:
		return message + "; the local file has the content of an earlier reply"
	case statePartial, stateUnnamed:
		return fmt.Sprintf("%s; the %d bytes that have arrived are in %s", message, file.Offset, partialPath)
	default:
		return message
	}
}

// isLocalError reports whether err is that of a file system.
func isLocalError(err error) bool {
	return errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError))
}

// isStorageError reports whether err is a fault of a local file system, such as a full disk, after which the same reply can be stored.
// A name that cannot be created is none, because it would fail each repeat, even once the payload has renamed the file.
func isStorageError(err error) bool {
	nameErrs := []error{fs.ErrExist, syscall.EISDIR, syscall.ENOTDIR, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ}
	return errors.As(err, new(syscall.Errno)) && isLocalError(err) && !slices.ContainsFunc(nameErrs, func(nameErr error) bool { return errors.Is(err, nameErr) })
}
