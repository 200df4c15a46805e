package node

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 1 << 20
	logWriteTimeout   = 50 * time.Millisecond
)

// logWriter keeps a loop running while the reader of its log does not read. Otherwise
// Write returns once the line is written, so that a crash loses none.
type logWriter struct {
	output io.Writer

	mutex            sync.Mutex
	queued           []byte
	droppedLineCount int
	isWriting        bool
}

// Write takes whole lines.
func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	wasWriting := w.isWriting
	if w.isWriting = true; wasWriting && len(w.queued) >= maxQueuedLogBytes {
		w.droppedLineCount++
	} else {
		w.queued = append(w.queued, line...)
	}
	w.mutex.Unlock()
	if !wasWriting {
		WaitForTask(StartTask(w.writeLines), logWriteTimeout)
	}
	return len(line), nil
}

func (w *logWriter) writeLines() {
	for lines := w.takeLines(); len(lines) > 0; lines = w.takeLines() {
		for line := range bytes.Lines(lines) {
			_, _ = w.output.Write(line) // There is nowhere to report the error.
		}
	}
}

// takeLines empties the queue. An empty result ends the caller's right to write.
func (w *logWriter) takeLines() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.queued
	if w.droppedLineCount > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"the log's reader was blocked\" dropped_line_count=%d\n", w.droppedLineCount)
	}
	w.queued, w.droppedLineCount, w.isWriting = nil, 0, len(lines) > 0
	return lines
}
