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
	"github.com/kovarra-orbital/passvpn/internal/idmap"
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

// sharedEntry is a SharedSession without a pointer. A gateway has one for each session of the whole cluster, which the collector so need not scan.
type sharedEntry struct {
	index uint32
	// gatewayIndex is an index of SessionTable.gatewayNames.
	gatewayIndex uint32
	// createdAt is a result of SessionTable.readTime.
	createdAt time.Duration
	// minCounter is not used for a session that is in SessionTable.ownCounters.
	minCounter uint64
	receiveKey fleet.Key
}

func (e *sharedEntry) isExpired(now time.Duration) bool {
	return now-e.createdAt >= device.RejectAfterTime
}

// deviceSessions is what the gateways know of one device.
type deviceSessions struct {
	// entries are in the order of their addition.
	entries []sharedEntry
	// initiation outlasts the sessions.
	initiation latestInitiation
}

// SessionTable has the unexpired sessions of all gateways. It is safe for concurrent use.
type SessionTable struct {
	startedAt time.Time

	mutex          sync.Mutex
	devices        idmap.Map[fleet.DeviceID, deviceSessions]
	devicesByIndex map[uint32]fleet.DeviceID
	// ownCounters has, by index, the minCounter of each session that this server has made. newIndexes are those for TakeNewSessions.
	ownCounters        map[uint32]*atomic.Uint64
	newIndexes         []uint32
	gatewayNames       []string
	isErasureScheduled bool
}

func newSessionTable() *SessionTable {
	return &SessionTable{startedAt: time.Now(), devicesByIndex: map[uint32]fleet.DeviceID{}, ownCounters: map[uint32]*atomic.Uint64{}}
}

func (t *SessionTable) readTime() time.Duration { return time.Since(t.startedAt) }

// ensureDevice requires t.mutex, as do findEntry, removeEntries, removeEntry and exportSession.
func (t *SessionTable) ensureDevice(id fleet.DeviceID) *deviceSessions {
	sessions := t.devices.Get(id)
	if sessions == nil {
		sessions = &deviceSessions{}
		t.devices.Set(id, sessions)
	}
	return sessions
}

// findEntry returns nil, or a pointer that is valid until the table changes.
func (t *SessionTable) findEntry(index uint32) (fleet.DeviceID, *sharedEntry) {
	id, isKnown := t.devicesByIndex[index]
	if !isKnown {
		return 0, nil
	}
	entries := t.devices.Get(id).entries
	return id, &entries[slices.IndexFunc(entries, func(entry sharedEntry) bool { return entry.index == index })]
}

// removeEntries erases the entries of a device for which isRemoved returns true.
func (t *SessionTable) removeEntries(sessions *deviceSessions, isRemoved func(*sharedEntry) bool) {
	for position := len(sessions.entries) - 1; position >= 0; position-- {
		if entry := &sessions.entries[position]; isRemoved(entry) {
			delete(t.devicesByIndex, entry.index)
			delete(t.ownCounters, entry.index)
			sessions.entries = slices.Delete(sessions.entries, position, position+1)
		}
	}
}

func (t *SessionTable) removeEntry(id fleet.DeviceID, index uint32) {
	t.removeEntries(t.devices.Get(id), func(entry *sharedEntry) bool { return entry.index == index })
}

func (t *SessionTable) exportSession(id fleet.DeviceID, entry *sharedEntry, now time.Duration) SharedSession {
	exported := SharedSession{
		Gateway: t.gatewayNames[entry.gatewayIndex], Device: id, Index: entry.index, ReceiveKey: entry.receiveKey,
		Age: now - entry.createdAt, MinCounter: entry.minCounter, Timestamp: t.devices.Get(id).initiation.timestamp,
	}
	if counter := t.ownCounters[entry.index]; counter != nil {
		exported.MinCounter = counter.Load()
	}
	return exported
}

// ImportSession adds a session that another gateway has listed.
func (t *SessionTable) ImportSession(shared SharedSession) { t.addSession(shared, nil) }

// addSession takes the minCounter of the session if this server has made it, and otherwise nil.
func (t *SessionTable) addSession(shared SharedSession, ownCounter *atomic.Uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sessions := t.ensureDevice(shared.Device)
	sessions.initiation.recordTimestamp(shared.Timestamp)
	if id, known := t.findEntry(shared.Index); known != nil && known.receiveKey == shared.ReceiveKey {
		return
	} else if known != nil {
		t.removeEntry(id, shared.Index)
	}
	if len(sessions.entries) == maxSharedSessionCount {
		t.removeEntry(shared.Device, sessions.entries[0].index)
	}
	gatewayIndex := slices.Index(t.gatewayNames, shared.Gateway)
	if gatewayIndex < 0 {
		gatewayIndex, t.gatewayNames = len(t.gatewayNames), append(t.gatewayNames, shared.Gateway)
	}
	previous := sessions.entries
	sessions.entries = append(previous, sharedEntry{shared.Index, uint32(gatewayIndex), t.readTime() - shared.Age, shared.MinCounter, shared.ReceiveKey})
	if len(previous) == cap(previous) {
		clear(previous) // No key stays in the freed array.
	}
	if t.devicesByIndex[shared.Index] = shared.Device; ownCounter != nil {
		t.ownCounters[shared.Index] = ownCounter
	}
	if shared.Gateway == "" {
		t.newIndexes = append(t.newIndexes, shared.Index)
	}
	t.scheduleErasure()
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
	now := t.readTime()
	for _, sessions := range t.devices.Iterate {
		t.removeEntries(sessions, func(entry *sharedEntry) bool { return entry.isExpired(now) })
	}
	t.newIndexes = slices.DeleteFunc(t.newIndexes, func(index uint32) bool { _, entry := t.findEntry(index); return entry == nil })
	if t.isErasureScheduled = false; len(t.devicesByIndex) > 0 {
		t.scheduleErasure()
	}
}

// ListSessions returns the sessions for whose SharedSession.Gateway isSelected returns true.
func (t *SessionTable) ListSessions(isSelected func(gateway string) bool) (listed []SharedSession) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, isGatewayListed := t.readTime(), make([]bool, len(t.gatewayNames))
	for index, name := range t.gatewayNames {
		isGatewayListed[index] = isSelected(name)
	}
	for id, sessions := range t.devices.Iterate {
		for position := range sessions.entries {
			if entry := &sessions.entries[position]; isGatewayListed[entry.gatewayIndex] {
				listed = append(listed, t.exportSession(id, entry, now))
			}
		}
	}
	return listed
}

// TakeNewSessions returns the sessions that this server has made since the last call.
func (t *SessionTable) TakeNewSessions() (sessions []SharedSession) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, index := range t.newIndexes {
		if id, entry := t.findEntry(index); entry != nil && t.gatewayNames[entry.gatewayIndex] == "" {
			sessions = append(sessions, t.exportSession(id, entry, t.readTime()))
		}
	}
	t.newIndexes = t.newIndexes[:0]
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
	sender, entry := t.findEntry(readWord(message, 1))
	if entry == nil || entry.isExpired(t.readTime()) {
		return 0, "", false
	}
	minCounter := t.ownCounters[entry.index]
	if minCounter == nil {
		minCounter = new(atomic.Uint64)
		minCounter.Store(entry.minCounter)
	}
	if binary.LittleEndian.Uint64(message[device.MessageTransportOffsetCounter:]) < minCounter.Load() {
		return 0, "", false
	}
	receiver, _ := chacha20poly1305.New(entry.receiveKey[:]) // The key has the right size.
	_, err := (&session{receiver: receiver, minCounter: minCounter}).openMessage(slices.Clone(message))
	entry.minCounter = minCounter.Load()
	return sender, t.gatewayNames[entry.gatewayIndex], err == nil
}
