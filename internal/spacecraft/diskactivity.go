package spacecraft

import (
	"context"
	"os"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/update"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// diskActivity keeps a process that waits for a slow disk from being taken for a hung one. A start has no loop yet that could answer.
type diskActivity struct{ startedCount, finishedCount atomic.Uint64 }

// sendHeartbeats sends one after each interval in which an operation was in progress, until ctx ends.
func (a *diskActivity) sendHeartbeats(ctx context.Context) {
	for finishedCount := uint64(0); sleep.For(ctx, update.HeartbeatInterval) == nil; finishedCount = a.finishedCount.Load() {
		if a.startedCount.Load() > finishedCount {
			_, _ = os.Stdout.Write([]byte{heartbeatAlive}) // The process ends with its reader.
		}
	}
}

func (a *diskActivity) trackOperation() (finish func()) {
	a.startedCount.Add(1)
	return func() { a.finishedCount.Add(1) }
}

// trackedDirectory counts the opens, reads and syncs of its files.
type trackedDirectory struct {
	*vfs.Directory
	activity *diskActivity
}

func (d trackedDirectory) OpenReader(name string) (vfs.Reader, int64, error) {
	defer d.activity.trackOperation()()
	reader, size, err := d.Directory.OpenReader(name)
	if err != nil {
		return nil, 0, err
	}
	return trackedReader{reader, d.activity}, size, nil
}

func (d trackedDirectory) OpenWriter(name string, size int64) (vfs.Writer, error) {
	defer d.activity.trackOperation()()
	writer, err := d.Directory.OpenWriter(name, size)
	if err != nil {
		return nil, err
	}
	return trackedWriter{writer, d.activity}, nil
}

func (d trackedDirectory) SyncDirectory() error {
	defer d.activity.trackOperation()()
	return d.Directory.SyncDirectory()
}

type trackedReader struct {
	vfs.Reader
	activity *diskActivity
}

func (r trackedReader) ReadAt(data []byte, offset int64) (int, error) {
	defer r.activity.trackOperation()()
	return r.Reader.ReadAt(data, offset)
}

type trackedWriter struct {
	vfs.Writer
	activity *diskActivity
}

func (w trackedWriter) Sync() error {
	defer w.activity.trackOperation()()
	return w.Writer.Sync()
}
