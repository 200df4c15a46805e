package tunnel

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file authenticates transport messages of sessions that another gateway made, or that this one has dropped.
// Such a message is never delivered. It only shows that its sender is the device. See journal/wireguard-silence.md.

// A client keeps three sessions, and its handshakes with several gateways can cross.
const maxSharedSessionCount = 8

// A timer for each session would cost a large cluster a quarter of its CPU time.
const sharedErasureInterval = 10 * time.Second

// SharedSession is what authenticates the messages that a device sends on one session. It must not be written to disk.
type SharedSession struct {
	// Gateway made the session. It is empty for this server's own.
	Gateway    string
	Device     fleet.DeviceID
	Index      uint32
	ReceiveKey fleet.Key
	Age        time.Duration
	// MinCounter is above the counter of every message that has been received.
	MinCounter uint64
	// Timestamp is the greatest that the gateway knows of the device's initiations.
	Timestamp []byte
}

type sharedEntry struct {
	SharedSession
	addedAt    time.Time
	minCounter *atomic.Uint64
}

func (e *sharedEntry) isExpired(now time.Time) bool {
	return e.Age+now.Sub(e.addedAt) >= device.RejectAfterTime
}

// exportSession requires t.mutex.
func (t *SessionTable) exportSession(e *sharedEntry) SharedSession {
	exported := e.SharedSession
	exported.Timestamp = t.initiations[e.Device].timestamp
	exported.Age, exported.MinCounter = e.Age+time.Since(e.addedAt), e.minCounter.Load()
	return exported
}

// SessionTable has the unexpired sessions of all gateways. It is safe for concurrent use.
type SessionTable struct {
	mutex              sync.Mutex
	byIndex            map[uint32]*sharedEntry
	byDevice           map[fleet.DeviceID][]*sharedEntry
	isNew              map[*sharedEntry]bool
	isErasureScheduled bool
	// initiations outlasts the sessions.
	initiations map[fleet.DeviceID]latestInitiation
}

func newSessionTable() *SessionTable {
	return &SessionTable{
		byIndex: map[uint32]*sharedEntry{}, byDevice: map[fleet.DeviceID][]*sharedEntry{}, isNew: map[*sharedEntry]bool{},
		initiations: map[fleet.DeviceID]latestInitiation{},
	}
}

// ImportSession adds a session that another gateway has listed.
func (t *SessionTable) ImportSession(shared SharedSession) {
	minCounter := new(atomic.Uint64)
	minCounter.Store(shared.MinCounter)
	t.addSession(shared, minCounter)
}

func (t *SessionTable) addSession(shared SharedSession, minCounter *atomic.Uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordTimestamp(shared.Device, shared.Timestamp)
	if known := t.byIndex[shared.Index]; known != nil && known.ReceiveKey == shared.ReceiveKey {
		return
	} else if known != nil {
		t.removeEntry(known)
	}
	if entries := t.byDevice[shared.Device]; len(entries) == maxSharedSessionCount {
		t.removeEntry(entries[0])
	}
	entry := &sharedEntry{SharedSession: shared, addedAt: time.Now(), minCounter: minCounter}
	t.scheduleErasure()
	if t.byIndex[shared.Index], t.byDevice[shared.Device] = entry, append(t.byDevice[shared.Device], entry); shared.Gateway == "" {
		t.isNew[entry] = true
	}
}

func (t *SessionTable) scheduleErasure() {
	if !t.isErasureScheduled {
		t.isErasureScheduled = true
		time.AfterFunc(sharedErasureInterval, t.eraseExpiredEntries)
	}
}

func (t *SessionTable) eraseExpiredEntries() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, entry := range t.byIndex {
		if entry.isExpired(now) {
			t.removeEntry(entry)
		}
	}
	if t.isErasureScheduled = false; len(t.byIndex) > 0 {
		t.scheduleErasure()
	}
}

func (t *SessionTable) removeEntry(entry *sharedEntry) {
	if t.byIndex[entry.Index] != entry {
		return
	}
	entry.ReceiveKey = fleet.Key{}
	delete(t.byIndex, entry.Index)
	delete(t.isNew, entry)
	t.byDevice[entry.Device] = slices.DeleteFunc(t.byDevice[entry.Device], func(other *sharedEntry) bool { return other == entry })
}

// ListSessions returns the sessions whose Gateway is selected.
func (t *SessionTable) ListSessions(isSelected func(gateway string) bool) (sessions []SharedSession) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entries := range t.byDevice {
		for _, entry := range entries {
			if isSelected(entry.Gateway) {
				sessions = append(sessions, t.exportSession(entry))
			}
		}
	}
	return sessions
}

// TakeNewSessions returns the sessions that this server has made since the last call.
func (t *SessionTable) TakeNewSessions() (sessions []SharedSession) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for entry := range t.isNew {
		sessions = append(sessions, t.exportSession(entry))
	}
	clear(t.isNew)
	return sessions
}

// VerifyMessage returns the sender of a transport message and the gateway that made its session.
// isFresh is false unless the message is authentic, and later than all that this server has seen on that session.
func (t *SessionTable) VerifyMessage(message []byte) (sender fleet.DeviceID, gateway string, isFresh bool) {
	if len(message) < device.MinMessageSize {
		return 0, "", false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, counter := t.byIndex[readWord(message, 1)], binary.LittleEndian.Uint64(message[device.MessageTransportOffsetCounter:])
	if entry == nil || entry.isExpired(time.Now()) || counter < entry.minCounter.Load() {
		return 0, "", false
	}
	receiver, _ := chacha20poly1305.New(entry.ReceiveKey[:]) // The key has the right size.
	_, err := (&session{receiver: receiver, minCounter: entry.minCounter}).openMessage(slices.Clone(message))
	return entry.Device, entry.Gateway, err == nil
}
