package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	syncInterval = time.Second
	// requestDelay is how much later than a delta the request of its base may be read, although it was connected first.
	requestDelay = time.Second
)

type activePush struct {
	connection net.Conn
	request    protocol.Request
	// replaced is closed when a later connection has the same body.
	replaced, ended chan struct{}
}

// lockPartial closes an earlier connection for the same body, which a reboot of the spacecraft can leave half-open.
func (a *agent) lockPartial(name string, current *activePush) (unlock func()) {
	a.pushMutex.Lock()
	previous := a.pushes[name]
	a.pushes[name] = current
	a.pushMutex.Unlock()
	if previous != nil {
		close(previous.replaced)
		_ = previous.connection.Close()
		<-previous.ended
	}
	return func() {
		a.pushMutex.Lock()
		defer a.pushMutex.Unlock()
		if close(current.ended); a.pushes[name] == current {
			delete(a.pushes, name)
		}
	}
}

func (a *agent) receivePush(ctx context.Context, connection net.Conn, request protocol.Request) (receipt protocol.Receipt, err error) {
	name := path.Join(partialDirectory, protocol.HashNames(request.Path, fmt.Sprint(request.Version, request.Digest, request.Base, request.BodyBytes)))
	if request.Archive.OtherBases != (protocol.OtherBases{}) {
		name = path.Join(partialDirectory, protocol.HashNames(name, fmt.Sprint(request.ListBases())))
	}
	active := &activePush{connection, request, make(chan struct{}), make(chan struct{})}
	defer a.lockPartial(name, active)()
	unlockSpace := func() {}
	defer func() { unlockSpace() }() // It follows the closing of the files, which frees their space.
	failedName := path.Join(partialDirectory, getFailedPrefix(request.Path)+path.Base(name))
	_ = a.root.Rename(failedName, name) // It exists only for a retry.
	defer func() {
		if err != nil {
			_ = a.root.Rename(name, failedName)
		} else if receipt.Status == protocol.StatusOK || receipt.Status == protocol.StatusCommandFailed || receipt.Status == protocol.StatusCommandPending {
			a.limitBases()
		}
	}()
	a.installMutex.Lock()
	receipt = a.findReceipt(request, a.newDirectoryVersions())
	a.installMutex.Unlock()
	if receipt.Status == 0 {
		receipt = a.checkPlatform(request)
	}
	if receipt.Status != 0 {
		_ = a.root.Remove(name)
		return receipt, nil
	}
	if verifiedName := a.linkVerifiedArchive(request, name); verifiedName != "" { // The earlier attempt may have evicted the base.
		unlockSpace = a.lockSpace(request)
		a.freeSpaceForUnpacking(request, name)
		receipt, err = a.installVerifiedFile(ctx, request, verifiedName)
		return a.finishInstallation(request, name, receipt, err)
	}
	base, closeBase := a.waitForBase(ctx, active)
	defer closeBase()
	if base == nil && !request.Base.IsZero() {
		return protocol.Receipt{Status: protocol.StatusBaseMissing}, nil
	}
	protocol.PruneDirectory(a.root, partialDirectory, 0, partialRetention)
	a.freeSpaceForPush(request, name)
	body, err := protocol.OpenFile(a.root, name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return receipt, err
	}
	defer body.Close()
	if storedBytes, err := storeBody(body, connection, request); err != nil || storedBytes < request.BodyBytes || !a.hasFinishedJob(request.After) {
		return protocol.Receipt{Status: protocol.StatusIncomplete, Offset: storedBytes}, err
	}
	if stateID := a.findUnverifiedState(request); stateID != 0 {
		return protocol.Receipt{Status: protocol.StatusIncomplete, Offset: request.BodyBytes, StateID: stateID}, nil
	}
	unlockSpace = a.lockSpace(request)
	a.freeSpaceForPush(request, name) // The body may have taken several passes.
	if a.evictBaseForWholeFile(request) {
		_ = a.root.Remove(name)
		return protocol.Receipt{Status: protocol.StatusBaseMissing}, nil
	}
	writeContent := request.DecodeBody(io.NewSectionReader(body, 0, request.BodyBytes), base)
	receipt, err = a.installFile(ctx, request, func(output io.Writer) error {
		err := writeContent(output)
		if err == nil {
			closeBase() // An open file keeps its space.
		}
		return err
	})
	return a.finishInstallation(request, name, receipt, err)
}

// finishInstallation converts the result of an installation to that of its push, and removes the body unless a retry can use it.
func (a *agent) finishInstallation(request protocol.Request, bodyName string, receipt protocol.Receipt, err error) (protocol.Receipt, error) {
	if errors.Is(err, errDeadlinePassed) {
		return protocol.Receipt{Status: protocol.StatusExpired, Offset: request.BodyBytes, Message: "not installed: its lifetime ended before its check could start"}, nil
	} else if errors.Is(err, context.Canceled) { // The agent is stopping.
		return protocol.Receipt{Status: protocol.StatusIncomplete, Offset: request.BodyBytes}, nil
	}
	if errors.Is(err, errTimeQuery) || errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError)) {
		return protocol.Receipt{Offset: request.BodyBytes}, err // The body is kept, so that a retry after a full disk sends nothing.
	}
	if _ = a.root.Remove(bodyName); err != nil {
		receipt = protocol.Receipt{Status: protocol.StatusCorrupt, Message: fmt.Sprintf("%.2000s", err)}
	}
	if errors.Is(err, layout.ErrNotReproduced) {
		receipt.Status = protocol.StatusArchiveRejected
	}
	return receipt, nil
}

// storeBody writes input to body at request.Offset until either ends, and returns the length of body.
func storeBody(body *os.File, input io.Reader, request protocol.Request) (int64, error) {
	storedBytes, err := body.Seek(0, io.SeekEnd)
	if err != nil || storedBytes < request.Offset {
		return storedBytes, err
	}
	input = io.LimitReader(input, request.BodyBytes-request.Offset)
	chunk, offset, syncedAt := make([]byte, 256<<10), request.Offset, time.Now()
	for {
		byteCount, readErr := input.Read(chunk)
		writtenBytes, err := body.WriteAt(chunk[:byteCount], offset)
		if offset += int64(writtenBytes); time.Since(syncedAt) >= syncInterval {
			err, syncedAt = cmp.Or(err, body.Sync()), time.Now()
		}
		if err != nil || readErr != nil {
			return max(storedBytes, offset), err
		}
	}
}

// waitForBase is openBase, which it repeats after an earlier push that installs a missing base, if one is in progress.
func (a *agent) waitForBase(ctx context.Context, delta *activePush) (base io.ReaderAt, closeBase func()) {
	for _, delay := range []time.Duration{0, requestDelay} {
		if base, closeBase = a.openBase(delta.request); base != nil || delta.request.Base.IsZero() || sleep.For(ctx, delay) != nil {
			return base, closeBase
		}
		a.waitForBasePushes(delta)
	}
	return a.openBase(delta.request)
}

// waitForBasePushes returns once no earlier push of the base of delta is in progress, or delta is replaced.
func (a *agent) waitForBasePushes(delta *activePush) {
	a.pushMutex.Lock()
	pushes := slices.Collect(maps.Values(a.pushes))
	a.pushMutex.Unlock()
	for _, earlier := range pushes {
		if earlier.request.Digest == delta.request.Base && earlier.request.Version < delta.request.Version {
			select {
			case <-earlier.ended:
			case <-delta.replaced:
			}
		}
	}
}

// openBase returns the concatenation of the request's bases, or nil unless it finds them all.
func (a *agent) openBase(request protocol.Request) (base io.ReaderAt, closeBase func()) {
	var files []*os.File
	closeBase = func() {
		for _, file := range files {
			_ = file.Close()
		}
	}
	for _, digest := range slices.Backward(request.ListBases()) {
		file, byteCount := a.openVersion(digest, request.Path)
		if file == nil {
			closeBase()
			return nil, closeBase
		}
		if files = append(files, file); base == nil {
			base = file
		} else {
			base = delta.Concatenation{First: io.NewSectionReader(file, 0, byteCount), Rest: base}
		}
	}
	return base, closeBase
}

// openVersion returns nil unless it finds a file with digest, among the bases or at remotePath.
func (a *agent) openVersion(digest protocol.Digest, remotePath string) (_ *os.File, byteCount int64) {
	for _, name := range []string{path.Join(baseDirectory, digest.String()), remotePath} {
		if file, receipt, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}}); err == nil {
			if receipt.Digest == digest {
				return file, receipt.Bytes
			}
			_ = file.Close()
		}
	}
	return nil, 0
}
