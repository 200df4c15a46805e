package runner

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	maxChunkBytes = 64 << 10
	// pacingResolution lets the writes of many rows share one wake-up of the runner's threads.
	pacingResolution = time.Millisecond
	// maxReadDeficit limits the burst with which a paced reader follows a stall.
	maxReadDeficit = 100 * time.Millisecond
	// The IP stack keeps hundreds of bytes for each unacknowledged write. Beyond maxUnacknowledgedWriteCount,
	// a paced client therefore merges writes up to mergedWriteBytes, as a kernel's send buffer does.
	maxUnacknowledgedWriteCount = 16
	mergedWriteBytes            = 1 << 10
)

// transfer is one end of one direction of a row's stream.
type transfer struct {
	row        *row
	direction  history.Direction
	totalBytes int64
	// isPaced limits this end to the row's rate, until the context of the transfer ends.
	isPaced bool
}

func (t transfer) writeContent(ctx context.Context, output io.Writer) (err error) {
	writer := contentWriter{content: history.NewContent(t.row.number, t.direction), output: output}
	if t.isPaced {
		err = t.writeOnSchedule(ctx, &writer)
	}
	if err != nil {
		return err
	}
	return writer.writeChunks(t.totalBytes)
}

// writeOnSchedule makes each write at its history.GetWriteDelay, until ctx ends.
func (t transfer) writeOnSchedule(ctx context.Context, writer *contentWriter) error {
	ctx, cancel := context.WithCancel(ctx) // All rows would otherwise contend for the lock of one channel.
	defer cancel()
	start, writeBytes := time.Now(), history.GetWriteBytes(&t.row.Traffic)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var writeEnds [maxUnacknowledgedWriteCount]int64
	for dueBytes, oldestIndex := int64(0), 0; dueBytes < t.totalBytes; {
		if dueBytes > 0 {
			timer.Reset(time.Until(roundUpTime(start.Add(workload.ToDuration(history.GetWriteDelay(&t.row.Traffic, dueBytes))))))
			select {
			case <-timer.C:
			case <-ctx.Done():
				return nil
			}
		}
		dueBytes = min(dueBytes+writeBytes, t.totalBytes)
		if dueBytes < min(t.totalBytes, writer.offset+mergedWriteBytes) && t.row.acknowledgedBytes.Load() < writeEnds[oldestIndex] {
			continue
		}
		if err := writer.writeUntil(dueBytes); err != nil {
			return err
		}
		writeEnds[oldestIndex], oldestIndex = dueBytes, (oldestIndex+1)%len(writeEnds)
	}
	return nil
}

// roundUpTime returns the next multiple of pacingResolution.
func roundUpTime(at time.Time) time.Time {
	return at.Add(pacingResolution - 1 - (time.Duration(at.UnixNano())-1)%pacingResolution)
}

// contentWriter writes consecutive ranges of content.
type contentWriter struct {
	content *history.Content
	output  io.Writer
	offset  int64
	buffer  []byte
}

func (w *contentWriter) writeChunks(end int64) (err error) {
	for err == nil && w.offset < end {
		err = w.writeUntil(min(w.offset+maxChunkBytes, end))
	}
	return err
}

func (w *contentWriter) writeUntil(end int64) error {
	w.buffer = slices.Grow(w.buffer[:0], int(end-w.offset))[:end-w.offset]
	w.content.Fill(w.buffer, w.offset)
	w.offset = end
	_, err := w.output.Write(w.buffer)
	return err
}

// allocateReadBuffer never returns an empty buffer, so that a read can find excess bytes.
func (t transfer) allocateReadBuffer() []byte {
	limit := int64(maxChunkBytes)
	if t.isPaced {
		limit = history.GetWriteBytes(&t.row.Traffic)
	} else if t.row.RateBPS > 0 {
		limit = min(limit, max(mergedWriteBytes, t.row.RateBPS/8))
	}
	return make([]byte, min(max(t.totalBytes, 1), limit))
}

// verifyContent reads input to its end, and returns the number of bytes read. It stores the
// length of the correct prefix in verifiedBytes, and in records of recordType.
func (r *recorder) verifyContent(ctx context.Context, t transfer, input io.Reader, recordType history.Type, verifiedBytes *atomic.Int64) (int64, error) {
	content, nextReadAt := history.NewContent(t.row.number, t.direction), time.Now()
	buffer, counter := t.allocateReadBuffer(), r.openCounter(recordType, t.row)
	defer counter.close()
	for offset, isCorrect := int64(0), true; ; {
		count, err := input.Read(buffer)
		// A spacecraft sends a stalled stream's payload single bytes for hours, which must not prolong the drain.
		if count > 1 || t.direction == history.Downlink {
			r.observationCount.Add(1)
		}
		if count > 0 && isCorrect {
			correctCount := content.Verify(buffer[:count], offset)
			correctEnd := offset + int64(correctCount)
			verifiedBytes.Store(correctEnd)
			counter.setTotal(correctEnd)
			if isCorrect = correctCount == count; !isCorrect {
				r.recordRow(history.TypeMismatch, t.row, correctEnd, t.direction.String())
			}
		}
		if offset += int64(count); errors.Is(err, io.EOF) {
			return offset, nil
		} else if err != nil {
			return offset, err
		}
		if t.isPaced {
			delay := max(time.Until(nextReadAt), -maxReadDeficit) + workload.ToDuration(history.GetWriteDelay(&t.row.Traffic, int64(count)))
			nextReadAt = time.Now().Add(delay)
			_ = sleep.For(ctx, delay)
		}
	}
}
