package spacecraft

import (
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// diskActivity tells a slow disk from a stalled one, and both from a hung process. It counts ticks, so a suspended machine is no stall.
type diskActivity struct {
	mutex sync.Mutex
	// pendingCounts has the number of unfinished operations by the tick in which they started.
	pendingCounts map[int]int
	tick          int
	hasFinished   bool
}

func (a *diskActivity) trackOperation() (finish func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pendingCounts == nil {
		a.pendingCounts = map[int]int{}
	}
	startTick := a.tick
	a.pendingCounts[startTick]++
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.pendingCounts[startTick]--; a.pendingCounts[startTick] == 0 {
			delete(a.pendingCounts, startTick)
		}
		a.hasFinished = true
	}
}

// advanceTick reports whether an operation was in progress during the tick that ends, and for how many ticks the oldest unfinished one has been.
func (a *diskActivity) advanceTick() (wasActive bool, oldestTickCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tick++
	for startTick := range a.pendingCounts {
		oldestTickCount = max(oldestTickCount, a.tick-startTick)
	}
	wasActive, a.hasFinished = a.hasFinished || oldestTickCount > 0, false
	return wasActive, oldestTickCount
}

// trackedDirectory tracks each call that can wait for the disk.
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

func (d trackedDirectory) ListFiles() ([]string, error) {
	defer d.activity.trackOperation()()
	return d.Directory.ListFiles()
}

func (d trackedDirectory) Remove(name string) error {
	defer d.activity.trackOperation()()
	return d.Directory.Remove(name)
}

func (d trackedDirectory) Rename(oldName, newName string) error {
	defer d.activity.trackOperation()()
	return d.Directory.Rename(oldName, newName)
}

func (d trackedDirectory) SyncDirectory() error {
	defer d.activity.trackOperation()()
	return d.Directory.SyncDirectory()
}

func (d trackedDirectory) GetFreeBytes() (uint64, error) {
	defer d.activity.trackOperation()()
	return d.Directory.GetFreeBytes()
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

func (w trackedWriter) Write(data []byte) (int, error) {
	defer w.activity.trackOperation()()
	return w.Writer.Write(data)
}

func (w trackedWriter) Sync() error {
	defer w.activity.trackOperation()()
	return w.Writer.Sync()
}

func (w trackedWriter) Close() error {
	defer w.activity.trackOperation()()
	return w.Writer.Close()
}
