package runner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// recorder is the runner's clock and its history. It is safe for concurrent use.
type recorder struct {
	file   *os.File
	writer *history.Writer
	origin atomic.Pointer[time.Time]
	// observationCount grows whenever a row makes progress.
	observationCount atomic.Int64
	isStopped        atomic.Bool
	openCounters     sync.Map // The keys are *byteCounter.
}

func createRecorder(options Options) (*recorder, error) {
	source := options.Workload
	file, err := os.Create(filepath.Join(options.OutputDirectory, history.FileName))
	if err != nil {
		return nil, err
	}
	r := &recorder{file: file, writer: history.NewWriter(file, history.Header{
		Duration: source.Duration, GatewayCount: source.GatewayCount, BackhaulDelayMS: source.BackhaulDelayMS, QueueLimitBytes: source.QueueLimitBytes,
		HasEarlierContact: source.HasEarlierContact, RecorderLimitBytes: source.RecorderLimitBytes, HasBucket: options.HasBucket,
	})}
	r.setOrigin(time.Now())
	for _, contact := range slices.Concat(listEarlierContacts(source), source.Contacts) {
		r.writer.Write(history.Record{Type: history.TypeContact, Contact: &contact})
	}
	for _, radio := range source.Radio {
		r.writer.Write(history.Record{Type: history.TypeRadio, Radio: &radio})
	}
	for _, path := range source.Network {
		r.writer.Write(history.Record{Type: history.TypePath, Path: &path})
	}
	for _, phase := range source.Phases {
		r.writer.Write(history.Record{Type: history.TypePhase, Phase: &phase})
	}
	for index, traffic := range source.Traffic {
		r.writer.Write(history.Record{Type: history.TypeTraffic, Row: index + 1, Traffic: &traffic})
	}
	return r, nil
}

func (r *recorder) closeHistory() error { return errors.Join(r.writer.Flush(), r.file.Close()) }

// setOrigin makes a wall clock time second 0 of the monotonic clock.
func (r *recorder) setOrigin(start time.Time) {
	now := time.Now()
	r.origin.Store(new(now.Add(start.Sub(now))))
}

func (r *recorder) toSeconds(at time.Time) float64 { return at.Sub(*r.origin.Load()).Seconds() }

func (r *recorder) toTime(seconds float64) time.Time {
	return r.origin.Load().Add(workload.ToDuration(seconds))
}

func (r *recorder) readClock() float64 { return r.toSeconds(time.Now()) }

// sleepUntil returns false if ctx has ended.
func (r *recorder) sleepUntil(ctx context.Context, seconds float64) bool {
	return sleep.For(ctx, time.Until(r.toTime(seconds))) == nil
}

// recordNow writes record with the current time.
func (r *recorder) recordNow(record history.Record) {
	if !r.isStopped.Load() {
		record.Time = r.readClock()
		r.writer.Write(record)
	}
}

func (r *recorder) recordRow(recordType history.Type, row *row, byteCount int64, detail string) {
	r.observationCount.Add(1)
	r.recordNow(history.Record{Type: recordType, Row: row.getNumber(), Bytes: byteCount, Detail: detail})
}

// recordInvalid makes the run invalid, unless err is nil. row may be nil.
func (r *recorder) recordInvalid(row *row, err error) {
	if err != nil {
		r.recordNow(history.Record{Type: history.TypeInvalid, Row: row.getNumber(), Detail: err.Error()})
	}
}

// stopObserving keeps the effects of the runner's own shutdown out of the history.
func (r *recorder) stopObserving() {
	r.isStopped.Store(true)
	for counter := range r.openCounters.Range {
		counter.(*byteCounter).close()
	}
}

// byteCounter is a history.Progress that is safe for concurrent use.
type byteCounter struct {
	recorder *recorder
	mutex    sync.Mutex
	progress *history.Progress
}

func (r *recorder) openCounter(recordType history.Type, row *row) *byteCounter {
	counter := &byteCounter{recorder: r, progress: r.writer.NewProgress(recordType, row.number, history.GetSampleInterval(&row.Traffic))}
	r.openCounters.Store(counter, nil)
	return counter
}

func (c *byteCounter) setTotal(totalBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.recorder.isStopped.Load() {
		c.progress.Update(c.recorder.readClock(), totalBytes)
	}
}

func (c *byteCounter) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress.Flush()
	c.recorder.openCounters.Delete(c)
}
