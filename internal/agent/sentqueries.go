package agent

import (
	"context"
	"errors"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file asks the ground whether it still has the unverified files in the stores.

// maxVerificationCount leaves most of maxOpenQueryCount to the files in the outbox.
const maxVerificationCount = maxOpenQueryCount / 4 * protocol.MaxQueriedTransferCount

// verification is the state of the query for a sentLabel.transferID.
type verification uint8

// Of two earlier answers for a transfer, the one with the higher value counts.
const (
	verificationRunning verification = iota + 1
	// verificationRepeated says that the ground had the file in the latest pass.
	verificationRepeated
	verificationSaved
	verificationMissing
)

// recordEarlierAnswer precedes the first checkSentFiles, unless receiptTimeout passes, because that must not evict a file against that answer.
func (s *sentFiles) recordEarlierAnswer(transferID string, state verification) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.verifications == nil {
		s.verifications = map[string]verification{}
	}
	s.verifications[transferID] = max(s.verifications[transferID], state)
}

// verifySentFiles queries the ground for each of dueTransferIDs, until it gets an answer that no restore can have outdated.
func (o *outbox) verifySentFiles(ctx context.Context) {
	sent := &o.sent
	sent.mutex.Lock()
	defer sent.mutex.Unlock()
	if sent.verifications == nil {
		sent.verifications = map[string]verification{}
	}
	for ; len(sent.dueTransferIDs) > 0 && len(sent.verifications) < maxVerificationCount; sent.dueTransferIDs = sent.dueTransferIDs[1:] {
		transferID := sent.dueTransferIDs[0]
		sent.verifications[transferID] = verificationRunning
		o.confirmations.Go(func() {
			state := o.verifyTransfer(ctx, transferID)
			sent.mutex.Lock()
			defer sent.mutex.Unlock()
			sent.verifications[transferID], sent.isCheckDue = state, true
		})
	}
}

// verifyTransfer returns verificationRunning if ctx ends.
func (o *outbox) verifyTransfer(ctx context.Context, transferID string) verification {
	var record sentTransfer
	if o.loadRecord(path.Join(sentTransferDirectory, transferID), &record) != nil {
		return verificationMissing
	}
	for {
		switch _, err := o.findMissingStreams(ctx, record.Transfer); {
		case errors.Is(err, errMissingOnGround):
			return verificationMissing
		case err != nil:
			return verificationRunning
		case !o.queries.isUnverified(record.Transfer):
			return verificationSaved
		}
	}
}
