package job

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// minLargeSignatureBytes is the length from which a signature is worth a search of the history.
const minLargeSignatureBytes = 4 << 10

// freeReplacedSignature empties the signature of the version before the installed one at the path of t, if all of its targets have
// replaced it. So repeated pushes to one path do not evict the signatures of the other files on board.
func (s *Service) freeReplacedSignature(ctx context.Context, t *Transfer) error {
	history, err := s.ListTransfers(ctx, t.scope.Customer, t.scope.Spacecraft, "")
	history = slices.DeleteFunc(history, func(other *Transfer) bool {
		return !other.State.IsInstalled() || other.PayloadAddress != t.PayloadAddress || other.Request.Path != t.Request.Path || other.Request.Operation != t.Request.Operation
	})
	if len(history) < 2 {
		return err
	}
	current, currentErr := s.ListTransfers(ctx, t.scope.Customer, 0, history[0].JobID)
	previous, previousErr := s.ListTransfers(ctx, t.scope.Customer, 0, history[1].JobID)
	isReplaced := map[netip.Addr]bool{}
	for _, transfer := range current {
		isReplaced[transfer.PayloadAddress] = transfer.State.IsInstalled()
	}
	if err := cmp.Or(currentErr, previousErr); err != nil || slices.ContainsFunc(previous, func(other *Transfer) bool { return !isReplaced[other.PayloadAddress] }) {
		return err
	}
	record, err := shard.GetRecord(ctx, s.Shards, kindSignature, custody.RecordScope{Customer: t.scope.Customer}, history[1].JobID+"/")
	if len(record.Value) == 0 {
		return err
	}
	record.Value = nil
	return shard.IgnoreConflict(s.putRecord(ctx, record))
}
