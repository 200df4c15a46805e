package agent

import (
	"bytes"
	"cmp"
	"io/fs"
	"path"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file has the records of the transfers that await a verification: those of sent files, and those with RemovedFiles.

const (
	// sentTransferDirectory has a sentTransfer for each, by identifyTransfer.
	sentTransferDirectory = protocol.StateDirectory + "/sent-transfers"
	// removalSuffix ends the identifyTransfer of a transfer with RemovedFiles.
	removalSuffix = "-removed"
)

type sentTransfer struct {
	Transfer protocol.Transfer
	// AnswerKey is that of a query whose answer said that the ground had Transfer. The spacecraft discards that receipt once it hears of a restore.
	AnswerKey receipt.Key
}

// answerCache has the results of checkAnswer during one checkSentFiles.
type answerCache map[receipt.Key]error

// checkAnswer fails with errAnswerLost unless the spacecraft has the receipt of key.
func (a *agent) checkAnswer(key receipt.Key, answers answerCache) error {
	if err, isPresent := answers[key]; isPresent {
		return err
	}
	answer, err := a.queryReceipts(receipt.Query{Keys: []receipt.Key{key}})
	if err == nil && answer.Receipts[0].State != receipt.StateConfirmed {
		err = errAnswerLost
	}
	answers[key] = err
	return err
}

// createSentTransfer does nothing if another file of transfer has caused the record.
func (a *agent) createSentTransfer(transfer protocol.Transfer, keptReserveBytes int64) error {
	transferID := identifyTransfer(transfer)
	name := path.Join(sentTransferDirectory, transferID)
	if _, err := a.root.Lstat(name); err == nil {
		return nil
	}
	encoded := wire.EncodeFile(sentTransfer{transfer, a.queries.getAnswerKey(transferID)})
	return a.runWithReserveAbove(keptReserveBytes, func() error {
		return cmp.Or(a.root.MkdirAll(sentTransferDirectory, 0o700), protocol.WriteAtomically(a.root, partialDirectory, name, 0, protocol.CopyFrom(bytes.NewReader(encoded))))
	})
}

// renewAnswerKeys replaces each AnswerKey whose receipt is lost, if a later answer has repeated it.
func (a *agent) renewAnswerKeys(answers answerCache) {
	for transferID, state := range a.sent.verifications {
		name := path.Join(sentTransferDirectory, transferID)
		var record sentTransfer
		if state == verificationRepeated && !strings.HasSuffix(transferID, removalSuffix) && a.loadRecord(name, &record) == nil && a.checkAnswer(record.AnswerKey, answers) != nil {
			record.AnswerKey = a.queries.getAnswerKey(transferID)
			a.saveRecord(name, record)
		}
	}
}

// pruneSentTransfers removes the records that are no longer needed, and returns the others in the order of dueTransferIDs.
// A removal needs only one answer of any kind, because its query follows it. A record of which no file is known may belong to an absent store.
func (a *agent) pruneSentTransfers() (transferIDs []string) {
	var keptIDs []string
	isReferenced := map[string]bool{"": true}
	hasGoneFile := map[string]bool{}
	for _, file := range a.sent.files {
		if file.state == sentFileGone {
			hasGoneFile[file.transferID] = true
		} else if !isReferenced[file.transferID] {
			keptIDs, isReferenced[file.transferID] = append(keptIDs, file.transferID), true
		}
	}
	records, _ := fs.ReadDir(a.root.FS(), sentTransferDirectory) // After any error, the next check tries again.
	for _, record := range records {
		switch transferID, isRemoval := record.Name(), strings.HasSuffix(record.Name(), removalSuffix); {
		case isRemoval && a.sent.verifications[transferID] <= verificationRunning:
			transferIDs = append(transferIDs, transferID)
		case isRemoval || a.sent.isListed && !isReferenced[transferID] && (hasGoneFile[transferID] || !a.sent.hasAbsentStore()):
			_ = a.root.Remove(path.Join(sentTransferDirectory, transferID))
		}
	}
	return append(transferIDs, keptIDs...)
}
