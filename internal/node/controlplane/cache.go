package controlplane

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// Store is the file in which a follower keeps its view.
type Store interface {
	// Load returns the content, or an error that wraps fs.ErrNotExist.
	Load() ([]byte, error)
	// Save replaces the content atomically. It runs off the loop.
	Save(data []byte) error
}

// After a write, the next one waits in proportion to its size, so that a series of small changes does not rewrite a large view each time.
const (
	saveDelayPerByte  = 50 * time.Microsecond
	maxUndelayedBytes = 64 << 10
	maxSaveDelay      = 30 * time.Second
)

// viewCache stores a view as a control.Update from revision 0, followed by its
// SHA-256. The view can be fetched again, so a disk error is only logged.
type viewCache struct {
	loop   loop.Loop
	store  Store
	logger *slog.Logger
	// onChangeStored is set on a station, and runs when storedChange has changed. A restore needs its log, so the write of a new entry is not delayed.
	onChangeStored func()
	storedChange   fleet.ChangeID
	// saved is the view of the last write that started.
	latest, saved control.View
	isSaving      bool
	delayTimer    loop.Timer

	writeMutex      sync.Mutex
	writtenRevision uint64
}

func (c *viewCache) loadView() control.View {
	view, err := c.readView()
	if err == nil {
		return view
	}
	if !errors.Is(err, fs.ErrNotExist) {
		c.logger.Warn("ignoring the stored plan and registry", "error", err)
	}
	return control.NewView()
}

// CheckStoredView returns the error of reading the view in store.
func CheckStoredView(store Store) error {
	_, err := (&viewCache{store: store}).readView()
	return err
}

func (c *viewCache) readView() (control.View, error) {
	data, err := c.store.Load()
	if err != nil {
		return control.View{}, err
	}
	bodyLength := max(0, len(data)-sha256.Size)
	if digest := sha256.Sum256(data[:bodyLength]); !bytes.Equal(digest[:], data[bodyLength:]) {
		return control.View{}, errors.New("checksum mismatch")
	}
	view, _, err := applyEncodedUpdate(control.NewView(), data[:bodyLength])
	return view, err
}

// saveView runs one write at a time, and skips views that are superseded meanwhile.
func (c *viewCache) saveView(view control.View) {
	if c.latest = view; c.delayTimer == nil {
		c.delayTimer = c.loop.NewTimer(c.startDueWrite)
	}
	c.startDueWrite()
}

func (c *viewCache) startDueWrite() {
	if c.isSaving || c.latest == c.saved {
		return
	}
	if c.delayTimer.IsArmed() && (c.onChangeStored == nil || c.latest.Registry.GetLastChange().Version == c.saved.Registry.GetLastChange().Version) {
		return
	}
	view := c.latest
	c.isSaving, c.saved = true, view
	var byteCount int
	var isStored bool
	c.loop.RunInBackground(func() { byteCount, isStored = c.writeView(view) }, func() {
		if last := view.Registry.GetLastChange().ComputeID(); isStored && c.onChangeStored != nil && last != c.storedChange {
			c.storedChange = last
			c.onChangeStored()
		}
		c.isSaving = false
		c.delayTimer.Reset(min(time.Duration(max(0, byteCount-maxUndelayedBytes))*saveDelayPerByte, maxSaveDelay))
		c.startDueWrite()
	})
}

// writeView blocks. It skips a view that is not later than the stored one.
func (c *viewCache) writeView(view control.View) (byteCount int, isStored bool) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if view.GetRevision() <= c.writtenRevision {
		return 0, false
	}
	body := wire.Encode(control.ComputeUpdate(control.NewView(), view))
	digest := sha256.Sum256(body)
	if err := c.store.Save(append(body, digest[:]...)); err != nil {
		c.logger.Warn("cannot store the plan and registry", "revision", view.GetRevision(), "error", err)
	} else {
		c.writtenRevision = view.GetRevision()
	}
	return len(body), c.writtenRevision == view.GetRevision()
}

// FlushView stores a view whose write is delayed or has failed. Call it after the loop has stopped.
func (f *Follower) FlushView() {
	if f.cache.latest.Registry != nil {
		f.cache.writeView(f.cache.latest)
	}
}
