package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file keeps the receipts of commands, because a later push replaces the record of their path.

func getCommandRecordName(versionName string, version int64) string {
	return path.Join(versionDirectory, protocol.HashNames(versionName, "command", strconv.FormatInt(version, 10)))
}

func (a *agent) saveCommandRecord(versionName string, record installedVersion) error {
	return a.writeRecord(getCommandRecordName(versionName, record.Version), wire.EncodeFile(record))
}

// getSentCommandName is the same for each creation of a job.
func getSentCommandName(request protocol.Request) string {
	return path.Join(versionDirectory, protocol.HashNames(request.Path, "sent", request.JobID, fmt.Sprint(request.GetJobDigest(), request.Command)))
}

// saveSentCommand precedes the command, and again follows its reply. A job of release 0.3 has no ID.
func (a *agent) saveSentCommand(request protocol.Request, receipt protocol.Receipt) error {
	if request.JobID == "" {
		return nil
	}
	return a.writeRecord(getSentCommandName(request), wire.EncodeFile(receipt))
}

// findSentCommand returns the zero receipt unless an earlier creation of the job has sent its command.
func (a *agent) findSentCommand(request protocol.Request) (receipt protocol.Receipt) {
	encoded, err := a.root.ReadFile(getSentCommandName(request))
	if errors.Is(err, fs.ErrNotExist) {
		return receipt
	} else if err = cmp.Or(err, wire.DecodeFile(encoded, &receipt)); err != nil {
		return protocol.Receipt{Status: protocol.StatusCommandFailed, Message: fmt.Sprintf("the command may have run; the agent's file %s: %v", getSentCommandName(request), err)}
	}
	receipt.Message = cmp.Or(receipt.Message, "the command was sent for an earlier job with this job_id, and is not repeated")
	return receipt
}

// keepCommandRecord copies the record of a path if its command has no record yet: it was cut by a restart, or sent by an agent of release 0.2.
func (a *agent) keepCommandRecord(versionName string, encoded []byte) error {
	var record installedVersion
	isValid := wire.DecodeFile(encoded, &record) == nil
	if !isValid || record.Receipt.Status != protocol.StatusCommandFailed && len(record.Receipt.CommandReply) == 0 {
		return nil
	}
	if _, err := a.root.Lstat(getCommandRecordName(versionName, record.Version)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return a.saveCommandRecord(versionName, record)
}

// findCommandReceipt returns the receipt for a push with a command whose path has a later record.
func (a *agent) findCommandReceipt(request protocol.Request) protocol.Receipt {
	var record installedVersion
	name := getCommandRecordName(getVersionName(request), request.Version)
	encoded, err := a.root.ReadFile(name)
	if err == nil {
		err = wire.DecodeFile(encoded, &record)
	}
	switch {
	case err == nil && record.Digest == request.GetJobDigest():
		return record.Receipt
	case err == nil || errors.Is(err, fs.ErrNotExist):
		return protocol.Receipt{Status: protocol.StatusSuperseded}
	default:
		return protocol.Receipt{Status: protocol.StatusFailed, Message: fmt.Sprintf("the command may have run; the agent's file %s: %v", name, err)}
	}
}
