package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"sync"
)

// maxBufferBytes is the size at which Write flushes the buffer itself.
const maxBufferBytes = 32 << 20

// Writer appends records to a history. It keeps the first error for Flush to return.
// A Flush that waits for the disk does not block Write, which would delay the observed traffic.
type Writer struct {
	outputMutex sync.Mutex
	output      io.Writer
	spareBuffer []byte

	mutex  sync.Mutex
	buffer []byte
	err    error
}

// NewWriter returns a Writer that has written header with the current Version.
func NewWriter(output io.Writer, header Header) *Writer {
	header.Version = Version
	writer := &Writer{output: output}
	writer.Write(Record{Type: TypeHeader, Header: &header})
	return writer
}

// Write appends record, with its Time rounded to a microsecond.
func (w *Writer) Write(record Record) {
	record.Time = math.Round(record.Time*1e6) / 1e6
	var err error
	line, isWritten := appendSample(make([]byte, 0, maxSampleBytes), &record)
	if !isWritten {
		line, err = json.Marshal(new(record))
	}

	w.mutex.Lock()
	if err == nil {
		w.buffer = append(append(w.buffer, line...), '\n')
	} else if w.err == nil {
		w.err = fmt.Errorf("write %s record: %w", record.Type, err)
	}
	isFull := len(w.buffer) >= maxBufferBytes
	w.mutex.Unlock()
	if isFull {
		_ = w.Flush() // The caller's next Flush returns the error.
	}
}

// Flush writes the buffered records, and returns the first error of any call.
func (w *Writer) Flush() error {
	w.outputMutex.Lock()
	defer w.outputMutex.Unlock()
	w.mutex.Lock()
	err := w.err
	w.buffer, w.spareBuffer = w.spareBuffer[:0], w.buffer
	w.mutex.Unlock()
	if err == nil {
		_, err = w.output.Write(w.spareBuffer)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = cmp.Or(w.err, err)
	return w.err
}

// SampleInterval is the usual resolution of a Progress, in seconds.
const SampleInterval = 0.025

// Progress reduces the updates of one byte counter to samples. Every sample is
// a real update with its own time, and every update is followed by a sample
// within its interval, so both ends of any longer stall are exact. It is not
// safe for concurrent use.
type Progress struct {
	writer       *Writer
	interval     float64
	latest       Record
	writtenBytes int64
	pendingSince float64
}

// NewProgress returns a Progress that writes records of recordType for row, with a resolution of interval seconds.
func (w *Writer) NewProgress(recordType Type, row int, interval float64) *Progress {
	return &Progress{writer: w, interval: interval, latest: Record{Type: recordType, Row: row}}
}

// Update notes that the counter reached totalBytes at time now. Call it for
// every read or ACK. It ignores a total that has not grown.
func (p *Progress) Update(now float64, totalBytes int64) {
	if totalBytes <= p.latest.Bytes {
		return
	}
	followsStall := p.latest.Bytes == 0 || now-p.latest.Time >= p.interval
	if followsStall || now-p.pendingSince >= p.interval {
		p.Flush()
		p.pendingSince = now
	}
	p.latest.Time, p.latest.Bytes = now, totalBytes
	if followsStall {
		p.Flush()
	}
}

// Flush writes the latest update if it is not written yet. Call it when the
// connection ends, and for every open connection before TypeEnd.
func (p *Progress) Flush() {
	if p.latest.Bytes > p.writtenBytes {
		p.writer.Write(p.latest)
		p.writtenBytes = p.latest.Bytes
	}
}
