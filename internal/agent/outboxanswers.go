package agent

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// A payload that is switched off during passes gets the answer to a query from a receipt. Its files then leave the outbox.

const queryRecordPrefix = partialDirectory + "/query-"

// queryRecord exists from a query's early FIN until an agent has its answer.
type queryRecord struct {
	Key receipt.Key
	// TransferIDs has the result of identifyTransfer for each transfer.
	TransferIDs []string
}

func identifyTransfer(transfer protocol.Transfer) string {
	names := []string{fmt.Sprint(transfer.Streams)}
	if transfer.Header != nil {
		names = append(names, transfer.Header.TransferID, transfer.Header.Digest.String())
	}
	if len(transfer.RemovedFiles) > 0 {
		return protocol.HashNames(append(names, fmt.Sprint(transfer.RemovedFiles))...) + removalSuffix
	}
	return protocol.HashNames(names...)
}

// saveQueryRecord returns the record's name, or "" for the zero key.
func (a *agent) saveQueryRecord(key receipt.Key, transfers []protocol.Transfer) (name string) {
	record := queryRecord{Key: key}
	if record.Key.Number == 0 {
		return ""
	}
	for _, transfer := range transfers {
		record.TransferIDs = append(record.TransferIDs, identifyTransfer(transfer))
	}
	name = fmt.Sprintf("%s%x-%x", queryRecordPrefix, record.Key.Number, record.Key.Port)
	a.saveRecord(name, record)
	return name
}

// loadEarlierAnswers fills earlierAnswers, and the verifications of sent files. It returns the records for which the spacecraft has not answered.
func (a *agent) loadEarlierAnswers() (unreadNames []string) {
	names, _ := fs.Glob(a.root.FS(), queryRecordPrefix+"*") // Without a record, its transfers are queried again.
	unreadNames = a.readEarlierAnswers(names)
	a.sent.hasUnreadAnswers.Store(len(unreadNames) > 0)
	return unreadNames
}

// watchEarlierAnswers returns once it has read all of unreadNames, or ctx has ended. A payload's link can come up after its agent.
func (a *agent) watchEarlierAnswers(ctx context.Context, unreadNames []string) {
	for start := time.Now(); len(unreadNames) > 0 && sleep.For(ctx, receiptPollInterval) == nil; {
		unreadNames = a.readEarlierAnswers(unreadNames)
		a.sent.hasUnreadAnswers.Store(len(unreadNames) > 0 && time.Since(start) < receiptTimeout)
	}
}

// readEarlierAnswers stops at the first failure. Of two answers for a transfer, one with missing streams counts.
func (a *agent) readEarlierAnswers(names []string) (unreadNames []string) {
	for nameIndex, name := range names {
		var record queryRecord
		_ = a.loadRecord(name, &record) // The zero key has no receipt.
		answer, err := a.queryReceipts(receipt.Query{Keys: []receipt.Key{record.Key}})
		if err != nil {
			return names[nameIndex:]
		} else if answer.Receipts[0].State == receipt.StateWaiting {
			continue
		}
		_ = a.root.Remove(name)
		states, _ := protocol.ReadTransferMessage[protocol.TransferState](bytes.NewReader(answer.Receipts[0].InboxAnswer))
		for index, state := range states {
			switch {
			case len(states) != len(record.TransferIDs):
			case len(state.MissingIndexes) > 0:
				a.queries.earlierAnswers.Store(record.TransferIDs[index], state)
				a.sent.recordEarlierAnswer(record.TransferIDs[index], verificationMissing)
			case state.IsSaved:
				a.queries.earlierAnswers.LoadOrStore(record.TransferIDs[index], state)
				a.queries.answerKeys.Store(record.TransferIDs[index], record.Key)
				if a.sent.recordEarlierAnswer(record.TransferIDs[index], verificationRepeated); state.IsTaken {
					a.sent.recordEarlierAnswer(record.TransferIDs[index], verificationSaved)
				}
			}
		}
	}
	return nil
}

// useEarlierAnswers returns the transfers that have none. It requires a delayed query, because the ground's present answer is preferred.
func (a *agent) useEarlierAnswers(batch []queriedTransfer) (unanswered []queriedTransfer) {
	for _, queried := range batch {
		transferID := identifyTransfer(queried.Transfer)
		stored, isPresent := a.queries.earlierAnswers.LoadAndDelete(transferID)
		if !isPresent {
			unanswered = append(unanswered, queried)
			continue
		}
		state := stored.(protocol.TransferState)
		if state.IsSaved && !state.IsTaken {
			a.queries.unverifiedIDs.Store(transferID, nil)
		}
		queried.result <- state
	}
	return unanswered
}

func (q *transferQueries) isUnverified(transfer protocol.Transfer) bool {
	_, isUnverified := q.unverifiedIDs.Load(identifyTransfer(transfer))
	return isUnverified
}

// getAnswerKey returns the zero key if no earlier answer says that the ground had the transfer.
func (q *transferQueries) getAnswerKey(transferID string) receipt.Key {
	stored, _ := q.answerKeys.Load(transferID)
	key, _ := stored.(receipt.Key)
	return key
}
