package agent

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file frees the files that only save uplink: delta bases, and the bodies of failed pushes.

// failedPrefix starts the name, in partialDirectory, of the body of a failed push.
const failedPrefix = "failed-"

// archiveDirectory has, by path, the protocol.File of the latest directory or image push. No hard link shows that its base is installed.
const archiveDirectory = protocol.StateDirectory + "/archives"

func getArchiveRecordName(remotePath string) string {
	return path.Join(archiveDirectory, protocol.HashNames(remotePath))
}

func getFailedPrefix(remotePath string) string { return failedPrefix + protocol.HashNames(remotePath) }

// archiveRecord is the latest push to a directory or image.
type archiveRecord struct {
	protocol.File
	// ServedIndex identifies the index.json of the latest push from the gateways' registry. Any other could give an image a name that is not its sender's.
	ServedIndex protocol.Digest `cbor:",omitzero"`
}

func getFreeBytes(root *os.Root) (freeBytes int64, isKnown bool) {
	return getDirectoryFreeBytes(root, partialDirectory)
}

type cachedFile struct {
	name string
	info fs.FileInfo
}

// listCachedFiles returns the files with prefix whose removal frees space, oldest first.
func (a *agent) listCachedFiles(directory, prefix string) (files []cachedFile) {
	entries, _ := fs.ReadDir(a.root.FS(), directory)
	for _, entry := range entries {
		name := path.Join(directory, entry.Name())
		if info, err := a.root.Lstat(name); err == nil && strings.HasPrefix(entry.Name(), prefix) && !hasOtherLink(info) {
			files = append(files, cachedFile{name, info})
		}
	}
	slices.SortFunc(files, func(a, b cachedFile) int { return a.info.ModTime().Compare(b.info.ModTime()) })
	return files
}

func sumFileBytes(files []cachedFile) (byteCount int64) {
	for _, file := range files {
		byteCount += file.info.Size()
	}
	return byteCount
}

// evictFiles removes files, in their order, until it has freed byteCount bytes.
func (a *agent) evictFiles(files []cachedFile, byteCount int64) {
	for _, file := range files {
		if byteCount > 0 && a.root.Remove(file.name) == nil {
			byteCount -= file.info.Size()
		}
	}
}

func (a *agent) recordInstalledArchive(request protocol.Request) error {
	var file archiveRecord
	encoded, _ := a.root.ReadFile(getArchiveRecordName(request.Path))
	_ = wire.DecodeFile(encoded, &file) // Without a record, no image is served.
	if file.File = request.File; !request.Archive.Digest.IsZero() {
		image, _ := layout.FindInstalled(a.root, request.Path)
		file.ServedIndex = image.IndexDigest
	}
	return a.writeRecord(getArchiveRecordName(file.Path), wire.EncodeFile(file))
}

// listArchives returns the latest push to each directory or image that still exists.
func (a *agent) listArchives() (files []archiveRecord) {
	entries, _ := fs.ReadDir(a.root.FS(), archiveDirectory)
	for _, entry := range entries {
		var file archiveRecord
		if encoded, _ := a.root.ReadFile(path.Join(archiveDirectory, entry.Name())); wire.DecodeFile(encoded, &file) != nil {
			continue
		}
		if info, err := a.root.Stat(file.Path); err == nil && info.IsDir() {
			files = append(files, file)
		}
	}
	return files
}

// listUninstalledBases omits those of listArchives.
func (a *agent) listUninstalledBases() []cachedFile {
	isInstalled := map[string]bool{}
	for _, file := range a.listArchives() {
		isInstalled[file.Digest.String()] = true
	}
	return slices.DeleteFunc(a.listCachedFiles(baseDirectory, ""), func(file cachedFile) bool { return isInstalled[path.Base(file.name)] })
}

// limitBases keeps the bases that are not installed from taking more space than they leave free.
func (a *agent) limitBases() {
	if freeBytes, isKnown := getFreeBytes(a.root); isKnown && freeBytes < a.BaseLimitBytes {
		bases := a.listUninstalledBases()
		a.evictFiles(bases, (sumFileBytes(bases)-freeBytes)/2)
	}
}

// removeTemporaryFiles removes what a killed agent has left of protocol.WriteAtomically and of newVerifiedName.
func (a *agent) removeTemporaryFiles() {
	entries, _ := fs.ReadDir(a.root.FS(), partialDirectory)
	for _, entry := range entries {
		if protocol.IsTemporaryName(entry.Name()) || verifiedNamePattern.MatchString(entry.Name()) {
			_ = a.root.Remove(path.Join(partialDirectory, entry.Name())) // Otherwise it lasts for partialRetention.
		}
	}
}

// lockSpace lets installations run concurrently only if the disk has space for all of them.
func (a *agent) lockSpace(request protocol.Request) (unlock func()) {
	byteCount := request.Bytes + reserveStepBytes
	if request.Operation != protocol.OperationPush { // Its changed files are unpacked beside the archive.
		byteCount += request.Bytes
	}
	totalBytes, locker := a.requestedBytes.Add(byteCount), a.spaceMutex.RLocker()
	if freeBytes, isKnown := getFreeBytes(a.root); isKnown && freeBytes < totalBytes {
		locker = &a.spaceMutex
	}
	locker.Lock()
	return func() {
		a.requestedBytes.Add(-byteCount)
		locker.Unlock()
	}
}

// freeSpaceForPush evicts nothing if the rest of the body at bodyName and the request's file would still not fit.
func (a *agent) freeSpaceForPush(request protocol.Request, bodyName string) {
	freeBytes, isKnown := getFreeBytes(a.root)
	missingBytes, marginBytes := request.BodyBytes+request.Bytes-freeBytes, int64(reserveStepBytes)
	if info, err := a.root.Lstat(bodyName); err == nil {
		missingBytes -= info.Size()
	}
	if request.Operation != protocol.OperationPush { // Its changed files are unpacked beside the archive.
		marginBytes += request.Bytes
	}
	if !isKnown || missingBytes+marginBytes <= 0 {
		return
	}
	files := slices.Concat(a.listCachedFiles(partialDirectory, failedPrefix), a.listCachedFiles(baseDirectory, ""))
	files = slices.DeleteFunc(files, func(file cachedFile) bool {
		return slices.ContainsFunc(request.ListBases(), func(base protocol.Digest) bool { return path.Base(file.name) == base.String() })
	})
	if sumFileBytes(files) >= missingBytes {
		a.evictFiles(files, missingBytes+marginBytes)
	}
}

// freeSpaceForUnpacking is freeSpaceForPush for an archive that is on board, whose files need as much space as a single file of its size.
func (a *agent) freeSpaceForUnpacking(request protocol.Request, bodyName string) {
	request.Operation, request.Base = protocol.OperationPush, protocol.Digest{}
	a.freeSpaceForPush(request, bodyName)
}

// evictBaseForWholeFile removes the uninstalled base of a received delta if the delta's result does not fit, but a push of the whole file would.
func (a *agent) evictBaseForWholeFile(request protocol.Request) (isEvicted bool) {
	freeBytes, isKnown := getFreeBytes(a.root)
	if !isKnown || freeBytes >= request.Bytes {
		return false
	}
	requiredBytes := 2*request.Bytes + reserveStepBytes // The file may be incompressible.
	if request.Operation != protocol.OperationPush {
		requiredBytes += request.Bytes
	}
	files := slices.Concat(a.listCachedFiles(partialDirectory, failedPrefix), a.listUninstalledBases())
	index := slices.IndexFunc(files, func(file cachedFile) bool { return path.Base(file.name) == request.Base.String() })
	return index >= 0 && freeBytes+request.BodyBytes+sumFileBytes(files) >= requiredBytes && a.root.Remove(files[index].name) == nil
}

// evictBaseForUnpacking removes the base of an applied delta if the files of the resulting archive only fit without it.
func (a *agent) evictBaseForUnpacking(request protocol.Request) {
	if freeBytes, isKnown := getFreeBytes(a.root); isKnown && request.Operation != protocol.OperationPush {
		if files := a.listCachedFiles(baseDirectory, request.Base.String()); freeBytes+sumFileBytes(files) >= request.Bytes {
			a.evictFiles(files, request.Bytes+reserveBytes-freeBytes) // The margin covers the records and directories.
		}
	}
}

// freeSpaceAfterDeletion also removes the bodies of the failed pushes to remotePath.
func (a *agent) freeSpaceAfterDeletion(remotePath string) {
	bodies := a.listCachedFiles(partialDirectory, getFailedPrefix(remotePath))
	a.evictFiles(bodies, sumFileBytes(bodies))
	a.limitBases()
}
