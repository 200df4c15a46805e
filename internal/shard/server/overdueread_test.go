package server

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const slowCommitDelay = 2 * time.Second

type readResult struct {
	data []byte
	err  error
}

// readSavedBytes reads as the API does, and runs for longer than slowCommitDelay.
func (d *download) readSavedBytes(offset uint64) (result readResult) {
	d.host.StartRead(d.handle.GetInfo().ID, offset, func(data []byte, err error) { result = readResult{data, err} })
	d.scheduler.RunFor(2 * slowCommitDelay)
	return result
}

// delayCommitsBefore runs until one second before the deadline of mark, and then applies slowCommitDelay.
func (d *download) delayCommitsBefore(mark custody.DeadlineMark) {
	d.scheduler.RunFor(mark.Deadline.Sub(d.host.config.Clock.Now()) - time.Second)
	d.host.replicas[1].group.(*postingGroup).delay = slowCommitDelay
}

func TestOverdueReplyIsUnreadableBeforeItsExpiryCommits(t *testing.T) {
	d := startDownload(t, nil)
	mark := d.receiveMarkedChunk(time.Minute)
	if result := d.readSavedBytes(0); len(result.data) != testChunkBytes {
		t.Fatalf("read %d bytes with error %v before the deadline, expected %d", len(result.data), result.err, testChunkBytes)
	}
	d.delayCommitsBefore(mark)
	d.scheduler.RunFor(time.Second + time.Millisecond)
	if result := d.readSavedBytes(0); len(result.data) > 0 || !errors.Is(result.err, protocol.FailureErrors[protocol.FailureFreed]) {
		t.Errorf("read %d bytes with error %v after the deadline, expected %v", len(result.data), result.err, protocol.FailureErrors[protocol.FailureFreed])
	}
}

func TestReadContinuesIfOverdueBytesWereAcknowledgedInTime(t *testing.T) {
	d := startDownload(t, nil)
	mark := d.receiveMarkedChunk(time.Minute)
	d.receiveMarkedChunk(2 * time.Minute)
	d.delayCommitsBefore(mark)
	d.getLeader().ProposeCommand(d.handle.GetInfo().ID.Number, custody.Command{Operation: &custody.MarkDelivered{Offset: mark.End}}, nil, nil)
	d.scheduler.RunFor(time.Second + time.Millisecond)
	if result := d.readSavedBytes(mark.End); len(result.data) != testChunkBytes {
		t.Errorf("read %d bytes with error %v, expected the %d that are not overdue", len(result.data), result.err, testChunkBytes)
	}
}
