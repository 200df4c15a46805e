package agent

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file applies the plan of a push completely or not at all. A snapshot precedes the first change, and its removal is the commit.
// Until then an error, a failed check or a restart restores the files and the agent's records.

// runDiskStep runs one step of an installation that writes to the disk.
func (a *agent) runDiskStep(step func() error) error {
	if a.injectDiskFault != nil {
		if err := a.injectDiskFault(); err != nil {
			return err
		}
	}
	return step()
}

// installContent needs installMutex. It returns the saved receipt: success, or that of a push that is superseded or rolled back.
// After an error the path is unchanged, unless the error says otherwise. A check starts only before request.Deadline.
func (a *agent) installContent(ctx context.Context, request protocol.Request, verifiedName string, success protocol.Receipt) (_ protocol.Receipt, err error) {
	var deadline time.Time
	if request.Check.Command != "" {
		if deadline, err = a.waitForLocalDeadline(ctx, request); err != nil {
			return protocol.Receipt{}, err
		}
	}
	a.keepBase(verifiedName, request.Digest)
	a.evictBaseForUnpacking(request) // After a crash from here on, the repeat finds the verified archive.
	defer protocol.PruneDirectory(a.root, baseDirectory, a.BaseLimitBytes, 0)
	plan, err := a.planInstallation(request, verifiedName)
	defer plan.removeStagedFiles()
	if err != nil {
		return protocol.Receipt{}, err
	}
	if plan.isSuperseded {
		if success = (protocol.Receipt{Status: protocol.StatusSuperseded}); len(plan.pushedNames) == 0 {
			return success, nil
		}
	}
	previous, err := a.takeSnapshot(plan)
	if err != nil {
		return protocol.Receipt{}, fmt.Errorf("keep the previous version: %w", err)
	}
	if err = plan.applyChanges(); err == nil && request.Check.Command != "" {
		if !time.Now().Before(deadline) {
			err = errDeadlinePassed
		} else if failure, output := a.runCheck(ctx, request.Check); failure != "" {
			return a.rollBackPush(previous, failure, output), nil
		}
	}
	if err == nil {
		err = a.runDiskStep(func() error { return a.saveVersion(request, success) })
	}
	if err == nil {
		err = a.runDiskStep(a.dropSnapshot)
	}
	if err != nil {
		return protocol.Receipt{}, a.abortInstallation(previous, err)
	}
	return success, nil
}

// abortInstallation returns cause if the path is unchanged.
func (a *agent) abortInstallation(previous *snapshot, cause error) error {
	restoreErr := a.restoreSnapshot(previous)
	if dropErr := a.dropSnapshot(); restoreErr == nil {
		return errors.Join(cause, dropErr)
	}
	return fmt.Errorf("%s; the push may be installed in part, because the previous version is not completely restored: %w", cause.Error(), restoreErr)
}

// listRecordNames returns the agent's records that applyChanges writes.
func (p *installationPlan) listRecordNames() []string {
	names := listVersionNames(p.request, p.resolvedPath)
	for directory := range p.pushedNames {
		names = append(names, getDirectoryRecordName(directory))
	}
	if p.request.Operation != protocol.OperationPush {
		names = append(names, getArchiveRecordName(p.request.Path))
	}
	return names
}

// applyChanges makes the plan's changes durable, with the versions of their paths.
func (p *installationPlan) applyChanges() error {
	err := p.runDiskStep(func() error {
		_, err := p.raiseVersion(p.request, p.resolvedPath)
		return err
	})
	for directory, versions := range p.pushedNames {
		if err == nil {
			err = p.runDiskStep(func() error { return p.versions.saveVersions(directory, versions) })
		}
	}
	changedDirectories := map[string]bool{}
	for name := range p.changesByName { // Also those that exist, which the payload or a killed agent may have left unsynced.
		changedDirectories[path.Dir(name)] = true
	}
	for _, planned := range p.changes {
		isExchanged := false
		if err == nil && planned.moveToPin != "" {
			err = p.runDiskStep(func() error {
				if isExchanged = planned.isExchangeable && exchangeNames(p.root, planned.name, planned.moveToPin) == nil; isExchanged {
					return nil
				}
				return p.root.Rename(planned.name, planned.moveToPin) // Not every file system can exchange names.
			})
		}
		if err == nil && planned.kind != changeNone && !isExchanged {
			err = p.runDiskStep(func() error { return p.applyChange(planned) })
		}
	}
	for directory := range changedDirectories {
		if err == nil {
			err = p.runDiskStep(func() error { return protocol.SyncDirectory(p.root, directory) })
		}
	}
	if err == nil && p.request.Operation != protocol.OperationPush {
		err = p.runDiskStep(func() error { return p.recordInstalledArchive(p.request) })
	}
	if err == nil {
		_ = p.serveImage(p.request) // A check may pull it. The receipt reports an error.
	}
	return err
}

func (p *installationPlan) applyChange(planned *change) error {
	switch planned.kind {
	case changeWrite:
		return p.root.Rename(planned.stagedName, planned.name)
	case changeCreateDirectory:
		return p.root.Mkdir(planned.name, planned.file.Mode)
	default: // The move to its pin has removed it.
		return nil
	}
}
