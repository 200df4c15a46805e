package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file runs the check of a push. The push counts as installed only once the check has passed, and until then a restart rolls it back.

// getRollbackName has the receipt of a rollback, because the record of the path returns to the previous version.
func getRollbackName(request protocol.Request) string {
	return path.Join(versionDirectory, protocol.HashNames(getVersionName(request), "rollback", fmt.Sprint(request.Version, request.GetJobDigest(), request.Check.Round)))
}

// findRollbackReceipt returns the zero receipt unless this round of the request has been rolled back.
func (a *agent) findRollbackReceipt(request protocol.Request) (receipt protocol.Receipt) {
	encoded, err := a.root.ReadFile(getRollbackName(request))
	if err == nil {
		err = wire.DecodeFile(encoded, &receipt)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return protocol.BuildFailure(fmt.Errorf("the agent's file %s: %w", getRollbackName(request), err))
	}
	return receipt
}

// runCheck returns "" if the check passes.
func (a *agent) runCheck(ctx context.Context, check protocol.Check) (failure string, output []byte) {
	var stdout, stderr outputTail
	if result := a.executeWithOutput(ctx, []string{"sh", "-c", check.Command}, check.Timeout, &stdout, &stderr); !result.IsSuccess() {
		return "the check failed: " + result.DescribeEnding(), formatCheckOutput(stdout, stderr)
	}
	return "", nil
}

var errEarlierAttempt = errors.New("the new files may still be in place, from an earlier attempt whose receipt was lost")

// mayHoldEarlierAttempt follows a rollback. The snapshot of a repeat can hold the files of an earlier attempt, if the state directory was lost or
// replaced by an older copy, so no record can rule that out. The content of a single file can. A directory or an image also has unchanged files.
func (a *agent) mayHoldEarlierAttempt(request protocol.Request) bool {
	if !request.IsRepeat || request.Operation != protocol.OperationPush {
		return request.IsRepeat
	}
	file, restored, err := a.openDownload(protocol.Request{File: protocol.File{Path: request.Path}})
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	return restored.Digest == request.Digest
}

// rollBackPush drops the snapshot also after an error, because it would otherwise block, or later undo, the push that repairs the payload.
func (a *agent) rollBackPush(previous *snapshot, reason string, output []byte) protocol.Receipt {
	receipt := protocol.Receipt{Status: protocol.StatusRolledBack, Message: reason}
	err := a.restoreSnapshot(previous)
	if err == nil && a.mayHoldEarlierAttempt(previous.Request) {
		err = errEarlierAttempt
	}
	if receipt.CommandReply = output; err != nil {
		receipt = protocol.BuildFailure(fmt.Errorf("%s; the previous version is not completely restored: %w", reason, err))
	} else {
		err = a.writeRecord(getRollbackName(previous.Request), wire.EncodeFile(receipt))
	}
	a.Logger.Warn("rolled back a push", "path", previous.Request.Path, "reason", reason, "error", cmp.Or(err, a.dropSnapshot()))
	return receipt
}

// rollBackInterruptedPush precedes the agent's first request.
func (a *agent) rollBackInterruptedPush() {
	var previous snapshot
	encoded, err := a.root.ReadFile(snapshotName)
	if err == nil {
		err = wire.DecodeFile(encoded, &previous)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && a.findRollbackReceipt(previous.Request).Status == protocol.StatusRolledBack:
		err = a.dropSnapshot()
	case err != nil:
	case a.isSnapshotACopy():
		a.Logger.Warn("the state directory is a copy from during an installation, which is not rolled back", "path", previous.Request.Path)
		err = a.dropSnapshot()
	case previous.Request.Check.Command == "": // Without a receipt, the gateways repeat the push.
		err = errors.Join(a.restoreSnapshot(&previous), a.dropSnapshot())
	default:
		a.rollBackPush(&previous, "the agent restarted before the check had passed", nil)
	}
	if err != nil {
		a.Logger.Error("cannot roll back an interrupted push", "file", snapshotName, "error", err)
	}
}
