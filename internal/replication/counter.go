package replication

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const counterRetryDelay = 200 * time.Millisecond

// maxCounterWaitCount bounds the retries of one operation, because a failed counter device delays every start and blocks commits.
const maxCounterWaitCount = 15

// ErrCounterUnwritable reports a counter file that cannot be saved. The group then runs without a counter.
var ErrCounterUnwritable = errors.New("cannot write the counter")

// Counter detects a rollback of a group that has no peer to ask. Its file is on another device than
// the log, and a counted entry commits only after the file has its index. So a log that reaches
// that index has every counted entry that was ever applied. It may lack any later entry.
type Counter struct {
	// Discontinuity is nil if the lineage continues from the previous process, and otherwise says why not.
	Discontinuity error

	group *group
	file  vfs.AtomicFile
	value counterValue
	// uncoveredIndexes lists the counted entries that are above the index in the file.
	uncoveredIndexes []uint64
	// heldResponses would commit the entries that are durable in the log.
	heldResponses []*raftpb.Message
	isSaving      bool
	isDiskFull    bool
	// failedSaveCount counts the EIO errors since the last successful save.
	failedSaveCount int
}

// counterValue is the content of the file, after a CRC-32.
type counterValue struct {
	Lineage uint64
	// Writer is the storage.Writer of the log that reached Index. Without it, two branches of one log could be confused.
	Writer, Index uint64
	// NextWriter, if not 0, is a process that started from that log, and has committed no counted entry.
	NextWriter uint64
	// Mark is the highest argument of RaiseMark, and LostMark was its value when Lineage began.
	Mark, LostMark uint64
}

// buildWitnessSlot has only fields that never decrease within a lineage, because a release without a witness may run between two with one.
func (v counterValue) buildWitnessSlot() witnessSlot {
	return witnessSlot{Identity: v.Lineage, LastIndex: v.Index}
}

func loadCounter(file vfs.AtomicFile) (value counterValue, err error) {
	data, err := file.Load()
	if err != nil {
		return value, err
	}
	err = wire.DecodeCheckedFile(data, &value)
	return value, err
}

func saveCounter(file vfs.AtomicFile, value counterValue) error {
	return file.Save(wire.EncodeCheckedFile(value))
}

// checkLog returns nil if stored has every counted entry.
func (v counterValue) checkLog(stored *raftlog.Storage) error {
	switch lastIndex := stored.GetLast().Index; {
	case v.NextWriter != 0 && stored.Writer == v.NextWriter:
		return nil
	case stored.Writer != v.Writer:
		return fmt.Errorf("process %#x wrote the log last, expected %#x", stored.Writer, v.Writer)
	case lastIndex < v.Index:
		return fmt.Errorf("the log ends at index %d, expected at least %d", lastIndex, v.Index)
	default:
		return nil
	}
}

// retryCounterOperation repeats operation while it fails with EIO or ENOSPC. waitErr is that of WaitForDisk.
func (h *Host) retryCounterOperation(operation func() error) (err, waitErr error) {
	for waitCount := 0; ; waitCount++ {
		err = operation()
		if isTransient := errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC); !isTransient || h.config.WaitForDisk == nil || waitCount == maxCounterWaitCount {
			return err, nil
		}
		if shouldRetry, waitErr := h.config.WaitForDisk(err); !shouldRetry {
			return err, waitErr
		}
	}
}

// OpenCounter compares a placed group's log with file, and saves the result there. It blocks, so call it before the
// loop runs, on a host without a network. The error is that of WaitForDisk, or wraps wire.ErrUnknownFormat or ErrCounterUnwritable.
func (h *Host) OpenCounter(id fleet.GroupID, file vfs.AtomicFile) (*Counter, error) {
	g := h.groups[id]
	var value counterValue
	err, waitErr := h.retryCounterOperation(func() (err error) {
		value, err = loadCounter(file)
		return err
	})
	isLoaded := err == nil
	if slot := g.witnessed; isLoaded && slot != (witnessSlot{}) && (value.Lineage != slot.Identity || value.Index < slot.LastIndex) {
		err = fmt.Errorf("the file was rolled back to index %d of lineage %#x, expected index %d of %#x", value.Index, value.Lineage, slot.LastIndex, slot.Identity)
	}
	switch {
	case waitErr != nil:
		return nil, waitErr
	case errors.Is(err, wire.ErrUnknownFormat):
		return nil, err
	case err != nil:
		value = counterValue{Lineage: h.config.Random.Uint64()>>1 + 1}
	default:
		if err = value.checkLog(g.storage); err != nil {
			value.Lineage, value.LostMark = value.Lineage+1, value.Mark
		}
	}
	value.Writer, value.Index, value.NextWriter = g.storage.Writer, g.storage.GetLast().Index, h.incarnation
	counter := &Counter{Discontinuity: err, group: g, file: file, value: value}
	if isLoaded {
		err, waitErr = h.retryCounterOperation(func() error { return saveCounter(file, value) })
	} else {
		err = saveCounter(file, value) // Waiting would save no stream.
	}
	if waitErr != nil {
		return nil, waitErr
	}
	if err != nil {
		// This process will apply entries that the file does not cover.
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrCounterUnwritable, err), file.FS.Remove(file.Name), file.FS.SyncDirectory())
	}
	g.counter = counter
	g.storeWitnessSlot(value.buildWitnessSlot())
	return counter, nil
}

// GetLineage returns an ID other than 0. The log has the counted entries of every earlier process with the same ID.
// A rollback adds 1 to it, and a lost file makes it random.
func (c *Counter) GetLineage() uint64 { return c.value.Lineage }

// RaiseMark raises a high-water mark, which is saved before any later counted entry commits.
func (c *Counter) RaiseMark(mark uint64) { c.value.Mark = max(c.value.Mark, mark) }

// GetLostMark returns the mark as of the last counted entry of this file's earlier lineages.
func (c *Counter) GetLostMark() uint64 { return c.value.LostMark }

// Propose is Group.Propose for a counted entry.
func (c *Counter) Propose(command, body []byte, done func(any, error)) {
	g := c.group
	if g.runner.Propose(command, body, done); g.leadingTerm != 0 {
		g.proposals[len(g.proposals)-1].isCounted = true
	}
}

// holdResponses reports whether the responses to a write must wait for the file.
func (c *Counter) holdResponses(responses []*raftpb.Message) bool {
	if len(c.uncoveredIndexes) == 0 || c.uncoveredIndexes[0] > c.group.storage.GetLast().Index {
		return false
	}
	if c.heldResponses = append(c.heldResponses, responses...); !c.isSaving {
		c.saveLastIndex()
	}
	return true
}

// IsDiskFull reports whether commits wait for disk space for the counter's file.
func (c *Counter) IsDiskFull() bool { return c.isDiskFull }

// saveLastIndex covers all durable entries with one write.
func (c *Counter) saveLastIndex() {
	g, coveredCount := c.group, len(c.heldResponses)
	value := c.value
	value.Writer, value.Index, value.NextWriter = g.storage.Writer, g.storage.GetLast().Index, 0
	var err error
	c.isSaving = true
	g.host.config.Loop.RunInBackground(func() { err = saveCounter(c.file, value) }, func() {
		switch c.isDiskFull = errors.Is(err, syscall.ENOSPC); {
		case c.isDiskFull:
			g.host.config.Loop.NewTimer(c.saveLastIndex).Reset(counterRetryDelay)
		case errors.Is(err, syscall.EIO) && c.failedSaveCount < maxCounterWaitCount:
			c.failedSaveCount++
			g.host.config.Logger.Warn("repeating a write of the counter", "error", err)
			g.host.config.Loop.NewTimer(c.saveLastIndex).Reset(counterRetryDelay)
		case err != nil:
			g.Halt(fmt.Errorf("%w: %w", ErrCounterUnwritable, err))
		case g.storeWitnessSlot(value.buildWitnessSlot()):
			held := c.heldResponses
			c.heldResponses, c.isSaving, c.failedSaveCount = nil, false, 0
			c.uncoveredIndexes = slices.DeleteFunc(c.uncoveredIndexes, func(index uint64) bool { return index <= value.Index })
			g.deliverResponses(held[:coveredCount])
			g.finishWrite(held[coveredCount:])
			g.scheduleFlush()
		}
	})
}
