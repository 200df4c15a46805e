package agent

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file frees the files that only save uplink: delta bases, and the bodies of failed pushes.

// failedPrefix starts the name, in partialDirectory, of the body of a failed push.
const failedPrefix = "failed-"

func getFailedPrefix(remotePath string) string { return failedPrefix + protocol.HashNames(remotePath) }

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

// limitBases keeps the bases that are not installed from taking more space than they leave free.
func (a *agent) limitBases() {
	if freeBytes, isKnown := getFreeBytes(a.root); isKnown && freeBytes < a.BaseLimitBytes {
		bases := a.listCachedFiles(baseDirectory, "")
		a.evictFiles(bases, (sumFileBytes(bases)-freeBytes)/2)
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
	files = slices.DeleteFunc(files, func(file cachedFile) bool { return path.Base(file.name) == request.Base.String() })
	if sumFileBytes(files) >= missingBytes {
		a.evictFiles(files, missingBytes+marginBytes)
	}
}

// freeSpaceAfterDeletion also removes the bodies of the failed pushes to remotePath.
func (a *agent) freeSpaceAfterDeletion(remotePath string) {
	bodies := a.listCachedFiles(partialDirectory, getFailedPrefix(remotePath))
	a.evictFiles(bodies, sumFileBytes(bodies))
	a.limitBases()
}
