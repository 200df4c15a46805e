package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// installedVersion is the record of a path. Receipt is zero until the file is installed.
type installedVersion struct {
	Version int64
	Digest  protocol.Digest
	Receipt protocol.Receipt
}

// getVersionName gives deletions, and each content of a directory, their own record. Those replace only single files.
func getVersionName(request protocol.Request) string {
	if request.Operation == protocol.OperationPushDirectory || request.Operation == protocol.OperationDelete {
		return path.Join(versionDirectory, protocol.HashNames(request.Path, request.Operation.GetName(), request.Digest.String(), strconv.FormatBool(request.IsRecursive)))
	}
	return path.Join(versionDirectory, protocol.HashNames(request.Path))
}

// findReceipt returns the zero receipt if the request is still to be installed.
func (a *agent) findReceipt(request protocol.Request, directories directoryVersions) protocol.Receipt {
	receipt := a.compareVersion(request)
	hasCheck := request.Check.Command != ""
	if hasCheck && (receipt.Status == 0 || receipt.Status == protocol.StatusSuperseded) {
		if rollback := a.findRollbackReceipt(request); rollback.Status != 0 {
			return rollback
		}
	}
	if receipt.Status == protocol.StatusSuperseded && request.Command.Port != 0 {
		return a.findCommandReceipt(request)
	} else if receipt.Status != 0 {
		return receipt
	}
	isOvertaken, err := a.isOvertaken(request, directories)
	if err != nil {
		return protocol.BuildFailure(err)
	}
	if isOvertaken {
		receipt.Status = protocol.StatusSuperseded
	} else if hasCheck && !a.IsExecutionAllowed {
		return protocol.BuildFailure(errExecutionNotAllowed)
	}
	return receipt
}

// isOvertaken reports whether a later job with another record has changed the request's path under either of its names, or a link on the way.
func (a *agent) isOvertaken(request protocol.Request, directories directoryVersions) (bool, error) {
	if isOvertaken, err := a.isNameOvertaken(request, directories); isOvertaken || err != nil {
		return isOvertaken, err
	}
	resolved, err := directories.resolver.resolveRequest(request)
	if err != nil {
		return false, err
	}
	if isMoved, err := directories.isRoutePushedLater(resolved, request.Version); isMoved || err != nil || resolved.name == request.Path {
		return isMoved, err
	}
	request.Path = resolved.name
	isOvertaken, err := a.isNameOvertaken(request, directories)
	return isOvertaken || a.compareVersion(request).Status == protocol.StatusSuperseded, err
}

// isNameOvertaken is isOvertaken for request.Path as it is written.
func (a *agent) isNameOvertaken(request protocol.Request, directories directoryVersions) (bool, error) {
	isPushedLater, err := directories.isPushedLater(request.Path, request.Version)
	return isPushedLater || a.isDeletedLater(request) || a.isAncestorReplacedLater(request), err
}

// isReplacedLater reports whether a file or an image with a higher version was pushed to name.
func (a *agent) isReplacedLater(name string, version int64) bool {
	return a.compareVersion(protocol.Request{File: protocol.File{Path: name}, Operation: protocol.OperationPush, Version: version}).Status == protocol.StatusSuperseded
}

// isAncestorReplacedLater reports whether a later job has pushed a file to an ancestor of the request's path, or an image whose layout has that path.
func (a *agent) isAncestorReplacedLater(request protocol.Request) bool {
	for name := path.Dir(request.Path); name != protocol.RootPath; name = path.Dir(name) {
		if !a.isReplacedLater(name, request.Version) {
			continue
		}
		if info, err := a.root.Stat(name); err != nil || !info.IsDir() {
			return true
		}
	}
	return request.Operation == protocol.OperationPush && a.isInLaterImage(request.Path, request.Version)
}

// isInLaterImage reports whether a file at name belongs to the layout of an image with a higher version.
func (a *agent) isInLaterImage(name string, version int64) bool {
	for directory := path.Dir(name); directory != protocol.RootPath; directory = path.Dir(directory) {
		if layout.IsLayoutName(strings.TrimPrefix(name, directory+"/")) && a.isReplacedLater(directory, version) {
			return true
		}
	}
	return false
}

// compareVersion returns the receipt that follows from the request's own record, or the zero receipt.
func (a *agent) compareVersion(request protocol.Request) protocol.Receipt {
	var installed installedVersion
	encoded, _ := a.root.ReadFile(getVersionName(request))
	switch err := wire.DecodeFile(encoded, &installed); {
	case errors.Is(err, wire.ErrUnknownFormat):
		return protocol.Receipt{Status: protocol.StatusFailed, Message: fmt.Sprintf("the agent's file %s: %v", getVersionName(request), err)}
	case err == nil && installed.Version == request.Version && installed.Digest == request.GetJobDigest():
		return installed.Receipt
	case err == nil && installed.Version > request.Version:
		return protocol.Receipt{Status: protocol.StatusSuperseded}
	default:
		return protocol.Receipt{}
	}
}

func (a *agent) saveVersion(request protocol.Request, receipt protocol.Receipt) error {
	return a.writeRecord(getVersionName(request), wire.EncodeFile(installedVersion{request.Version, request.GetJobDigest(), receipt}))
}

// listVersionNames returns the record of the request's path, and that of resolvedPath if a symbolic link makes it another.
func listVersionNames(request protocol.Request, resolvedPath string) []string {
	name := getVersionName(request)
	request.Path = resolvedPath
	return slices.Compact([]string{name, getVersionName(request)})
}

// raiseVersion precedes a change of the request's path, so that a crash after that change cannot admit an earlier job.
// If the change fails, the caller must call restore or restore a snapshot, because a job without an effect supersedes nothing.
func (a *agent) raiseVersion(request protocol.Request, resolvedPath string) (restore func(), err error) {
	previousRecords := map[string][]byte{}
	restore = func() {
		for name, previous := range previousRecords {
			if err := a.writeRecord(name, previous); err != nil {
				a.Logger.Warn("cannot restore the version of a path after a failed job", "path", request.Path, "error", err)
			}
		}
	}
	for _, name := range listVersionNames(request, resolvedPath) {
		previous, err := a.root.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			previous, err = wire.EncodeFile(installedVersion{}), nil
		}
		if err := cmp.Or(err, a.keepCommandRecord(name, previous)); err != nil {
			return restore, err
		}
		previousRecords[name] = previous
		if err := a.writeRecord(name, wire.EncodeFile(installedVersion{Version: request.Version, Digest: request.GetJobDigest()})); err != nil {
			return restore, err
		}
	}
	return restore, nil
}

// verifiedNamePattern matches the base names of newVerifiedName.
var verifiedNamePattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

func newVerifiedName() string { return path.Join(partialDirectory, rand.Text()) }

// linkVerifiedArchive returns a new link to the archive that an earlier attempt has built from the whole body at bodyName, or "".
func (a *agent) linkVerifiedArchive(request protocol.Request, bodyName string) (verifiedName string) {
	if request.IsConfined { // The archive may be another account's, of which the sender knows only the digest.
		return ""
	}
	if info, err := a.root.Lstat(bodyName); err != nil || min(info.Size(), request.Offset) < request.BodyBytes || request.Operation == protocol.OperationPush || !a.hasFinishedJob(request.After) || a.findUnverifiedState(request) != 0 {
		return ""
	}
	verifiedName = newVerifiedName()
	if a.root.Link(path.Join(baseDirectory, request.Digest.String()), verifiedName) != nil {
		return ""
	}
	if !a.hasDurableContent(verifiedName, request.Digest) {
		_ = a.root.Remove(verifiedName)
		return ""
	}
	return verifiedName
}

func (a *agent) installFile(ctx context.Context, request protocol.Request, writeContent func(io.Writer) error) (receipt protocol.Receipt, err error) {
	verifiedName := newVerifiedName()
	a.codecSlots <- struct{}{}
	err = protocol.WriteAtomically(a.root, partialDirectory, verifiedName, request.Mode, writeContent)
	if <-a.codecSlots; err != nil {
		return receipt, err
	}
	return a.installVerifiedFile(ctx, request, verifiedName)
}

func (a *agent) installVerifiedFile(ctx context.Context, request protocol.Request, verifiedName string) (receipt protocol.Receipt, err error) {
	defer func() { _ = a.root.Remove(verifiedName) }()
	a.installMutex.Lock()
	defer a.installMutex.Unlock()
	if receipt = a.findReceipt(request, a.newDirectoryVersions()); receipt.Status != 0 {
		return receipt, nil
	}
	if receipt.Status = protocol.StatusOK; request.Command.Port != 0 {
		receipt.Status = protocol.StatusCommandPending
	}
	if receipt, err = a.installContent(ctx, request, verifiedName, receipt); err != nil || receipt.Status != protocol.StatusCommandPending {
		return receipt, err
	}
	return a.tryCommand(ctx, request, time.Now().Add(commandTimeout))
}

func (a *agent) keepBase(name string, digest protocol.Digest) {
	baseName := path.Join(baseDirectory, digest.String())
	_ = a.root.Remove(baseName)
	if err := a.root.Link(name, baseName); err != nil {
		a.Logger.Warn("cannot keep a delta base", "digest", digest, "error", err)
	}
}
