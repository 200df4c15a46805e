package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Destination is a directory or a bucket. It is safe for concurrent use, also by several processes.
// Its methods fail with fs.ErrInvalid for a name that it cannot store.
type Destination interface {
	// FindDigest returns the SHA-256 of the file at name, or the zero digest if that is unknown.
	FindDigest(ctx context.Context, name string) (digest protocol.Digest, isPresent bool, err error)
	// HasModificationTime reports whether the file at name has the time that CreateFile gives it for header.
	HasModificationTime(ctx context.Context, name string, header protocol.Receipt) (bool, error)
	// CreateFile stores header.Bytes of content durably at name. If reading content fails, it stores nothing.
	// No read of content outlasts the call.
	// It replaces nothing: if name exists, it fails with fs.ErrExist.
	CreateFile(ctx context.Context, name string, header protocol.Receipt, content io.Reader) error
	// GetLocation returns the path or URL of name.
	GetLocation(name string) string
}

// ErrConcurrentChange reports that CreateFile has met another request for its name, and may succeed when it is repeated.
var ErrConcurrentChange = errors.New("another request has changed the name meanwhile")

// OriginRecorder records from which stream each file of a Destination came.
type OriginRecorder interface {
	// CreateFileWithOrigin is CreateFile, and stores origin with the file.
	CreateFileWithOrigin(ctx context.Context, name, origin string, header protocol.Receipt, content io.Reader) error
	// FindOrigin returns the origin of the file at name, and the TransferID of its header. Either can be "".
	FindOrigin(ctx context.Context, name string) (origin, transferID string, err error)
}

// StoredFile is a file that a destination has confirmed.
type StoredFile struct {
	protocol.File
	// Stream has the start of the file. LastPart is set for a file of several streams.
	Stream, LastPart Stream
	Location         string
	// WrittenAt is the cluster time of the file's last modification, or 0 if that is unknown.
	WrittenAt fleet.Time
	// OriginID is the stream from which an OriginRecorder had the file already, or "".
	OriginID string
	// IsCreated says that the destination did not have the file before.
	IsCreated bool
	// IsFromOwnParts says that OriginID is one of the file's parts, so that an earlier collector was interrupted before it had finished them.
	IsFromOwnParts bool
	// TransferIDs are those of the file's parts.
	TransferIDs []string
	// FormatError, unless nil, says why the stream is not in the agent's format. The file then has the stream's bytes.
	FormatError error
}

const (
	// maxStoreAttempts allows for a conflict at each result of listCandidateNames.
	maxStoreAttempts = 6
	// maxFallbackRunes keeps a file name with its digest and time below 255 bytes.
	maxFallbackRunes = 48
)

// destinationError has no Unwrap, because its cause may wrap io.EOF, which stands for an incomplete copy.
type destinationError struct {
	cause error
	// isNameConflict says that another attempt selects another name, finds the file stored, or finds the name free.
	isNameConflict bool
}

func (e *destinationError) Error() string { return e.cause.Error() }

// retryAfterNameConflict repeats store, which must read its content from the start.
func retryAfterNameConflict(store func() error) (err error) {
	for range maxStoreAttempts {
		err = store()
		if failure, hasFailed := errors.AsType[*destinationError](err); !hasFailed || !failure.isNameConflict {
			break
		}
	}
	return err
}

// unportablePattern matches what exFAT, NTFS or an object store does not take in a name.
var unportablePattern = regexp.MustCompile(`[\x00-\x1f"*:<>?\\|]|[. ]$`)

// listCandidateNames returns PAYLOAD/PATH, that name with the start of the file's digest, and with its modification time too.
// Then follow the last two for a short name directly in PAYLOAD.
func listCandidateNames(payload string, header protocol.Receipt) []string {
	baseName := []rune(unportablePattern.ReplaceAllString(path.Base(header.Path), "_"))
	shortName := protocol.HashNames(header.Path)[:8] + "-" + string(baseName[max(len(baseName)-maxFallbackRunes, 0):])
	names := []string{path.Join(payload, header.Path)}
	for _, name := range []string{header.Path, shortName} {
		for _, infix := range []string{formatDigest(header), formatVersion(header)} {
			extension := path.Ext(name)
			names = append(names, path.Join(payload, strings.TrimSuffix(name, extension)+infix+extension))
		}
	}
	return names
}

func formatDigest(header protocol.Receipt) string { return "." + header.Digest.String()[:16] }

func formatVersion(header protocol.Receipt) string {
	return formatDigest(header) + header.GetModificationTime().Format(".20060102T150405.999999999Z")
}

// findFile takes a file with equal content for header's only if it has the same modification time, as a retransmission does.
// The time in a name outlasts a touch of its file, and a store that drops times.
func (c *Collector) findFile(ctx context.Context, name string, header protocol.Receipt) (isPresent, isSame bool, err error) {
	digest, isPresent, err := c.Destination.FindDigest(ctx, name)
	if isSame = err == nil && isPresent && digest == header.Digest; isSame && !header.GetModificationTime().IsZero() && !strings.Contains(name, formatVersion(header)) {
		isSame, err = c.Destination.HasModificationTime(ctx, name, header)
	}
	return isPresent, isSame, err
}

// selectName returns the first candidate name that is free, or that has the file.
func (c *Collector) selectName(ctx context.Context, stream Stream, header protocol.Receipt) (name string, isStored bool, err error) {
	var errs []error
	for _, name = range listCandidateNames(stream.Payload, header) {
		if rejection, isRejected := c.rejectedNames.Load(name); isRejected {
			errs = append(errs, rejection.(error))
			continue
		}
		switch isPresent, isSame, err := c.findFile(ctx, name, header); {
		case errors.Is(err, fs.ErrInvalid):
			errs = append(errs, err)
		case err != nil:
			return name, false, &destinationError{cause: err}
		case !isPresent || isSame:
			return name, isPresent, nil
		default:
			errs = append(errs, fmt.Errorf("%s exists with other content or another modification time", c.Destination.GetLocation(name)))
		}
	}
	return name, false, &destinationError{cause: errors.Join(errs...)}
}

// FindStoredFile reports whether Destination has the file of header, from stream's payload. The file's Stream has the ID of its origin.
func (c *Collector) FindStoredFile(ctx context.Context, stream Stream, header protocol.Receipt) (file StoredFile, isStored bool, err error) {
	file, _, isStored, err = c.describeFile(ctx, stream, header)
	file.Stream.ID = file.OriginID
	return file, isStored, err
}

// storeFile fails with a *destinationError, or with the error of content.
func (c *Collector) storeFile(ctx context.Context, stream Stream, header protocol.Receipt, content io.Reader) (StoredFile, error) {
	return c.createFile(ctx, stream, header, func(name string) (destinationErr, contentErr error) {
		input := &errorRecorder{Reader: content}
		if c.Origins != nil {
			destinationErr = c.Origins.CreateFileWithOrigin(ctx, name, getSourceID(stream.ID), header, input)
		} else {
			destinationErr = c.Destination.CreateFile(ctx, name, header, input)
		}
		if input.err.Load() != nil {
			contentErr = *input.err.Load()
		}
		return destinationErr, contentErr
	})
}

// describeFile is selectName, and also returns the file at that name.
func (c *Collector) describeFile(ctx context.Context, stream Stream, header protocol.Receipt) (file StoredFile, name string, isStored bool, err error) {
	name, isStored, err = c.selectName(ctx, stream, header)
	file = StoredFile{File: header.File, Stream: stream, WrittenAt: header.GetWriteTime(), Location: c.Destination.GetLocation(name)}
	if isStored && c.Origins != nil {
		var transferID string
		if file.OriginID, transferID, err = c.Origins.FindOrigin(ctx, name); err != nil {
			return file, name, false, &destinationError{cause: err}
		}
		file.IsFromOwnParts = file.OriginID != "" && transferID != "" && transferID == header.TransferID
	}
	return file, name, isStored, err
}

// createFile calls create with a free name, unless the destination has the file.
func (c *Collector) createFile(ctx context.Context, stream Stream, header protocol.Receipt, create func(name string) (destinationErr, contentErr error)) (StoredFile, error) {
	// The mutex avoids name conflicts within this collector, also on a file system that ignores case.
	location := strings.ToLower(c.Destination.GetLocation(path.Join(stream.Payload, header.Path)))
	mutex := &c.nameMutexes[byte(crc32.ChecksumIEEE([]byte(location)))]
	mutex.Lock()
	defer mutex.Unlock()
	defer cmp.Or(c.PathLocks, &c.ownPathLocks).lockPath(location)()
	file, name, isStored, err := c.describeFile(ctx, stream, header)
	if err != nil || isStored {
		return file, err
	}
	err, contentErr := create(name)
	switch {
	case contentErr != nil:
		return file, contentErr
	case err == nil:
		file.IsCreated = true
		return file, nil
	case errors.Is(err, fs.ErrInvalid):
		c.rejectedNames.Store(name, err)
	case errors.Is(err, fs.ErrExist):
		// A second conflict means that FindDigest cannot see what has the name, such as a directory in SeaweedFS.
		if _, isRepeat := c.conflictingNames.LoadOrStore(name, nil); isRepeat {
			c.rejectedNames.Store(name, err)
		}
	}
	return file, &destinationError{err, errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrInvalid) || errors.Is(err, ErrConcurrentChange)}
}

// errorRecorder keeps the first read error, which a destination may not return unchanged.
type errorRecorder struct {
	io.Reader
	err atomic.Pointer[error]
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if err == nil || errors.Is(err, io.EOF) {
		return byteCount, err
	}
	r.err.CompareAndSwap(nil, &err)
	return byteCount, hideCause(err) // An S3 client takes io.ErrUnexpectedEOF for a short last part.
}
