package job

import (
	"context"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

// This file sends the updates of a spacecraft one at a time, in the order of their serials.
// The spacecraft refuses an update once it has tried a later one, and its restart resets all connections, so the order of the streams is not enough.

const (
	updatePollInterval      = time.Second
	supersededUpdateMessage = "the spacecraft has tried a later update, and so refuses this one; if it is still needed, create it again"
)

// getSerial returns that of an update.
func (t *Transfer) getSerial() int64 {
	manifest, _ := update.ParseManifest(t.Request.Update.Manifest) // The request that has created t has parsed it.
	return manifest.Serial
}

// findEarlierUpdate returns the running update with the lowest serial below that of t which can still start a trial, or nil.
func (s *Service) findEarlierUpdate(ctx context.Context, t *Transfer) (earliest *Transfer, _ error) {
	others, err := s.listTransfers(ctx, recordtable.RecordFilter{RecordScope: t.scope, Conditions: []recordtable.Condition{{IsPending: true}}})
	serial := t.getSerial()
	for _, other := range others {
		if other.isRunning() && !other.isQueryingReceipt() && other.getSerial() < serial {
			earliest, serial = other, other.getSerial()
		}
	}
	return earliest, err
}

// waitForEarlierUpdates fails with dependencyPendingError if t must wait for an update that its message does not name yet.
func (s *Service) waitForEarlierUpdates(ctx context.Context, t *Transfer) error {
	for {
		earlier, err := s.findEarlierUpdate(ctx, t)
		if err != nil {
			return err
		} else if earlier == nil {
			if strings.HasPrefix(t.Message, dependencyPendingPrefix) {
				t.Message = ""
			}
			return nil
		} else if pending := (dependencyPendingError{earlier}); t.Message != pending.Error() {
			return pending
		}
		if err := sleep.For(ctx, updatePollInterval); err != nil {
			return err
		}
	}
}

// holdForUpdate admits t without a stream. It stores no flag, because every attempt searches for an earlier update.
func (s *Service) holdForUpdate(ctx context.Context, t, earlier *Transfer) error {
	t.endAttempt(0)
	t.Message = dependencyPendingError{earlier}.Error()
	return s.saveTransfer(ctx, t)
}
