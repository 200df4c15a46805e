package fileservice

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// reasonOpenAtRemoval is that of a custody.EventFileLost of which only the later writes are lost.
const reasonOpenAtRemoval = "open_at_removal"

// reportLostFiles publishes the RemovedFiles of a transfer that the ground lacks. The record keeps a repeated query from repeating the events.
func (c *transferChecker) reportLostFiles(ctx context.Context, transfer protocol.Transfer) error {
	var events []custody.Event
	for _, file := range transfer.RemovedFiles[:min(len(transfer.RemovedFiles), protocol.MaxRemovedFileCount)] {
		if path, err := protocol.CleanPath(file.Path); err == nil {
			event := c.buildEvent(custody.EventFileLost, c.query)
			event.Path, event.SavedBytes, event.Lag, event.Age = path, file.Bytes, 0, max(c.Clock.Now().Sub(file.WrittenAt), 0)
			if file.WasOpen {
				event.Reason = reasonOpenAtRemoval
			}
			events = append(events, event)
		}
	}
	if len(events) == 0 {
		return nil
	}
	key := "lost/" + protocol.HashNames(c.query.Spec.PayloadAddress.Addr().String(), string(wire.Encode(transfer)))
	return shard.IgnoreConflict(c.putRecord(ctx, recordtable.Record{RecordScope: c.scope, Key: key}, events...))
}
